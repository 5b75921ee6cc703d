/* A UDP socket that sleeps, receives and sends in batches.
 *
 * A worker wakes with cold caches, so its cost follows the memory that it touches. Hence the
 * first HEAD bytes of each datagram land on the stack, and only longer ones reach `tails`.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <arpa/inet.h>
#include <errno.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

enum { BATCH = 8, HEAD = 512, TAIL = 65536 - HEAD, MOST_AT_ONCE = 4096 };

typedef struct {
    PyObject_VAR_HEAD
    int descriptor;
    char *tails;
    struct sockaddr_in addresses[];
} Port;

static PyObject *port_new(PyTypeObject *type, PyObject *args, PyObject *keywords) {
    int descriptor;
    PyObject *addresses;
    if (!PyArg_ParseTuple(args, "iO!", &descriptor, &PyList_Type, &addresses)) return NULL;
    Port *port = (Port *)type->tp_alloc(type, PyList_GET_SIZE(addresses));
    if (port == NULL) return NULL;
    port->descriptor = descriptor;
    port->tails = PyMem_RawMalloc(BATCH * TAIL);
    if (port->tails == NULL) {
        Py_DECREF(port);
        return PyErr_NoMemory();
    }
    for (Py_ssize_t slot = 0; slot < Py_SIZE(port); slot++) {
        struct sockaddr_in *address = &port->addresses[slot];
        const char *host;
        unsigned short number;
        if (!PyArg_Parse(PyList_GET_ITEM(addresses, slot), "(sH)", &host, &number)) goto fail;
        if (inet_pton(AF_INET, host, &address->sin_addr) != 1) {
            PyErr_Format(PyExc_ValueError, "%s is not an IPv4 address", host);
            goto fail;
        }
        address->sin_family = AF_INET;
        address->sin_port = htons(number);
    }
    return (PyObject *)port;
fail:
    Py_DECREF(port);
    return NULL;
}

static void port_dealloc(Port *port) {
    close(port->descriptor);
    PyMem_RawFree(port->tails);
    Py_TYPE(port)->tp_free(port);
}

static PyObject *joined(const struct mmsghdr *message) {
    size_t size = message->msg_len, head = size < HEAD ? size : HEAD;
    PyObject *datagram = PyBytes_FromStringAndSize(NULL, size);
    if (datagram == NULL) return NULL;
    memcpy(PyBytes_AS_STRING(datagram), message->msg_hdr.msg_iov[0].iov_base, head);
    memcpy(PyBytes_AS_STRING(datagram) + head, message->msg_hdr.msg_iov[1].iov_base, size - head);
    return datagram;
}

static PyObject *port_receive(Port *port, PyObject *argument) {
    double due = PyFloat_AsDouble(argument);
    if (due == -1.0 && PyErr_Occurred()) return NULL;
    if (!(due > 0.0)) due = 0.0;
    struct timespec until = {(time_t)due, (long)((due - (double)(time_t)due) * 1e9)};
    int outcome;
    do {
        Py_BEGIN_ALLOW_THREADS
        outcome = clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
        Py_END_ALLOW_THREADS
        if (outcome == EINTR && PyErr_CheckSignals() < 0) return NULL;
    } while (outcome == EINTR);

    char heads[BATCH][HEAD];
    struct iovec parts[BATCH][2];
    struct mmsghdr messages[BATCH];
    for (int i = 0; i < BATCH; i++) {
        parts[i][0] = (struct iovec){heads[i], HEAD};
        parts[i][1] = (struct iovec){port->tails + i * TAIL, TAIL};
        messages[i].msg_hdr = (struct msghdr){.msg_iov = parts[i], .msg_iovlen = 2};
    }
    PyObject *datagrams = PyList_New(0);
    if (datagrams == NULL) return NULL;
    int count;
    do {
        count = recvmmsg(port->descriptor, messages, BATCH, MSG_DONTWAIT, NULL);
        for (int i = 0; i < count; i++) {
            PyObject *datagram = joined(&messages[i]);
            int failed = datagram == NULL || PyList_Append(datagrams, datagram) < 0;
            Py_XDECREF(datagram);
            if (failed) {
                Py_DECREF(datagrams);
                return NULL;
            }
        }
    } while (count == BATCH && PyList_GET_SIZE(datagrams) < MOST_AT_ONCE);
    return datagrams;
}

static int address(Port *port, PyObject *pair, struct mmsghdr *message, struct iovec *part) {
    if (!PyTuple_Check(pair) || PyTuple_GET_SIZE(pair) != 2 ||
        !PyLong_Check(PyTuple_GET_ITEM(pair, 0)) || !PyBytes_Check(PyTuple_GET_ITEM(pair, 1))) {
        PyErr_SetString(PyExc_TypeError, "a datagram to send is a pair of an int and bytes");
        return -1;
    }
    Py_ssize_t slot = PyLong_AsSsize_t(PyTuple_GET_ITEM(pair, 0));
    if (slot < 0 || slot >= Py_SIZE(port)) {
        PyErr_SetString(PyExc_IndexError, "there is no address with this index");
        return -1;
    }
    PyObject *datagram = PyTuple_GET_ITEM(pair, 1);
    *part = (struct iovec){PyBytes_AS_STRING(datagram), PyBytes_GET_SIZE(datagram)};
    message->msg_hdr = (struct msghdr){
        .msg_name = &port->addresses[slot],
        .msg_namelen = sizeof(struct sockaddr_in),
        .msg_iov = part,
        .msg_iovlen = 1,
    };
    return 0;
}

static PyObject *port_send(Port *port, PyObject *datagrams) {
    if (!PyList_Check(datagrams)) {
        PyErr_SetString(PyExc_TypeError, "the datagrams to send are a list");
        return NULL;
    }
    struct iovec parts[BATCH];
    struct mmsghdr messages[BATCH];
    int failure = 0;
    struct in_addr failed;
    for (Py_ssize_t done = 0, size = PyList_GET_SIZE(datagrams); done < size;) {
        int count = size - done < BATCH ? size - done : BATCH;
        for (int i = 0; i < count; i++) {
            PyObject *pair = PyList_GET_ITEM(datagrams, done + i);
            if (address(port, pair, &messages[i], &parts[i]) < 0) return NULL;
        }
        int sent = sendmmsg(port->descriptor, messages, count, MSG_DONTWAIT);
        if (sent < 0 && errno != EAGAIN && errno != ENOBUFS && errno != ENOMEM) {
            failure = errno;
            failed = ((struct sockaddr_in *)messages[0].msg_hdr.msg_name)->sin_addr;
        }
        done += sent > 0 ? sent : 1; /* an error is about the first one alone */
    }
    if (failure == 0) Py_RETURN_NONE;
    char host[INET_ADDRSTRLEN];
    inet_ntop(AF_INET, &failed, host, sizeof host);
    errno = failure;
    return PyErr_SetFromErrnoWithFilename(PyExc_OSError, host);
}

static PyMethodDef port_methods[] = {
    {"receive", (PyCFunction)port_receive, METH_O, NULL},
    {"send", (PyCFunction)port_send, METH_O, NULL},
    {NULL},
};

static PyTypeObject port_type = {
    PyVarObject_HEAD_INIT(NULL, 0)
    .tp_name = "gridsieve._native.udp.Port",
    .tp_basicsize = sizeof(Port),
    .tp_itemsize = sizeof(struct sockaddr_in),
    .tp_new = port_new,
    .tp_dealloc = (destructor)port_dealloc,
    .tp_methods = port_methods,
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "udp", NULL, -1, NULL};

PyMODINIT_FUNC PyInit_udp(void) {
    PyObject *module = PyModule_Create(&definition);
    if (module != NULL && PyModule_AddType(module, &port_type) < 0) Py_CLEAR(module);
    return module;
}
