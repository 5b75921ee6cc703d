/* The buffer of a memoryview that is in one piece and has not been released; or else NULL. */
static inline const Py_buffer *buffer_of(PyObject *view) {
    if (view == NULL || !PyMemoryView_Check(view)) return NULL;
    int state = ((PyMemoryViewObject *)view)->flags & (_Py_MEMORYVIEW_C | _Py_MEMORYVIEW_RELEASED);
    return state == _Py_MEMORYVIEW_C ? PyMemoryView_GET_BUFFER(view) : NULL;
}
