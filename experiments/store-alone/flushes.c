// One small synced write and its mark, in several ways. Run it in a folder on the disk to measure.
#define _GNU_SOURCE
#include <fcntl.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <time.h>
#include <unistd.h>

enum { ALONE, EACH, DIRECT, DIRECT_BESIDE, RANGE, INSIDE, WAYS };
enum { LAPS = 9, WRITES = 100, PAGE = 4096, MARK = 2 * PAGE, LOG_BYTES = 8 << 20 };
static const char *ways[] = {"the log alone", "a sync each", "direct mark",
                             "direct mark, log started", "sync_file_range", "mark in the log"};
static int log_file, mark_file, mark_direct;
static char *bytes;

static double micros(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static double sleeps(void) {
  struct rusage usage;
  getrusage(RUSAGE_THREAD, &usage);
  return usage.ru_nvcsw;
}

static int ascending(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void put(int file, long length, long offset) {
  if (pwrite(file, bytes, length, offset) != length) {
    perror("pwrite");
    exit(1);
  }
}

static int filled(const char *name, int length) {
  int file = open(name, O_RDWR | O_CREAT | O_EXCL, 0600);
  for (int at = 0; at < length; at += PAGE) put(file, PAGE, at);
  fsync(file);
  return file;
}

static void write_once(int way, long offset) {
  put(log_file, PAGE - offset % PAGE + (offset % PAGE > 2000 ? PAGE : 0), offset);
  if (way == EACH || way == RANGE) put(mark_file, MARK, 0);
  if (way == EACH) fdatasync(mark_file);
  if (way == DIRECT_BESIDE || way == RANGE) sync_file_range(log_file, 0, 0, SYNC_FILE_RANGE_WRITE);
  if (way == DIRECT || way == DIRECT_BESIDE) put(mark_direct, MARK, 0);
  if (way == RANGE)
    sync_file_range(mark_file, 0, 0,
                    SYNC_FILE_RANGE_WAIT_BEFORE | SYNC_FILE_RANGE_WRITE | SYNC_FILE_RANGE_WAIT_AFTER);
  if (way == INSIDE) put(log_file, MARK, 0);
  fdatasync(log_file);
}

int main(void) {
  bytes = memset(aligned_alloc(PAGE, MARK), 1, MARK);
  log_file = filled("flushes-log", LOG_BYTES);
  mark_file = filled("flushes-mark", MARK);
  mark_direct = open("flushes-mark", O_RDWR | O_DIRECT);
  unlink("flushes-log");
  unlink("flushes-mark");
  static double laps[WAYS][3][LAPS];
  long offset = 0;
  for (int lap = 0; lap < LAPS; lap++) {
    for (int way = 0; way < WAYS; way++) {
      double cpu = micros(CLOCK_THREAD_CPUTIME_ID), wall = micros(CLOCK_MONOTONIC), slept = sleeps();
      for (int n = 0; n < WRITES; n++, offset = (offset + 1500) % (LOG_BYTES / 2))
        write_once(way, 16 * PAGE + offset);
      laps[way][0][lap] = (micros(CLOCK_THREAD_CPUTIME_ID) - cpu) / WRITES;
      laps[way][1][lap] = (micros(CLOCK_MONOTONIC) - wall) / WRITES;
      laps[way][2][lap] = (sleeps() - slept) / WRITES;
    }
  }
  for (int way = 0; way < WAYS; way++) {
    for (int figure = 0; figure < 3; figure++) qsort(laps[way][figure], LAPS, sizeof(double), ascending);
    printf("%-26s CPU %4.0f us, wait %4.0f us, %.1f sleeps\n", ways[way], laps[way][0][LAPS / 2],
           laps[way][1][LAPS / 2], laps[way][2][LAPS / 2]);
  }
}
