/* Preloaded into one host of a test. While the file that a variable names exists:
 *   CUT        no datagram passes to or from another address
 *   LOSSY      two in five of those are lost
 *   SLOW_DISK  a sync of a store takes 0.3 s
 *   BAD_DISK   a sync of a log fails
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <unistd.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))

static int on(const char *name) { return access(getenv(name), F_OK) == 0; }

static int lost(int descriptor, const struct sockaddr_in *far) {
    struct sockaddr_in near;
    socklen_t size = sizeof near;
    getsockname(descriptor, (struct sockaddr *)&near, &size);
    if (near.sin_addr.s_addr == far->sin_addr.s_addr) return 0;
    return on("CUT") || (on("LOSSY") && rand() % 5 < 2);
}

int sendmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags) {
    if (lost(descriptor, messages->msg_hdr.msg_name)) return 1;
    return REAL(sendmmsg)(descriptor, messages, 1, flags);
}

int recvmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags,
             struct timespec *timeout) {
    unsigned kept = 0;
    while (kept < count) {
        struct sockaddr_in far;
        messages[kept].msg_hdr.msg_name = &far;
        messages[kept].msg_hdr.msg_namelen = sizeof far;
        if (REAL(recvmmsg)(descriptor, messages + kept, 1, flags, timeout) < 1) break;
        kept += !lost(descriptor, &far);
    }
    return kept;
}

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) return -1;
    if (on("SLOW_DISK") && strstr(path, "/store")) usleep(300000);
    if (on("BAD_DISK") && strstr(path, ".log")) {
        errno = EIO;
        return -1;
    }
    return REAL(fdatasync)(descriptor);
}
