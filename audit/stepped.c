// Preloaded into a host: sets its wall clock wrong by the milliseconds in the file $CLOCK_ERROR,
// which another program may change at any time.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static int (*real)(clockid_t, struct timespec *);
static volatile int64_t *error_ms;

__attribute__((constructor)) static void begin(void) {
  real = dlsym(RTLD_NEXT, "clock_gettime");
  error_ms = mmap(NULL, 8, PROT_READ, MAP_SHARED, open(getenv("CLOCK_ERROR"), O_RDONLY), 0);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  if (!real) begin();
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) {
    int64_t nanos = time->tv_sec * 1000000000 + time->tv_nsec + *error_ms * 1000000;
    *time = (struct timespec){nanos / 1000000000, nanos % 1000000000};
  }
  return result;
}
