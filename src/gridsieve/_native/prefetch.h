/* The cache lines to fetch after each sleep. An address that has gone stale does no harm. */

enum { LINE = 64, PAGE = 64 * LINE, MOST_PAGES = 160, LARGEST = 7 * LINE };
enum { STACK_ABOVE = 11, STACK_BELOW = 25 }; /* lines: of the loop, and of a round's calls */

typedef struct { uintptr_t start; uint64_t lines; } Page;

static struct {
    const char *ring_ends[2]; /* after the last appends: of a row, and of the tape */
    int count;
    Page pages[MOST_PAGES];
} expected;

static inline __attribute__((always_inline)) void fetch_row(const void *start, int first, int end) {
    for (int line = first; line < end; line++) __builtin_prefetch((char *)start + LINE * line);
}

static inline void fetch_lines(void) {
    fetch_row(__builtin_frame_address(0), -STACK_BELOW, STACK_ABOVE);
    fetch_row(expected.pages, 1, expected.count * sizeof(Page) / LINE + 1);
    fetch_row(expected.ring_ends[0], 0, 2);
    fetch_row(expected.ring_ends[1], 0, 1);
    for (const Page *page = expected.pages; page < expected.pages + expected.count; page++)
        for (uint64_t lines = page->lines; lines; lines &= lines - 1)
            __builtin_prefetch((char *)page->start + LINE * __builtin_ctzll(lines));
    __asm__ volatile(""); /* or GCC drops the call, as it has no effect */
}

/* They are shuffled, so that the walks to pages with one line overlap the fetching of full ones. */
static Page *listed_page(uintptr_t start) {
    for (int i = 0; i < expected.count; i++)
        if (expected.pages[i].start == start) return &expected.pages[i];
    if (expected.count == MOST_PAGES) return NULL;
    Page *last = &expected.pages[expected.count++];
    Page *page = &expected.pages[(uint32_t)(start / PAGE * 2654435761u) % expected.count];
    *last = *page;
    *page = (Page){start, 0};
    return page;
}

static void list_lines(const void *block, size_t size) {
    for (uintptr_t at = (uintptr_t)block & -LINE; at < (uintptr_t)block + size; at += LINE) {
        Page *page = listed_page(at & -PAGE);
        if (page != NULL) page->lines |= UINT64_C(1) << at % PAGE / LINE;
    }
}

/* Of a large block, a round uses the head, and some place that changes. */
static void list_object(PyObject *object) {
    size_t size = Py_TYPE(object)->tp_basicsize, each = Py_TYPE(object)->tp_itemsize;
    if (PyMemoryView_Check(object)) size = offsetof(PyMemoryViewObject, view.itemsize);
    else if (PyUnicode_Check(object)) size = sizeof(PyVarObject);
    else if (each && !PyLong_Check(object)) size += each * Py_SIZE(object);
    list_lines(object, size > LARGEST ? LINE / 2 : size);
    if (PyList_Check(object))
        list_lines(((PyListObject *)object)->ob_item, Py_MIN(Py_SIZE(object) * sizeof object, LARGEST));
    Span span;
    if (open_span(object, &span) && span.size <= PAGE)
        list_lines(span.bytes, Py_MIN(span.size, LARGEST));
    if (Py_IS_TYPE(object, &copier_type) && Py_SIZE(object)) {
        const struct Move *move = ((Copier *)object)->moves;
        list_lines(move->to, move->size);
        list_lines(move->from, move->size);
    }
    if (PyCFunction_Check(object)) {
        PyCFunctionObject *function = (PyCFunctionObject *)object;
        list_lines(function->m_ml, 1);
        list_lines(function->m_ml->ml_meth, 1);
        list_lines(function->vectorcall, 1);
    }
}

static PyObject *expect(PyObject *module, PyObject *objects) {
    if (!PyList_Check(objects)) return refuse("a list");
    expected.count = 0;
    /* Shared code stays cached, but this process's page tables for it do not. */
    const void *used[] = {
        PyThreadState_Get(), &PyThreadState_Get()->exc_info, &PyCFunction_Type.tp_flags, &errno,
        &PyList_Type.tp_flags, &PyBytes_Type.tp_flags, &PyLong_Type.tp_flags,
        PyObject_Vectorcall, PyObject_Malloc, PyDict_Size, PyList_Append,
        memmove, recvmmsg, clock_gettime,
    };
    for (size_t i = 0; i < Py_ARRAY_LENGTH(used); i++) list_lines(used[i], 1);
    list_lines(&heap, LARGEST);
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(objects); i++)
        list_object(PyList_GET_ITEM(objects, i));
    Py_RETURN_NONE;
}
