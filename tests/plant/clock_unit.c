// An FMI 3 unit that shows its own time as its first voltage, and its spare input as its second.
// As the standard allows, it refuses to be read between a write and a step.
#include <stdbool.h>
#include <string.h>

#include "fmi3Functions.h"

enum { INPUTS, VOLTAGES, ZEROS, INTERNAL_STEP, LONGEST_STEP, WARNS };
static double inputs[4] = {0, 0, 0, 7}, parameters[3] = {0, 1, 0}, now;
static bool is_stepping, is_written;

fmi3Instance fmi3InstantiateCoSimulation(
    fmi3String name, fmi3String token, fmi3String path, fmi3Boolean visible, fmi3Boolean logs,
    fmi3Boolean events, fmi3Boolean early, const fmi3ValueReference needed[], size_t count,
    fmi3InstanceEnvironment outside, fmi3LogMessageCallback log,
    fmi3IntermediateUpdateCallback update) {
  return &now;
}

fmi3Status fmi3EnterInitializationMode(fmi3Instance unit, fmi3Boolean has_tolerance,
                                       double tolerance, double start, fmi3Boolean stops,
                                       double stop) {
  return fmi3OK;
}

fmi3Status fmi3ExitInitializationMode(fmi3Instance unit) {
  is_stepping = true;
  return fmi3OK;
}

fmi3Status fmi3Terminate(fmi3Instance unit) { return fmi3OK; }
void fmi3FreeInstance(fmi3Instance unit) {}

fmi3Status fmi3SetFloat32(fmi3Instance unit, const fmi3ValueReference names[], size_t count,
                          const float values[], size_t size) {
  is_written = is_stepping;
  return fmi3OK;
}

fmi3Status fmi3SetFloat64(fmi3Instance unit, const fmi3ValueReference names[], size_t count,
                          const double values[], size_t size) {
  is_written = is_stepping;
  if (names[0] == INPUTS) memcpy(inputs, values, sizeof inputs);
  else parameters[names[0] - INTERNAL_STEP] = values[0];
  return fmi3OK;
}

fmi3Status fmi3GetFloat64(fmi3Instance unit, const fmi3ValueReference names[], size_t count,
                          double values[], size_t size) {
  memset(values, 0, size * sizeof *values);
  if (names[0] == INPUTS) memcpy(values, inputs, sizeof inputs);
  if (names[0] == VOLTAGES) values[0] = now, values[1] = inputs[3];
  return is_written ? fmi3Error : fmi3OK;
}

fmi3Status fmi3DoStep(fmi3Instance unit, double from, double step, fmi3Boolean is_final,
                      fmi3Boolean *has_event, fmi3Boolean *ends, fmi3Boolean *is_early,
                      double *reached) {
  double internal = parameters[0], longest = parameters[1], warns = parameters[2];
  is_written = *has_event = *ends = false;
  *is_early = step > longest;
  now = from + (*is_early ? longest : step);
  if (internal) now = internal * (long)(now / internal + 1e-9);
  *reached = warns ? from : now;
  return warns ? fmi3Warning : fmi3OK;
}
