/* An allocator that keeps a controller's objects side by side. The GIL guards it.
 *
 * After a fork, Python scatters new objects over the gaps in its parent's heap, and each page that
 * a round touches costs as much as eight lines on it.
 *
 * Blocks are cut from the region in turn, and a freed one goes to the front of the list for its
 * size, so a round reuses the blocks of the last. The word before a block holds its size in
 * grains. Whatever does not fit, and whatever is older, is left to the allocator from before.
 */

enum { REGION = 2 << 20, GRAIN = 16, HEADER = sizeof(size_t), MOST_GRAINS = 2048 };
enum { RUN = 32 << 10 }; /* adjacent pages that can share an entry of the TLB */

static struct {
    char *region;
    size_t used;
    void *freed[MOST_GRAINS + 1];
} heap;

static PyMemAllocatorEx allocators_before[2];

static int in_heap(void *block) { return (uintptr_t)block - (uintptr_t)heap.region < REGION; }

static size_t *grains(void *block) { return (size_t *)block - 1; }

static void *take_block(size_t size) {
    if (size > MOST_GRAINS * GRAIN - HEADER) return NULL;
    size_t step = size < 256 ? GRAIN : size < 512 ? 64 : 256; /* datagrams come in every size */
    size_t count = ((size + HEADER + step - 1) & -step) / GRAIN;
    void *block = heap.freed[count];
    if (block != NULL) {
        heap.freed[count] = *(void **)block;
    } else if (heap.used + count * GRAIN <= REGION) {
        block = heap.region + heap.used;
        heap.used += count * GRAIN;
        *grains(block) = count;
    }
    return block;
}

static void *heap_malloc(void *context, size_t size) {
    PyMemAllocatorEx *other = context;
    void *block = take_block(size);
    return block != NULL ? block : other->malloc(other->ctx, size);
}

static void *heap_calloc(void *context, size_t count, size_t size) {
    PyMemAllocatorEx *other = context;
    void *block = take_block(count * size); /* Python has checked the product */
    return block != NULL ? memset(block, 0, count * size) : other->calloc(other->ctx, count, size);
}

static void heap_free(void *context, void *block) {
    PyMemAllocatorEx *other = context;
    if (in_heap(block)) {
        *(void **)block = heap.freed[*grains(block)];
        heap.freed[*grains(block)] = block;
    } else {
        other->free(other->ctx, block);
    }
}

static void *heap_realloc(void *context, void *block, size_t size) {
    PyMemAllocatorEx *other = context;
    if (block == NULL) return heap_malloc(context, size);
    if (!in_heap(block)) return other->realloc(other->ctx, block, size);
    size_t room = *grains(block) * GRAIN - HEADER;
    if (size <= room) return block;
    void *larger = heap_malloc(context, size);
    if (larger != NULL) {
        memcpy(larger, block, room);
        heap_free(context, block);
    }
    return larger;
}

static void open_heap(void) {
#ifndef Py_GIL_DISABLED
    char *region = mmap(NULL, 2 * REGION, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
    if (region == MAP_FAILED) return;
    region += -(uintptr_t)region % REGION; /* as a huge page lies */
    madvise(region, REGION, MADV_NOHUGEPAGE); /* most of it is never touched */
    heap.region = region, heap.used = GRAIN;
    PyMemAllocatorDomain domains[] = {PYMEM_DOMAIN_OBJ, PYMEM_DOMAIN_MEM};
    for (int i = 0; i < 2; i++) {
        PyMemAllocatorEx *other = &allocators_before[i];
        PyMemAllocatorEx own = {other, heap_malloc, heap_calloc, heap_realloc, heap_free};
        PyMem_GetAllocator(domains[i], other);
        PyMem_SetAllocator(domains[i], &own);
    }
#endif
}

/* Linux gives adjacent pages only as a huge one. Collapsing small ones later would take a lock that
 * all processes share, and interrupt every core. */
static PyObject *reserve_pages(PyObject *module, PyObject *unused) {
    if (heap.region == NULL) open_heap();
    if (heap.region == NULL || madvise(heap.region, REGION, MADV_HUGEPAGE)) Py_RETURN_NONE;
    *(volatile char *)heap.region = 0;
    madvise(heap.region, REGION, MADV_NOHUGEPAGE);
    Py_RETURN_NONE;
}

/* MADV_FREE of a part splits a huge page, so that the rest is really freed. */
static PyObject *trim_pages(PyObject *module, PyObject *unused) {
    size_t kept = (heap.used + RUN - 1) & -(size_t)RUN;
    if (heap.region == NULL) Py_RETURN_NONE;
    madvise(heap.region + kept, REGION - kept, MADV_FREE);
    madvise(heap.region + kept, REGION - kept, MADV_DONTNEED);
    Py_RETURN_NONE;
}

static PyObject *pack_objects(PyObject *module, PyObject *unused) {
    if (heap.region == NULL) open_heap();
    memset(heap.freed, 0, sizeof heap.freed);
    Py_RETURN_NONE;
}
