/* The floor: the least that a process for each controller can cost at 10 ms rounds.
 *
 *     cc -O2 floor.c -o floor && ./floor CONTROLLERS ROUNDS
 *
 * Each process wakes, takes its datagrams in one call and sends five in another. An island of 16
 * stays on one core and has a phase of its own, which is the cheapest arrangement that we know.
 * It prints the microseconds of CPU for each controller and round, and the percentage missed.
 */

#define _GNU_SOURCE
#include <arpa/inet.h>
#include <err.h>
#include <sched.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/resource.h>
#include <sys/wait.h>
#include <time.h>
#include <unistd.h>

enum { ISLAND = 16, PEERS = 5, BATCH = 8, DATAGRAM_BYTES = 260, WARM_UP_ROUNDS = 20 };
static const int STEPS[PEERS] = {1, 2, 8, 14, 15};
static const double PERIOD_S = 0.01, LEAST_DELIVERED = 0.98;

typedef struct { double cpu_s, missed, received; } Tally;

static double seconds(clockid_t clock) {
    struct timespec time;
    clock_gettime(clock, &time);
    return time.tv_sec + time.tv_nsec / 1e9;
}

static Tally play(int own, struct sockaddr_in *island, int place, double start, int rounds) {
    static char body[DATAGRAM_BYTES], inbox[BATCH][512];
    struct iovec leaving = {body, sizeof body}, landing[BATCH];
    struct mmsghdr out[PEERS], in[BATCH];
    for (int i = 0; i < PEERS; i++)
        out[i].msg_hdr =
            (struct msghdr){&island[(place + STEPS[i]) % ISLAND], sizeof *island, &leaving, 1};
    for (int i = 0; i < BATCH; i++) {
        landing[i] = (struct iovec){inbox[i], sizeof inbox[i]};
        in[i].msg_hdr = (struct msghdr){.msg_iov = &landing[i], .msg_iovlen = 1};
    }
    Tally tally = {0};
    for (int round = -WARM_UP_ROUNDS; round < rounds; round++) {
        double due = start + round * PERIOD_S;
        struct timespec until = {(time_t)due, (due - (time_t)due) * 1e9};
        clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &until, NULL);
        if (round == 0) tally = (Tally){.cpu_s = -seconds(CLOCK_PROCESS_CPUTIME_ID)};
        for (int count = BATCH; count == BATCH;) {
            count = recvmmsg(own, in, BATCH, MSG_DONTWAIT, NULL);
            tally.received += count > 0 ? count : 0;
        }
        sendmmsg(own, out, PEERS, MSG_DONTWAIT);
        tally.missed += seconds(CLOCK_MONOTONIC) > due + PERIOD_S;
    }
    tally.cpu_s += seconds(CLOCK_PROCESS_CPUTIME_ID);
    usleep(50000); /* an exit would make the others late */
    return tally;
}

static void stay_on(const cpu_set_t *allowed, int nth) {
    int core = 0;
    while (!CPU_ISSET(core, allowed) || nth--) core++;
    cpu_set_t one;
    CPU_ZERO(&one);
    CPU_SET(core, &one);
    sched_setaffinity(0, sizeof one, &one);
}

int main(int count, char **words) {
    int islands = count == 3 ? atoi(words[1]) / ISLAND : 0, size = islands * ISLAND;
    if (islands < 1) errx(2, "usage: floor CONTROLLERS ROUNDS, with %d or more of the first", ISLAND);
    int rounds = atoi(words[2]), sockets[size];
    struct rlimit files;
    getrlimit(RLIMIT_NOFILE, &files);
    files.rlim_cur = files.rlim_max;
    setrlimit(RLIMIT_NOFILE, &files);

    struct sockaddr_in addresses[size];
    for (int i = 0; i < size; i++) {
        socklen_t length = sizeof *addresses;
        addresses[i] = (struct sockaddr_in){AF_INET, 0, {htonl(INADDR_LOOPBACK)}};
        sockets[i] = socket(AF_INET, SOCK_DGRAM, 0);
        if (bind(sockets[i], &addresses[i], length) || getsockname(sockets[i], &addresses[i], &length))
            err(1, "socket %d", i);
    }
    cpu_set_t allowed;
    sched_getaffinity(0, sizeof allowed, &allowed);
    int cores = CPU_COUNT(&allowed), shifts = (islands + cores - 1) / cores;
    Tally all = {0}, *tallies =
        mmap(NULL, size * sizeof all, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
    double start = seconds(CLOCK_MONOTONIC) + 0.4 + size * 0.0007;
    for (int i = 0; i < size; i++) {
        if (fork()) continue;
        int island = i / ISLAND;
        stay_on(&allowed, island % cores);
        double phase = PERIOD_S * (island / cores) / shifts;
        tallies[i] = play(sockets[i], &addresses[island * ISLAND], i % ISLAND, start + phase, rounds);
        _exit(0);
    }
    while (wait(NULL) > 0) {}
    for (Tally *one = tallies; one < tallies + size; one++)
        all.cpu_s += one->cpu_s, all.missed += one->missed, all.received += one->received;
    double total = (double)size * rounds, delivered = all.received / total / PEERS;
    if (delivered < LEAST_DELIVERED) errx(1, "void: %.1f%% of datagrams arrived", 100 * delivered);
    printf("%.2f %.4f\n", 1e6 * all.cpu_s / total, 100 * all.missed / total);
}
