// Ways to make a log's write and its mark durable, in turn, in files of the working directory.
#define _GNU_SOURCE
#include <assert.h>
#include <fcntl.h>
#include <linux/aio_abi.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/resource.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

enum { OWN_SYNC, OTHER_SYNC, RANGES, MARK_DIRECT, BOTH_DIRECT, WAYS };
enum { ROUNDS = 1200, BATCH = 8192, MARK = 12288, CHUNK = 1 << 18, START = 2, AWAIT = 7 };
static const char *NAMES[] = {"own sync", "other sync", "ranges", "mark direct", "both direct"};
static char *bytes;
static int logged, mark, direct_log, direct_mark, unchanging;
static aio_context_t context;

static double micros(int clock) {
  struct timespec now;
  clock_gettime(clock, &now);
  return now.tv_sec * 1e6 + now.tv_nsec / 1e3;
}

static long sleeps(void) {
  struct rusage used;
  getrusage(RUSAGE_THREAD, &used);
  return used.ru_nvcsw;
}

static void put(int file, int length, long offset) {
  assert(pwrite(file, bytes, length, offset) == length);
}

static int make(const char *name, int flags, int writes, int length) {
  int file = open(name, O_RDWR | O_CREAT | flags, 0600);
  for (long i = 0; i < writes; i++) put(file, length, i * length);
  fsync(file);
  return file;
}

static void one_round(int way, long offset) {
  if (way == BOTH_DIRECT) {
    struct iocb first = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = direct_log,
                         .aio_buf = (long)bytes, .aio_nbytes = BATCH, .aio_offset = offset};
    struct iocb second = {.aio_lio_opcode = IOCB_CMD_PWRITE, .aio_fildes = direct_mark,
                          .aio_buf = (long)bytes, .aio_nbytes = MARK};
    struct iocb *both[] = {&first, &second};
    struct io_event events[2];
    syscall(SYS_io_submit, context, 2, both);
    syscall(SYS_io_getevents, context, 2, 2, events, NULL);
  } else {
    long from = way == RANGES ? offset : 0, length = way == RANGES ? BATCH : 0;
    if (way != MARK_DIRECT) put(mark, MARK, 0);
    put(logged, BATCH, offset);
    sync_file_range(logged, from, length, START);
    if (way == MARK_DIRECT) put(direct_mark, MARK, 0);
    else sync_file_range(mark, 0, way == RANGES ? MARK : 0, AWAIT);
    if (way != OWN_SYNC) sync_file_range(logged, from, length, AWAIT);
  }
  fdatasync(way == OWN_SYNC ? logged : unchanging);
}

int main(void) {
  bytes = memset(aligned_alloc(4096, CHUNK), 1, CHUNK);
  logged = make("log", 0, 32, CHUNK);
  mark = make("mark", 0, 1, 2 * MARK);
  direct_log = make("direct-log", O_DIRECT, 32, CHUNK);
  direct_mark = make("direct-mark", O_DIRECT, 1, 2 * MARK);
  unchanging = make("unchanging", 0, 0, 0);
  syscall(SYS_io_setup, 8, &context);
  double cpu[WAYS] = {0}, wait[WAYS] = {0}, slept[WAYS] = {0};
  for (int i = 0; i < ROUNDS * WAYS; i++) {
    int way = i % WAYS;
    usleep(700);
    slept[way] -= sleeps();
    cpu[way] -= micros(CLOCK_THREAD_CPUTIME_ID);
    wait[way] -= micros(CLOCK_MONOTONIC);
    one_round(way, i / WAYS * 4096L);
    cpu[way] += micros(CLOCK_THREAD_CPUTIME_ID);
    wait[way] += micros(CLOCK_MONOTONIC);
    slept[way] += sleeps();
  }
  for (int way = 0; way < WAYS; way++) {
    printf("%s: CPU %.0f us, wait %.0f us, %.2f sleeps\n", NAMES[way], cpu[way] / ROUNDS,
           wait[way] / ROUNDS, slept[way] / ROUNDS);
  }
}
