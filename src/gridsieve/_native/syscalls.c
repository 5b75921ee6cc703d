/* The system calls that a worker makes when it is late, or to time a user's code.
 *
 * Through Python's modules each took 5 to 10 microseconds of cold code, just when cores were short.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <sched.h>
#include <signal.h>
#include <stdlib.h>
#include <sys/resource.h>
#include <sys/socket.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <sys/wait.h>
#include <unistd.h>

enum { MEMINFO = 55, MEMINFO_DROPS = 8 };

static PyObject *place(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 3 || !PyBytes_Check(args[1]))
        return PyErr_Format(PyExc_TypeError, "expected a thread, a mask of cores and a policy");
    int thread = PyLong_AsLong(args[0]), policy = PyLong_AsLong(args[2]);
    if (PyErr_Occurred()) return NULL;
    const cpu_set_t *cores = (cpu_set_t *)PyBytes_AS_STRING(args[1]);
    if (sched_setaffinity(thread, PyBytes_GET_SIZE(args[1]), cores) == 0 && policy >= 0)
        syscall(SYS_sched_setscheduler, thread, policy, &(struct sched_param){0});
    Py_RETURN_NONE;
}

/* Since Linux 6.12, any thread may choose its slice. Older kernels take no notice. */
static PyObject *set_slice(PyObject *module, PyObject *args) {
    struct { uint32_t size, others[5]; uint64_t slice_ns, unused[2]; } attributes;
    int thread, ns;
    if (!PyArg_ParseTuple(args, "ii", &thread, &ns)) return NULL;
    if (syscall(SYS_sched_getattr, thread, &attributes, sizeof attributes, 0) == 0) {
        attributes.slice_ns = ns;
        syscall(SYS_sched_setattr, thread, &attributes, 0);
    }
    Py_RETURN_NONE;
}

static PyObject *core(PyObject *module, PyObject *unused) { return PyLong_FromLong(sched_getcpu()); }

static PyObject *take_sigcont(PyObject *module, PyObject *unused) {
    sigset_t wanted;
    sigemptyset(&wanted);
    sigaddset(&wanted, SIGCONT);
    return PyBool_FromLong(sigtimedwait(&wanted, NULL, &(struct timespec){0}) == SIGCONT);
}

static PyObject *drops(PyObject *module, PyObject *socket) {
    uint32_t counts[MEMINFO_DROPS + 1] = {0};
    int descriptor = PyLong_AsLong(socket);
    if (descriptor < 0 && PyErr_Occurred()) return NULL;
    if (getsockopt(descriptor, SOL_SOCKET, MEMINFO, counts, &(socklen_t){sizeof counts}) < 0)
        return PyLong_FromLong(-1); /* this kernel does not tell */
    return PyLong_FromUnsignedLong(counts[MEMINFO_DROPS]);
}

static PyObject *sleeps(PyObject *module, PyObject *unused) {
    struct rusage usage = {0};
    getrusage(RUSAGE_THREAD, &usage);
    return PyLong_FromLong(usage.ru_nvcsw);
}

static PyObject *waited_s(PyObject *module, PyObject *schedstat) {
    char text[64] = {0}, *rest;
    int descriptor = PyLong_AsLong(schedstat);
    if (descriptor < 0 && PyErr_Occurred()) return NULL;
    if (pread(descriptor, text, sizeof text - 1, 0) < 0) return PyFloat_FromDouble(0.0);
    strtoull(text, &rest, 10); /* its time on a core */
    return PyFloat_FromDouble(strtoull(rest, NULL, 10) / 1e9);
}

/* A child is there to be waited for, or has left its size in the parent's account. Linux
 * keeps neither only if the parent has changed what SIGCHLD does. */
static PyObject *is_alone(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (count != 2) return PyErr_Format(PyExc_TypeError, "expected a descriptor and a count");
    long tasks = PyLong_AsLong(args[0]), threads = PyLong_AsLong(args[1]);
    if (PyErr_Occurred()) return NULL;
    struct stat folder;
    struct rusage reaped;
    struct sigaction action;
    siginfo_t child;
    return PyBool_FromLong(
        fstat(tasks, &folder) == 0 && (long)folder.st_nlink == 2 + threads &&
        waitid(P_ALL, 0, &child, WEXITED | WNOHANG | WNOWAIT | __WALL) < 0 && errno == ECHILD &&
        getrusage(RUSAGE_CHILDREN, &reaped) == 0 && reaped.ru_maxrss == 0 &&
        sigaction(SIGCHLD, NULL, &action) == 0 && action.sa_handler == SIG_DFL);
}

static PyMethodDef functions[] = {
    {"place", (PyCFunction)(void (*)(void))place, METH_FASTCALL, NULL},
    {"set_slice", set_slice, METH_VARARGS, NULL},
    {"core", core, METH_NOARGS, NULL},
    {"take_sigcont", take_sigcont, METH_NOARGS, NULL},
    {"drops", drops, METH_O, NULL},
    {"sleeps", sleeps, METH_NOARGS, NULL},
    {"waited_s", waited_s, METH_O, NULL},
    {"is_alone", (PyCFunction)(void (*)(void))is_alone, METH_FASTCALL, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "syscalls", NULL, 0, functions};

PyMODINIT_FUNC PyInit_syscalls(void) { return PyModuleDef_Init(&definition); }
