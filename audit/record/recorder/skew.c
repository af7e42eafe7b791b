// Preloaded into a host: sets its wall clock wrong by $SKEW seconds.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdlib.h>
#include <time.h>

int clock_gettime(clockid_t clock, struct timespec *time) {
  static int (*real)(clockid_t, struct timespec *), by;
  if (!real) {
    by = atoi(getenv("SKEW"));
    real = dlsym(RTLD_NEXT, "clock_gettime");
  }
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += by;
  return result;
}
