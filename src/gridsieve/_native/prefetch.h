/* The cache lines to fetch before a round. An address that has gone stale does no harm. */

enum { LINE = 64, PAGE = 64 * LINE, MOST_PAGES = 192, LARGEST = 7 * LINE };
enum { RINGS = 4 }; /* a round adds to the rows, the receipts and the tape, and may add notes */
enum { STACK_ABOVE = 11, STACK_BELOW = 25 }; /* lines: of the loop, and of a round's calls */

typedef struct { uintptr_t start; uint64_t lines; } Page;

typedef struct { int count; Page pages[MOST_PAGES]; } Lines; /* Python holds the pages as bytes */

static struct {
    const char *ring_ends[RINGS]; /* after the last few appends, the newest first */
    Lines lines;
} expected; /* after each sleep */

static inline __attribute__((always_inline)) void fetch_row(const void *start, int first, int end) {
    for (int line = first; line < end; line++) __builtin_prefetch((char *)start + LINE * line);
}

static inline __attribute__((always_inline)) void fetch_pages(const Page *pages, int count) {
    for (const Page *page = pages; page < pages + count; page++)
        for (uint64_t lines = page->lines; lines; lines &= lines - 1)
            __builtin_prefetch((char *)page->start + LINE * __builtin_ctzll(lines));
}

static inline void fetch_lines(void) {
    fetch_row(__builtin_frame_address(0), -STACK_BELOW, STACK_ABOVE);
    fetch_row(expected.lines.pages, 1, expected.lines.count * sizeof(Page) / LINE + 1);
    for (int ring = 0; ring < RINGS; ring++) fetch_row(expected.ring_ends[ring], 0, 2);
    fetch_pages(expected.lines.pages, expected.lines.count);
    __asm__ volatile(""); /* or GCC drops the call, as it has no effect */
}

/* They are shuffled, so that the walks to pages with one line overlap the fetching of full ones. */
static Page *listed_page(Lines *list, uintptr_t start) {
    for (int i = 0; i < list->count; i++)
        if (list->pages[i].start == start) return &list->pages[i];
    if (list->count == MOST_PAGES) return NULL;
    Page *last = &list->pages[list->count++];
    Page *page = &list->pages[(uint32_t)(start / PAGE * 2654435761u) % list->count];
    *last = *page;
    *page = (Page){start, 0};
    return page;
}

static void list_lines(Lines *list, const void *block, size_t size) {
    for (uintptr_t at = (uintptr_t)block & -LINE; at < (uintptr_t)block + size; at += LINE) {
        Page *page = listed_page(list, at & -PAGE);
        if (page != NULL) page->lines |= UINT64_C(1) << at % PAGE / LINE;
    }
}

/* Of a large block, a round uses the head, and some place that changes. */
static void list_object(Lines *list, PyObject *object) {
    size_t size = Py_TYPE(object)->tp_basicsize, each = Py_TYPE(object)->tp_itemsize;
    if (PyMemoryView_Check(object)) size = offsetof(PyMemoryViewObject, view.itemsize);
    else if (PyUnicode_Check(object)) size = sizeof(PyVarObject);
    else if (each && !PyLong_Check(object)) size += each * Py_SIZE(object);
    list_lines(list, object, size > LARGEST ? LINE / 2 : size);
    if (PyList_Check(object))
        list_lines(list, ((PyListObject *)object)->ob_item,
                   Py_MIN(Py_SIZE(object) * sizeof object, LARGEST));
    Span span;
    if (open_span(object, &span) && span.size <= PAGE)
        list_lines(list, span.bytes, Py_MIN(span.size, LARGEST));
    if (Py_IS_TYPE(object, &copier_type) && Py_SIZE(object)) {
        const struct Move *move = ((Copier *)object)->moves;
        list_lines(list, move->to, move->size);
        list_lines(list, move->from, move->size);
    }
    if (PyCFunction_Check(object)) {
        PyCFunctionObject *function = (PyCFunctionObject *)object;
        list_lines(list, function->m_ml, 1);
        list_lines(list, function->m_ml->ml_meth, 1);
        list_lines(list, function->vectorcall, 1);
    }
}

static int open_lines(PyObject *bytes, Lines *list) {
    if (!PyBytes_Check(bytes) || (size_t)PyBytes_GET_SIZE(bytes) > sizeof list->pages) return 0;
    list->count = PyBytes_GET_SIZE(bytes) / sizeof(Page);
    memcpy(list->pages, PyBytes_AS_STRING(bytes), PyBytes_GET_SIZE(bytes));
    return 1;
}

static PyObject *add_lines(PyObject *module, PyObject *const *args, Py_ssize_t count) {
    Lines list;
    if (count != 3 || !open_lines(args[0], &list) || !PyList_Check(args[1]) || !PyList_Check(args[2]))
        return refuse("some lines, a list of objects and a list of views");
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(args[1]); i++)
        list_object(&list, PyList_GET_ITEM(args[1], i));
    Span span;
    for (Py_ssize_t i = 0; i < PyList_GET_SIZE(args[2]); i++)
        if (open_span(PyList_GET_ITEM(args[2], i), &span)) list_lines(&list, span.bytes, span.size);
    return PyBytes_FromStringAndSize((char *)list.pages, list.count * sizeof(Page));
}

static PyObject *fetch(PyObject *module, PyObject *lines) {
    if (!PyBytes_Check(lines)) return refuse("some lines");
    fetch_pages((const Page *)PyBytes_AS_STRING(lines), PyBytes_GET_SIZE(lines) / sizeof(Page));
    Py_RETURN_NONE;
}

static PyObject *expect(PyObject *module, PyObject *lines) {
    Lines *list = &expected.lines;
    if (!open_lines(lines, list)) return refuse("some lines");
    /* Shared code stays cached, but this process's page tables for it do not. */
    const void *used[] = {
        PyThreadState_Get(), &PyThreadState_Get()->exc_info, &PyCFunction_Type.tp_flags, &errno,
        &PyList_Type.tp_flags, &PyBytes_Type.tp_flags, &PyLong_Type.tp_flags,
        PyObject_Vectorcall, PyObject_Malloc, PyDict_Size, PyList_Append,
        memmove, recvmmsg, clock_gettime,
    };
    for (size_t i = 0; i < Py_ARRAY_LENGTH(used); i++) list_lines(list, used[i], 1);
    list_lines(list, &heap, LARGEST);
    Py_RETURN_NONE;
}
