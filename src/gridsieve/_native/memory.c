/* Copies between a process's own vectors and the memory that it shares, and its sleep.
 *
 * Compiled Python reads and writes a vector at the speed of C, but reaches any other memory only
 * through objects. A vector exports itself as read-only, so that flag is not heeded here.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <errno.h>
#include <string.h>
#include <time.h>

typedef struct { char *bytes; Py_ssize_t size; } Span;

static int open_span(PyObject *object, Span *span) {
    if (PyMemoryView_Check(object)) {
        const int flags = ((PyMemoryViewObject *)object)->flags;
        Py_buffer *view = PyMemoryView_GET_BUFFER(object);
        *span = (Span){view->buf, view->len};
        if (flags & _Py_MEMORYVIEW_C && !(flags & _Py_MEMORYVIEW_RELEASED)) return 1;
    }
    return 0;
}

static PyObject *refuse(const char *expected) {
    return PyErr_Format(PyExc_TypeError, "expected %s", expected);
}

static PyObject *copy(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Span to, from;
    if (count != 2 || !open_span(args[0], &to) || !open_span(args[1], &from) || to.size != from.size)
        return refuse("two views of one size");
    memmove(to.bytes, from.bytes, to.size);
    Py_RETURN_NONE;
}

static PyObject *append(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Span ring, counter, part;
    if (count < 2 || !open_span(args[0], &ring) || !open_span(args[1], &counter) ||
        ring.size == 0 || counter.size != sizeof(uint64_t))
        return refuse("views of a ring and of its count");
    uint64_t total = *(uint64_t *)counter.bytes;
    for (Py_ssize_t i = 2; i < count; i++) {
        int is_bytes = PyBytes_Check(args[i]);
        if (is_bytes) part = (Span){PyBytes_AS_STRING(args[i]), PyBytes_GET_SIZE(args[i])};
        if (!(is_bytes || open_span(args[i], &part)) || part.size > ring.size)
            return refuse("bytes or views that fit the ring");
        Py_ssize_t start = total % ring.size, first = Py_MIN(part.size, ring.size - start);
        memmove(ring.bytes + start, part.bytes, first);
        memmove(ring.bytes, part.bytes + first, part.size - first);
        total += part.size;
    }
    __atomic_store_n((uint64_t *)counter.bytes, total, __ATOMIC_RELEASE);
    Py_RETURN_NONE;
}

static PyObject *sleep_until(PyObject *module, PyObject *view) {
    Span span;
    if (!open_span(view, &span) || span.size != sizeof(double)) return refuse("a view of a double");
    double *seconds = (double *)span.bytes;
    struct timespec time;
    for (int outcome = *seconds > 0.0 ? EINTR : 0; outcome == EINTR;) {
        time = (struct timespec){(time_t)*seconds, (long)((*seconds - (time_t)*seconds) * 1e9)};
        Py_BEGIN_ALLOW_THREADS
        outcome = clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &time, NULL);
        Py_END_ALLOW_THREADS
        if (outcome == EINTR && PyErr_CheckSignals() < 0) return NULL;
    }
    clock_gettime(CLOCK_MONOTONIC, &time);
    *seconds = time.tv_sec + time.tv_nsec / 1e9;
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"copy", (PyCFunction)(void (*)(void))copy, METH_FASTCALL, NULL},
    {"append", (PyCFunction)(void (*)(void))append, METH_FASTCALL, NULL},
    {"sleep_until", sleep_until, METH_O, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "memory", NULL, 0, functions};

PyMODINIT_FUNC PyInit_memory(void) { return PyModuleDef_Init(&definition); }
