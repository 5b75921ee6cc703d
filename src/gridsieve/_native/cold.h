/* Read before the C that mypyc generates. Most of that handles exceptions, and each such path adds
 * to a traceback. Told that this is rare, the compiler moves them out from among the rest. */
#include "CPy.h"

__typeof__(CPy_AddTraceback) CPy_AddTraceback __attribute__((cold));
