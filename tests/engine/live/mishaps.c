/* Preloaded into one host of a test. While the file that a variable names exists:
 *   CUT        no datagram passes to or from another address
 *   FIREWALL   none does at the port that the file holds
 *   LOSSY      two in five of those are lost
 *   SLOW_WAY   each takes one of the milliseconds that the file lists, in turn
 *   ONE_PORT   those two happen only at the port that the file holds
 *   WITHIN_A_HOST  all of those hit the datagrams to its own address too
 *   NO_ADDRESS no datagram can be sent at all
 *   SLOW_DISK  a sync of a store takes the milliseconds that the file holds, or 300
 *   BAD_DISK   a sync of a log, or of the votes on one, fails
 *   FULL_DISK  a sync of a controller's store fails
 */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <netinet/in.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/socket.h>
#include <time.h>
#include <unistd.h>

#define REAL(f) ((__typeof__(&f))dlsym(RTLD_NEXT, #f))

static int on(const char *name) { return access(getenv(name), F_OK) == 0; }

static int is_at(const char *name, int descriptor) {
    struct sockaddr_in near;
    socklen_t size = sizeof near;
    int port = 0;
    FILE *file = on(name) ? fopen(getenv(name), "r") : NULL;
    if (file == NULL) return 0;
    int is_known = fscanf(file, "%d", &port) == 1;
    fclose(file);
    getsockname(descriptor, (struct sockaddr *)&near, &size);
    return is_known && ntohs(near.sin_port) == port;
}

static int is_far(int descriptor, const struct sockaddr_in *far) {
    struct sockaddr_in near;
    socklen_t size = sizeof near;
    if (on("ONE_PORT") && !is_at("ONE_PORT", descriptor)) return 0;
    getsockname(descriptor, (struct sockaddr *)&near, &size);
    return on("WITHIN_A_HOST") || near.sin_addr.s_addr != far->sin_addr.s_addr;
}

static int lost(int descriptor, const struct sockaddr_in *far) {
    return is_far(descriptor, far) &&
           (on("CUT") || is_at("FIREWALL", descriptor) || (on("LOSSY") && rand() % 5 < 2));
}

#define MOST_HELD 256
static struct {
    double due; /* 0: the place is free */
    int descriptor;
    struct sockaddr_in far;
    size_t size;
    char bytes[2048];
} held[MOST_HELD];

static double now_ms(void) {
    struct timespec now;
    clock_gettime(CLOCK_MONOTONIC, &now);
    return now.tv_sec * 1e3 + now.tv_nsec / 1e6;
}

/* The sender keeps a datagram, until it next uses a socket once the time is up. */
static int hold(int descriptor, const struct msghdr *message) {
    static unsigned count;
    double delays[8];
    int known = 0;
    if (!on("SLOW_WAY") || !is_far(descriptor, message->msg_name)) return 0;
    FILE *file = fopen(getenv("SLOW_WAY"), "r");
    while (known < 8 && fscanf(file, "%lf", delays + known) == 1) known++;
    fclose(file);
    __typeof__(held[0]) *one = held + count % MOST_HELD;
    one->due = now_ms() + delays[count++ % known];
    one->descriptor = descriptor;
    one->far = *(struct sockaddr_in *)message->msg_name;
    one->size = message->msg_iov->iov_len;
    memcpy(one->bytes, message->msg_iov->iov_base, one->size);
    return 1;
}

static void release(void) {
    double now = now_ms();
    for (__typeof__(held[0]) *one = held; one < held + MOST_HELD; one++) {
        if (!one->due || one->due > now) continue;
        sendto(one->descriptor, one->bytes, one->size, 0, (void *)&one->far, sizeof one->far);
        one->due = 0;
    }
}

int sendmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags) {
    if (on("NO_ADDRESS")) {
        errno = ENETUNREACH;
        return -1;
    }
    release();
    if (lost(descriptor, messages->msg_hdr.msg_name)) return 1;
    if (hold(descriptor, &messages->msg_hdr)) return 1;
    return REAL(sendmmsg)(descriptor, messages, 1, flags);
}

int recvmmsg(int descriptor, struct mmsghdr *messages, unsigned count, int flags,
             struct timespec *timeout) {
    unsigned kept = 0;
    release();
    while (kept < count) {
        struct sockaddr_in far;
        messages[kept].msg_hdr.msg_name = &far;
        messages[kept].msg_hdr.msg_namelen = sizeof far;
        if (REAL(recvmmsg)(descriptor, messages + kept, 1, flags, timeout) < 1) break;
        kept += !lost(descriptor, &far);
    }
    return kept;
}

static int sync_ms(void) {
    int ms = 300;
    FILE *file = fopen(getenv("SLOW_DISK"), "r");
    if (file == NULL) return ms;
    if (fscanf(file, "%d", &ms) < 1) ms = 300;
    fclose(file);
    return ms;
}

int fdatasync(int descriptor) {
    char link[64], path[4096] = {0};
    sprintf(link, "/proc/self/fd/%d", descriptor);
    if (readlink(link, path, sizeof path - 1) < 0) return -1;
    if (on("SLOW_DISK") && strstr(path, "/store")) usleep(1000 * sync_ms());
    if (on("BAD_DISK") && strstr(path, "/records/")) {
        errno = EIO;
        return -1;
    }
    if (on("FULL_DISK") && strstr(path, "/state/")) {
        errno = ENOSPC;
        return -1;
    }
    return REAL(fdatasync)(descriptor);
}
