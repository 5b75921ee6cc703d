/* An allocator that keeps a controller's objects side by side. The GIL guards it.
 *
 * A controller sleeps while hundreds of others run, so each object that it touches has left the
 * caches and the TLB. After a fork, Python would scatter new ones over its parent's heap.
 *
 * Blocks are cut from the region in turn, and a freed one goes to the front of the list for its
 * size, so a round reuses the blocks of the last. The word before a block holds its size in
 * grains. Whatever does not fit, and whatever is older, is left to the allocator from before.
 */

#define PY_SSIZE_T_CLEAN
#include <Python.h>

#include <sys/mman.h>

enum {
    REGION = 2 << 20,
    GRAIN = 16,
    HEADER = sizeof(size_t),
    LARGEST = 2560 - HEADER, /* a frame fits */
    PREFAULTED = 256 << 10,
};

/* This lies at the start of the region itself, among the blocks. */
static struct {
    size_t used;
    void *freed[(LARGEST + HEADER) / GRAIN + 1];
} *heap;

static PyMemAllocatorEx before[2];

static int ours(void *block) { return (uintptr_t)block - (uintptr_t)heap < REGION; }

static size_t *grains(void *block) { return (size_t *)block - 1; }

static void *take(size_t size) {
    if (size > LARGEST) return NULL;
    size_t step = size < 256 ? GRAIN : size < 512 ? 128 : 512; /* datagrams come in every size */
    size_t count = (size + HEADER + step - 1) / step * step / GRAIN;
    void *block = heap->freed[count];
    if (block != NULL) {
        heap->freed[count] = *(void **)block;
    } else if (heap->used + count * GRAIN <= REGION) {
        block = (char *)heap + heap->used;
        heap->used += count * GRAIN;
        *grains(block) = count;
    }
    return block;
}

static void *heap_malloc(void *context, size_t size) {
    PyMemAllocatorEx *other = context;
    void *block = take(size);
    return block != NULL ? block : other->malloc(other->ctx, size);
}

static void *heap_calloc(void *context, size_t count, size_t size) {
    PyMemAllocatorEx *other = context;
    void *block = take(count * size); /* Python has checked the product */
    return block != NULL ? memset(block, 0, count * size) : other->calloc(other->ctx, count, size);
}

static void heap_free(void *context, void *block) {
    PyMemAllocatorEx *other = context;
    if (ours(block)) {
        *(void **)block = heap->freed[*grains(block)];
        heap->freed[*grains(block)] = block;
    } else {
        other->free(other->ctx, block);
    }
}

static void *heap_realloc(void *context, void *block, size_t size) {
    PyMemAllocatorEx *other = context;
    if (block == NULL) return heap_malloc(context, size);
    if (!ours(block)) return other->realloc(other->ctx, block, size);
    size_t room = *grains(block) * GRAIN - HEADER;
    if (size <= room) return block;
    void *larger = heap_malloc(context, size);
    if (larger != NULL) {
        memcpy(larger, block, room);
        heap_free(context, block);
    }
    return larger;
}

static PyObject *adopt(PyObject *module, PyObject *unused) {
    if (heap != NULL) Py_RETURN_NONE;
    void *region = mmap(NULL, REGION, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (region == MAP_FAILED) return PyErr_NoMemory();
    madvise(region, REGION, MADV_NOHUGEPAGE); /* most of it is never touched */
    heap = memset(region, 0, PREFAULTED); /* so that no round takes these page faults */
    heap->used = (sizeof *heap + HEADER + GRAIN - 1) / GRAIN * GRAIN;

    PyMemAllocatorDomain domains[] = {PYMEM_DOMAIN_OBJ, PYMEM_DOMAIN_MEM};
    for (int i = 0; i < 2; i++) {
        PyMem_GetAllocator(domains[i], &before[i]);
        PyMemAllocatorEx own = {&before[i], heap_malloc, heap_calloc, heap_realloc, heap_free};
        PyMem_SetAllocator(domains[i], &own);
    }
    Py_RETURN_NONE;
}

static PyMethodDef functions[] = {
    {"adopt", adopt, METH_NOARGS, NULL},
    {NULL},
};

static struct PyModuleDef definition = {PyModuleDef_HEAD_INIT, "heap", NULL, -1, functions};

PyMODINIT_FUNC PyInit_heap(void) { return PyModule_Create(&definition); }
