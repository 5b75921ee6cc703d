/* A controller that does its own screening: estimates, setpoint and a mark on each neighbor.
 *
 *     cc -O2 screening.c -o screening
 *     gridsieve run screening.toml --out runs/screening
 *
 * With -DNO_DEFENCE it trusts everybody, and breaks the promise `caught`.
 */
#include <math.h>
#include <stdio.h>
#include <stdlib.h>

enum { PROTOCOL = 2, MOST_NODES = 256, MOST_NEIGHBORS = 32, STRIKES = 5, DOUBT_ROUNDS = 40 };
enum mark { TRUSTED, SUSPECT, FAULTY, HIJACKED };
static const double MOST_DROOP_MISS = 0.006;

static double next(void)
{
    double number;
    if (scanf("%lf", &number) != 1)
        exit(0);
    return number;
}

/* Converters share the load, so an honest estimate is near the share that its sender measures.
 * A message that is far off is not used, and five in a row isolate the sender. A sender whose
 * readings are off its droop line has a broken sensor instead. That fault lingers while its
 * estimate comes back, or while it reads no current or an overload. The mark stays a while longer,
 * as a noisy sensor is often right by chance. */
static enum mark screen(int index, long sent, double gap, double share, double droop_miss,
                        int *usable)
{
    *usable = 1;
#ifndef NO_DEFENCE
    static int lies[MOST_NODES], faults[MOST_NODES], misses[MOST_NODES];
    static long newest[MOST_NODES], doubted_until[MOST_NODES];
    static double gaps[MOST_NODES];
    int broken = fabs(droop_miss) > MOST_DROOP_MISS, far = fabs(gap) >= 0.25;
    *usable = !far && !broken && sent >= doubted_until[index];
    if (sent > newest[index]) {
        int lingers = fabs(gap) < gaps[index] || fabs(share) > 1.0 || fabs(share) < 0.02;
        broken |= far && lingers && faults[index] >= STRIKES;
        faults[index] = broken ? faults[index] + 1 : 0;
        lies[index] = far && faults[index] < STRIKES ? lies[index] + 1 : 0;
        gaps[index] = fabs(gap);
        misses[index] = broken + (sent < doubted_until[index] ? misses[index] : 0);
        if (broken)
            doubted_until[index] = sent + DOUBT_ROUNDS;
    }
    newest[index] = sent;
    if (faults[index] >= STRIKES)
        return FAULTY;
    if (lies[index] >= STRIKES) {
        lies[index] = 0; /* it is listed again only once it has been reinstated */
        return HIJACKED;
    }
    if (misses[index] >= STRIKES)
        return FAULTY;
#endif
    return TRUSTED;
}

int main(void)
{
    double site[10];
    for (int i = 0; i < 10; i++)
        site[i] = next();
    if (site[0] != PROTOCOL) {
        fprintf(stderr, "screening: give its [[program]] screens = true\n");
        return 1;
    }
    const double droop = site[5];
    setvbuf(stdout, NULL, _IOLBF, 0);
    printf("ready\n");

    for (double est_voltage = NAN, est_share = NAN;;) {
        long round = next();
        next(); /* steering */
        double setpoint = next(), voltage = next(), share = next();
        next(), next(); /* at_floor, at_ceiling */
        for (int lines = next(); lines > 0; lines--)
            next();
        if (isnan(est_voltage))
            est_voltage = voltage, est_share = share;

        enum mark marks[MOST_NEIGHBORS];
        int heard = next(), used = 1;
        for (int i = 0; i < heard; i++) {
            int index = next(), age = next(), usable;
            double their_est_voltage = next(), their_est_share = next();
            double their_voltage = next(), their_share = next(), their_setpoint = next();
            marks[i] = screen(index, round - age, their_est_share - their_share, their_share,
                              their_voltage + droop * their_share - their_setpoint, &usable);
            if (usable)
                est_voltage += their_est_voltage, est_share += their_est_share, used++;
        }
        est_voltage /= used, est_share /= used;
        /* A broken sensor would spoil the estimates, and steer it to its limit, where the droop
         * line shows no fault. */
        if (fabs(voltage + droop * share - setpoint) <= MOST_DROOP_MISS) {
            est_voltage = 0.98 * est_voltage + 0.02 * voltage;
            est_share = 0.8 * est_share + 0.2 * share;
            setpoint += 0.02 * (1.0 - est_voltage) + 0.5 * droop * (est_share - share);
        }

        printf("%ld %.17g %.17g %.17g", round, setpoint, est_voltage, est_share);
        for (int i = 0; i < heard; i++)
            printf(" %d", marks[i]);
        printf("\n");
    }
}
