/* Preloaded into a run, to take away one thing that some containers lack. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))
#define FAIL(code) (errno = code, -1)

#ifdef SCHEDSTAT
int open64(const char *path, int flags, int mode) {
    return strstr(path, "schedstat") ? FAIL(ENOENT) : REAL(open64)(path, flags, mode);
}
#endif

#ifdef MEMINFO
int getsockopt(int socket, int level, int name, void *value, socklen_t *size) {
    if (level == SOL_SOCKET && name == SO_MEMINFO) return FAIL(ENOPROTOOPT);
    return REAL(getsockopt)(socket, level, name, value, size);
}
#endif

#ifdef CLOSE_RANGE /* and any real limit on open files */
int close_range(unsigned first, unsigned last, int flags) { return FAIL(ENOSYS); }
long sysconf(int name) { return name == _SC_OPEN_MAX ? 1 << 30 : REAL(sysconf)(name); }
#endif
