/* SipHash-2-4 on datagrams. A controller tags or checks about nine of them each round, and
 * through hashlib that was a third of its time. The tests compare this with libsodium's. */
#define PY_SSIZE_T_CLEAN
#include <Python.h>
#include <endian.h>
#include <stdint.h>
#include <string.h>

#include "frame.h"

#define KEY_BYTES 16
#define TAG_BYTES 8

#define ROTATE(x, bits) (((x) << (bits)) | ((x) >> (64 - (bits))))
#define ROUND                                                                                      \
    do {                                                                                           \
        v0 += v1; v1 = ROTATE(v1, 13); v1 ^= v0; v0 = ROTATE(v0, 32);                              \
        v2 += v3; v3 = ROTATE(v3, 16); v3 ^= v2;                                                   \
        v0 += v3; v3 = ROTATE(v3, 21); v3 ^= v0;                                                   \
        v2 += v1; v1 = ROTATE(v1, 17); v1 ^= v2; v2 = ROTATE(v2, 32);                              \
    } while (0)
#define ABSORB(word)                                                                               \
    do { v3 ^= (word); ROUND; ROUND; v0 ^= (word); } while (0)

static inline uint64_t load(const char *bytes, size_t count) {
    uint64_t word = 0;
    memcpy(&word, bytes, count);
    return le64toh(word);
}

static uint64_t siphash(const char *key, const char *data, size_t size) {
    uint64_t k0 = load(key, 8), k1 = load(key + 8, 8);
    uint64_t v0 = k0 ^ 0x736f6d6570736575ULL, v1 = k1 ^ 0x646f72616e646f6dULL;
    uint64_t v2 = k0 ^ 0x6c7967656e657261ULL, v3 = k1 ^ 0x7465646279746573ULL;
    size_t whole = size & ~(size_t)7;
    for (size_t at = 0; at < whole; at += 8) {
        uint64_t word = load(data + at, 8);
        ABSORB(word);
    }
    uint64_t last = load(data + whole, size - whole) | (uint64_t)size << 56;
    ABSORB(last);
    v2 ^= 0xff;
    ROUND; ROUND; ROUND; ROUND;
    return v0 ^ v1 ^ v2 ^ v3;
}

static int well_called(PyObject *const *args, Py_ssize_t count) {
    if (count == 2 && PyBytes_Check(args[0]) && PyBytes_GET_SIZE(args[0]) == KEY_BYTES &&
        PyBytes_Check(args[1]))
        return 1;
    PyErr_SetString(PyExc_TypeError, "expected a key of 16 bytes, and bytes");
    return 0;
}

static PyObject *seal(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (!well_called(args, count)) return NULL;
    const char *body = PyBytes_AS_STRING(args[1]);
    Py_ssize_t size = PyBytes_GET_SIZE(args[1]);
    PyObject *datagram = PyBytes_FromStringAndSize(NULL, size + TAG_BYTES);
    if (datagram == NULL) return NULL;
    uint64_t tag = htole64(siphash(PyBytes_AS_STRING(args[0]), body, size));
    memcpy(PyBytes_AS_STRING(datagram), body, size);
    memcpy(PyBytes_AS_STRING(datagram) + size, &tag, TAG_BYTES);
    return datagram;
}

static PyObject *unseal(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    if (!well_called(args, count)) return NULL;
    const char *body = PyBytes_AS_STRING(args[1]);
    Py_ssize_t size = PyBytes_GET_SIZE(args[1]) - TAG_BYTES;
    if (size < 0 || siphash(PyBytes_AS_STRING(args[0]), body, size) != load(body + size, TAG_BYTES))
        Py_RETURN_NONE;
    return PyBytes_FromStringAndSize(body, size);
}

static int open_keyed(PyObject *const *args, Py_ssize_t count, Frame *frame) {
    int keyed = count == 2 && PyBytes_Check(args[0]) && PyBytes_GET_SIZE(args[0]) == KEY_BYTES;
    return open_frame(keyed ? args[1] : NULL, frame);
}

static PyObject *stamp(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Frame frame;
    if (!open_keyed(args, count, &frame)) return NULL;
    if (frame.size + TAG_BYTES > frame.room) return no_room();
    uint64_t tag = htole64(siphash(PyBytes_AS_STRING(args[0]), frame.bytes, frame.size));
    memcpy(frame.bytes + frame.size, &tag, TAG_BYTES);
    *frame.length += TAG_BYTES;
    Py_RETURN_NONE;
}

