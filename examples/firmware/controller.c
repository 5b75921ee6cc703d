/* One converter's setpoint law, as a program that gridsieve runs in lockstep.
 *
 *     cc -O2 controller.c -o controller
 *     gridsieve run gate.toml --out runs/gate
 *
 * docs/firmware.md has the protocol. Voltages, shares and setpoints are per unit.
 */
#include <stdbool.h>
#include <stdio.h>

enum { PROTOCOL = 1, MOST_PEERS = 32 };

struct site {
    int protocol, index;
    double round_ms, volts, amperes, droop, impedance, low_voltage, high_voltage, share_limit;
};

struct neighbor {
    int index, age_rounds;
    double est_voltage, est_share;
};

struct round {
    long number;
    int steering, at_floor, at_ceiling, line_count, neighbor_count;
    double setpoint, voltage, share, est_voltage, est_share, share_error, lift;
    double lines[MOST_PEERS];
    struct neighbor neighbors[MOST_PEERS];
};

static double clip(double value, double low, double high)
{
    return value < low ? low : value > high ? high : value;
}

/* An integrator toward equal shares and a nominal mean voltage, kept inside the limits. */
static double next_setpoint(const struct site *site, const struct round *now)
{
    const double margin = 0.02, ease = 0.85;
    double move = 0.5 * site->droop * now->share_error;
    move += 0.7 * site->droop * now->lift * (1.0 - now->est_voltage);

    move = clip(move, ease * (site->low_voltage + margin / 4 - now->voltage),
                ease * (site->high_voltage - margin / 4 - now->voltage));
    double most_share = site->share_limit - margin, gain = ease * site->impedance;
    move = clip(move, -gain * (most_share + now->share), gain * (most_share - now->share));
    return now->setpoint + move;
}

static bool read_site(struct site *s)
{
    return scanf("%d %d %lf %lf %lf %lf %lf %lf %lf %lf", &s->protocol, &s->index, &s->round_ms,
                 &s->volts, &s->amperes, &s->droop, &s->impedance, &s->low_voltage,
                 &s->high_voltage, &s->share_limit) == 10;
}

static bool read_count(int *count)
{
    return scanf("%d", count) == 1 && *count >= 0 && *count <= MOST_PEERS;
}

static bool read_round(struct round *r)
{
    if (scanf("%ld %d %lf %lf %lf %d %d %lf %lf %lf %lf", &r->number, &r->steering, &r->setpoint,
              &r->voltage, &r->share, &r->at_floor, &r->at_ceiling, &r->est_voltage,
              &r->est_share, &r->share_error, &r->lift) != 11 || !read_count(&r->line_count))
        return false;
    for (int i = 0; i < r->line_count; i++)
        if (scanf("%lf", &r->lines[i]) != 1)
            return false;
    if (!read_count(&r->neighbor_count))
        return false;
    for (struct neighbor *n = r->neighbors; n < r->neighbors + r->neighbor_count; n++)
        if (scanf("%d %d %lf %lf", &n->index, &n->age_rounds, &n->est_voltage, &n->est_share) != 4)
            return false;
    return true;
}

int main(void)
{
    struct site site;
    struct round now;
    setvbuf(stdout, NULL, _IOLBF, 0); /* or the answers would wait in a buffer */
    if (!read_site(&site) || site.protocol != PROTOCOL) {
        fprintf(stderr, "controller: expected protocol %d\n", PROTOCOL);
        return 1;
    }
    printf("ready\n");
    while (read_round(&now))
        printf("%ld %.17g\n", now.number, now.steering ? next_setpoint(&site, &now) : now.setpoint);
    return 0;
}
