// A round of the log, with the way there and back: by a disk thread, or by io_uring.
// Rounds are 1 ms apart, as at a light load. The CPU is the whole process's, with the ring's workers.
#define _GNU_SOURCE
#include <fcntl.h>
#include <linux/io_uring.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { NOTHING, THREAD, RING, RING_DIRECT_MARK, RING_ALL_DIRECT, WAYS };
enum { LAPS = 9, ROUNDS = 150, PAGE = 4096, MARK = 2 * PAGE, LOG_BYTES = 8 << 20 };
static const char *ways[] = {"the pause alone", "a disk thread", "ring, buffered",
                             "ring, direct mark", "ring, all direct"};
static int log_file, mark_file, log_direct, mark_direct, ring;
static char *bytes, *rings;
static long offset;
static sem_t asked, answered;
static struct io_uring_params params;
static struct io_uring_sqe *entries;

static double micros(clockid_t clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static int ascending(const void *a, const void *b) {
  return (*(double *)a > *(double *)b) - (*(double *)a < *(double *)b);
}

static void need(int holds, const char *what) {
  if (!holds) {
    fprintf(stderr, "%s failed\n", what);
    exit(1);
  }
}

static void put(int file, long length, long at) { need(pwrite(file, bytes, length, at) == length, "pwrite"); }

static int filled(const char *name, int length, int flags) {
  int file = open(name, O_RDWR | O_CREAT | O_EXCL, 0600);
  for (int at = 0; at < length; at += PAGE) put(file, PAGE, at);
  fsync(file);
  if (flags) {
    posix_fadvise(file, 0, 0, POSIX_FADV_DONTNEED);
    file = open(name, O_RDWR | flags);
  }
  unlink(name);
  return file;
}

static void *disk_thread(void *unused) {
  for (;;) {
    sem_wait(&asked);
    put(mark_file, MARK, 0);
    put(log_file, PAGE, offset);
    sync_file_range(log_file, 0, 0, SYNC_FILE_RANGE_WRITE);
    sync_file_range(mark_file, 0, 0, 7);
    fdatasync(log_file);
    sem_post(&answered);
  }
  return unused;
}

static unsigned *field(unsigned at) { return (unsigned *)(rings + at); }

static void add(int op, int file, long at, int length, int op_flags, int linked) {
  unsigned tail = *field(params.sq_off.tail), index = tail % params.sq_entries;
  entries[index] = (struct io_uring_sqe){.opcode = op, .fd = file, .off = at, .len = length,
                                         .addr = length ? (long)bytes : 0, .rw_flags = op_flags,
                                         .flags = linked ? IOSQE_IO_LINK : 0};
  field(params.sq_off.array)[index] = index;
  __atomic_store_n(field(params.sq_off.tail), tail + 1, __ATOMIC_RELEASE);
}

static void finish(int count) {
  need(syscall(SYS_io_uring_enter, ring, count, count, IORING_ENTER_GETEVENTS, 0, 0) == count, "enter");
  struct io_uring_cqe *done = (struct io_uring_cqe *)(rings + params.cq_off.cqes);
  for (unsigned *head = field(params.cq_off.head); count-- > 0; ++*head)
    need(done[*head % params.cq_entries].res >= 0, "an operation");
}

static void one_round(int way) {
  if (way == THREAD) {
    sem_post(&asked);
    sem_wait(&answered);
  } else if (way == RING) {
    put(mark_file, MARK, 0);
    put(log_file, PAGE, offset);
    add(IORING_OP_SYNC_FILE_RANGE, log_file, 0, 0, SYNC_FILE_RANGE_WRITE, 1);
    add(IORING_OP_SYNC_FILE_RANGE, mark_file, 0, 0, 7, 1);
    add(IORING_OP_FSYNC, log_file, 0, 0, IORING_FSYNC_DATASYNC, 0);
    finish(3);
  } else if (way == RING_DIRECT_MARK) {
    put(log_file, PAGE, offset);
    add(IORING_OP_WRITE, mark_direct, 0, MARK, 0, 1);
    add(IORING_OP_FSYNC, log_file, 0, 0, IORING_FSYNC_DATASYNC, 0);
    finish(2);
  } else if (way == RING_ALL_DIRECT) {
    add(IORING_OP_WRITE, mark_direct, 0, MARK, 0, 1);
    add(IORING_OP_WRITE, log_direct, offset, PAGE, 0, 1);
    add(IORING_OP_FSYNC, log_direct, 0, 0, IORING_FSYNC_DATASYNC, 0);
    finish(3);
  }
}

int main(void) {
  bytes = memset(aligned_alloc(PAGE, MARK), 1, MARK);
  log_file = filled("handoff-0", LOG_BYTES, 0);
  mark_file = filled("handoff-1", MARK, 0);
  log_direct = filled("handoff-2", LOG_BYTES, O_DIRECT);
  mark_direct = filled("handoff-3", MARK, O_DIRECT);
  need((ring = syscall(SYS_io_uring_setup, 8, &params)) >= 0, "io_uring_setup");
  rings = mmap(0, PAGE, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQ_RING);
  entries = mmap(0, 8 * sizeof *entries, PROT_READ | PROT_WRITE, MAP_SHARED, ring, IORING_OFF_SQES);
  sem_init(&asked, 0, 0);
  sem_init(&answered, 0, 0);
  pthread_t thread;
  pthread_create(&thread, 0, disk_thread, 0);
  static double laps[WAYS][2][LAPS];
  for (int lap = 0; lap < LAPS; lap++) {
    for (int way = 0; way < WAYS; way++) {
      double cpu = micros(CLOCK_PROCESS_CPUTIME_ID);
      for (int n = 0; n < ROUNDS; n++, offset = (offset + PAGE) % LOG_BYTES) {
        double began = micros(CLOCK_MONOTONIC);
        one_round(way);
        laps[way][1][lap] += (micros(CLOCK_MONOTONIC) - began) / ROUNDS;
        usleep(1000);
      }
      laps[way][0][lap] = (micros(CLOCK_PROCESS_CPUTIME_ID) - cpu) / ROUNDS;
    }
  }
  for (int way = 0; way < WAYS; way++) {
    for (int figure = 0; figure < 2; figure++) qsort(laps[way][figure], LAPS, sizeof(double), ascending);
    printf("%-20s CPU %4.0f us, wait %4.0f us\n", ways[way], laps[way][0][LAPS / 2], laps[way][1][LAPS / 2]);
  }
}
