/* Once the file SET_AHEAD exists, this process's wall clock is an hour ahead, and /proc/uptime with it. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <linux/fcntl.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

static long step(void) { return access(getenv("SET_AHEAD"), F_OK) == 0 ? 3600 : 0; }

int clock_gettime(clockid_t clock, struct timespec *now) {
  int status = syscall(SYS_clock_gettime, clock, now);
  if (clock == CLOCK_REALTIME) now->tv_sec += step();
  return status;
}

int open64(const char *path, int flags, int mode) {
  if (strcmp(path, "/proc/uptime") != 0) return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
  struct timespec now;
  clock_gettime(CLOCK_BOOTTIME, &now);
  int file = memfd_create("uptime", 0);
  dprintf(file, "%ld.%02ld 0.00\n", now.tv_sec + step(), now.tv_nsec / 10000000);
  lseek(file, 0, SEEK_SET);
  return file;
}
