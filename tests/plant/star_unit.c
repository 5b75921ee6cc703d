/* An FMI 2 unit whose whole state is global. Each of its three converters feeds only its own bus.
 * It writes its calls to the file that TRACE names, and may enter the folder that ENTER names.
 * It writes each new load to any file that LOADS names. It aborts where it is to fail with 6. */
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { SETPOINT = 0, LOAD = 3, VOLTAGE = 6, CURRENT = 9, LINE = 12, WATTS = 15, REALS = 17 };
enum { FAILS_WITH, STATE_BYTES, ENDS_WITH, INTEGERS = 4 };
static double reals[REALS] = {[LOAD] = 4000, 4000, 4000, [WATTS] = 1};
static int integers[INTEGERS], logging;
static void (*logger)(void *, const char *, int, const char *, const char *, ...);

static int trace(const char *call) {
    FILE *file = fopen(getenv("TRACE"), "a");
    fprintf(file, "%d %s\n", getpid(), call);
    return fclose(file);
}

void *fmi2Instantiate(char *name, int kind, char *guid, char *folder, void **callbacks, int visible,
                      int logs) {
    logger = callbacks[0], logging = logs;
    trace("instantiate");
    return getenv("ENTER") && chdir(getenv("ENTER")) ? NULL : reals;
}

int fmi2DoStep(void *unit, double now, double length, int forget) {
    static double load;
    if (getenv("LOADS") && load != reals[LOAD]) {
        FILE *file = fopen(getenv("LOADS"), "a");
        fprintf(file, "load %.0f in %.0f\n", load = reals[LOAD], now / length);
        fclose(file);
    }
    if (integers[FAILS_WITH] == 6)
        logger(NULL, "star", 3, "own", "valve %d is stuck", 7), abort();
    for (int bus = 0; bus < 3; bus++) {
        reals[CURRENT + bus] = reals[LOAD + bus] * reals[WATTS] / 400;
        reals[VOLTAGE + bus] = reals[SETPOINT + bus] - 0.4 * reals[CURRENT + bus];
    }
    if (integers[FAILS_WITH] && logging)
        logger(NULL, "star", integers[FAILS_WITH], "own", "valve %d is stuck", 7);
    return integers[FAILS_WITH];
}

int fmi2Terminate(void *unit) { return usleep(200000), trace("terminate"), integers[ENDS_WITH]; }
void fmi2FreeInstance(void *unit) { trace("free"); }

#define COPIES(name, type, statement) \
    int fmi2##name(void *unit, unsigned *at, size_t n, type *values) { while (n--) statement; return 0; }
COPIES(SetReal, double, reals[at[n]] = values[n])
COPIES(GetReal, double, values[n] = reals[at[n]])
COPIES(SetInteger, int, integers[at[n]] = values[n])

int fmi2SerializedFMUstateSize(void *unit, void *state, size_t *size) {
    *size = 1 + integers[STATE_BYTES];
    return 0;
}

#define IDLE(name) int fmi2##name() { return 0; }
IDLE(GetTypesPlatform) IDLE(GetVersion) IDLE(SetDebugLogging) IDLE(SetupExperiment) IDLE(Reset)
IDLE(EnterInitializationMode) IDLE(ExitInitializationMode) IDLE(GetInteger) IDLE(GetBoolean)
IDLE(SetBoolean) IDLE(GetString) IDLE(SetString) IDLE(GetFMUstate) IDLE(SetFMUstate)
IDLE(FreeFMUstate) IDLE(SerializeFMUstate) IDLE(DeSerializeFMUstate) IDLE(GetDirectionalDerivative)
IDLE(SetRealInputDerivatives) IDLE(GetRealOutputDerivatives) IDLE(CancelStep) IDLE(GetStatus)
IDLE(GetRealStatus) IDLE(GetIntegerStatus) IDLE(GetBooleanStatus) IDLE(GetStringStatus)