static PyObject *tag(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Frame frame;
    if (!open_keyed(args, count, &frame)) return NULL;
    *frame.length = (uint32_t)siphash(PyBytes_AS_STRING(args[0]), frame.bytes, frame.size);
    Py_RETURN_NONE;
}

/* Tells datagrams apart at a fixed cost: by their values, their length, and their tag if any. */
static uint32_t fingerprint_of(const char *bytes, size_t size) {
    enum { HEAD_BYTES = 40 };
    char key[KEY_BYTES] = {0};
    uint64_t length = htole64(size);
    size_t tail = Py_MIN(size, TAG_BYTES);
    memcpy(key, bytes + size - tail, tail);
    memcpy(key + TAG_BYTES, &length, sizeof length);
    return siphash(key, bytes, Py_MIN(size, HEAD_BYTES));
}

/* Like a tag, that of a frame is left in the place of its length. */
static PyObject *fingerprint(PyObject *module, PyObject *datagram) {
    Frame frame;
    if (PyBytes_Check(datagram))
        return PyLong_FromUnsignedLong(
            fingerprint_of(PyBytes_AS_STRING(datagram), PyBytes_GET_SIZE(datagram)));
    if (!open_frame(datagram, &frame)) return NULL;
    *frame.length = fingerprint_of(frame.bytes, frame.size);
    Py_RETURN_NONE;
}

static PyObject *check(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Frame frame;
    if (!open_keyed(args, count, &frame)) return NULL;
    Py_ssize_t size = frame.size - TAG_BYTES;
    if (size < 0 ||
        siphash(PyBytes_AS_STRING(args[0]), frame.bytes, size) != load(frame.bytes + size, TAG_BYTES))
        Py_RETURN_FALSE;
    *frame.length = size;
    Py_RETURN_TRUE;
}

static PyObject *fill(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Frame frame;
    if (!open_frame(count == 2 && PyBytes_Check(args[1]) ? args[0] : NULL, &frame)) return NULL;
    if (PyBytes_GET_SIZE(args[1]) > frame.room) return no_room();
    memcpy(frame.bytes, PyBytes_AS_STRING(args[1]), PyBytes_GET_SIZE(args[1]));
    *frame.length = PyBytes_GET_SIZE(args[1]);
    Py_RETURN_NONE;
}

static PyObject *dump(PyObject *module, PyObject *view) {
    Frame frame;
    return open_frame(view, &frame) ? PyBytes_FromStringAndSize(frame.bytes, frame.size) : NULL;
}

/* Add bytes, after as many zeros as make the frame end on a whole word. */
static PyObject *extend(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Frame frame;
    if (!open_frame(count == 2 && PyBytes_Check(args[1]) ? args[0] : NULL, &frame)) return NULL;
    Py_ssize_t size = PyBytes_GET_SIZE(args[1]), zeros = -(frame.size + size) & (sizeof(double) - 1);
    if (frame.size + zeros + size > frame.room) return no_room();
    memset(frame.bytes + frame.size, 0, zeros);
    memcpy(frame.bytes + frame.size + zeros, PyBytes_AS_STRING(args[1]), size);
    *frame.length += zeros + size;
    Py_RETURN_NONE;
}

static PyObject *tail(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Frame frame;
    if (!open_frame(count == 2 ? args[0] : NULL, &frame)) return NULL;
    size_t size = PyLong_AsSize_t(args[1]);
    if (size > (size_t)frame.size) return no_room();
    return PyBytes_FromStringAndSize(frame.bytes + frame.size - size, size);
}

static PyMethodDef methods[] = {
    {"stamp", (PyCFunction)(void (*)(void))stamp, METH_FASTCALL, NULL},
    {"tag", (PyCFunction)(void (*)(void))tag, METH_FASTCALL, NULL},
    {"check", (PyCFunction)(void (*)(void))check, METH_FASTCALL, NULL},
    {"load", (PyCFunction)(void (*)(void))fill, METH_FASTCALL, NULL},
    {"fingerprint", fingerprint, METH_O, NULL},
    {"extend", (PyCFunction)(void (*)(void))extend, METH_FASTCALL, NULL},
    {"tail", (PyCFunction)(void (*)(void))tail, METH_FASTCALL, NULL},
    {"dump", dump, METH_O, NULL},
    {"seal", (PyCFunction)(void (*)(void))seal, METH_FASTCALL, NULL},
    {"unseal", (PyCFunction)(void (*)(void))unseal, METH_FASTCALL, NULL},
    {NULL},
};
static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "siphash", NULL, 0, methods};

PyMODINIT_FUNC PyInit_siphash(void) { return PyModuleDef_Init(&definition); }
