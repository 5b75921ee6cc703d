/* A setpoint law with a bug that only a live run shows. docs/replay.md hunts it down.
 *
 *     cc -g wraps.c -o wraps
 *     cc -g -DMENDED wraps.c -o mended
 */
#define main controller_main
#include "controller.c"
#undef main

/* Whether a neighbor has missed so many rounds that the converter should back off. */
static bool has_lost_a_neighbor(const struct round *now)
{
    for (int i = 0; i < now->neighbor_count; i++) {
#ifdef MENDED
        int missed = now->neighbors[i].age_rounds - 1;
#else
        unsigned missed = now->neighbors[i].age_rounds - 1; /* wraps for a message of this round */
#endif
        if (missed > 20)
            return true;
    }
    return false;
}

int main(void)
{
    struct site site;
    struct round now;
    setvbuf(stdout, NULL, _IOLBF, 0);
    if (!read_site(&site))
        return 1;
    printf("ready\n");
    while (read_round(&now)) {
        double setpoint = has_lost_a_neighbor(&now) ? 1.0 : next_setpoint(&site, &now);
        printf("%ld %.17g\n", now.number, now.steering ? setpoint : now.setpoint);
    }
    return 0;
}
