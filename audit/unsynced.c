// Preloaded into a host, this keeps a journal of what a power cut could take back from its data
// folder. blackbox/power.py reads it. The journal of DIR/data is DIR/unsynced/journal, and only a
// host that has such a file is watched. If DIR/unsynced/slow exists, each sync is slow. Once
// DIR/unsynced/stalled does, none ends.
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <limits.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/uio.h>
#include <unistd.h>

#define REAL(name) ((typeof(&name))dlsym(RTLD_NEXT, #name))
#define SLOWEST_SYNC_MICROS 60000

enum kind {
  BYTES,  // A file of `size` is about to change at `offset`. The body has the old bytes.
  NAME,   // A name is about to change. The body has its path, and `offset` its inode.
  SYNC,   // A sync has ended, which began when the journal had reached `offset`.
};

// Held from a change's entry to its end, so that a sync covers the entries before its beginning.
static pthread_mutex_t changing = PTHREAD_MUTEX_INITIALIZER;
static int folder = -1;
static int journal = -1;

static void note(enum kind kind, ino_t inode, off_t offset, off_t size, const void *body,
                 size_t length) {
  int64_t head[] = {kind, inode, offset, size, length};
  struct iovec parts[] = {{head, sizeof head}, {(void *)body, length}};
  if (writev(journal, parts, 2) != (ssize_t)(sizeof head + length)) abort();
}

// Takes the lock, if the path is watched.
static bool begin(const char *path) {
  const char *data = NULL;
  for (const char *at = path; (at = strstr(at, "/data")); at++) {
    if (at[5] == '/' || !at[5]) data = at;
  }
  if (!data) return false;
  pthread_mutex_lock(&changing);
  if (folder < 0) {
    char beside[PATH_MAX];
    snprintf(beside, sizeof beside, "%.*s/unsynced", (int)(data - path), path);
    folder = openat(AT_FDCWD, beside, O_DIRECTORY | O_CLOEXEC);
    journal = openat(folder, "journal", O_WRONLY | O_APPEND | O_CLOEXEC);
  }
  if (journal < 0) pthread_mutex_unlock(&changing);
  return journal >= 0;
}

static long end(bool begun, long result) {
  if (begun) pthread_mutex_unlock(&changing);
  return result;
}

struct file {
  char link[32];
  struct stat status;
};

static bool begin_on(int fd, struct file *file) {
  char path[PATH_MAX] = "";
  snprintf(file->link, sizeof file->link, "/proc/self/fd/%d", fd);
  if (readlink(file->link, path, sizeof path - 1) < 0 || !begin(path)) return false;
  if (fstat(fd, &file->status)) abort();
  return true;
}

// What lies past the file's end is noted as zeros.
static void note_bytes(const char *path, const struct stat *status, off_t offset, off_t length) {
  char *old = calloc(1, length + 1);
  int reader = openat(AT_FDCWD, path, O_RDONLY | O_CLOEXEC);
  if (pread(reader, old, length, offset) < 0) abort();
  note(BYTES, status->st_ino, offset, status->st_size, old, length);
  close(reader);
  free(old);
}

// A link keeps the name's file, so its inode is not used again either.
static void note_name(const char *path) {
  char parent[PATH_MAX], kept[32];
  struct stat directory, file = {0};
  snprintf(parent, sizeof parent, "%.*s", (int)(strrchr(path, '/') - path), path);
  if (stat(parent, &directory)) return;
  if (!stat(path, &file)) {
    snprintf(kept, sizeof kept, "%ju", (uintmax_t)file.st_ino);
    if (faccessat(folder, kept, F_OK, 0) && linkat(AT_FDCWD, path, folder, kept, 0)) abort();
  }
  note(NAME, directory.st_ino, file.st_ino, 0, path, strlen(path));
}

ssize_t write(int fd, const void *data, size_t length) {
  struct file file;
  bool begun = begin_on(fd, &file);
  if (begun) note_bytes(file.link, &file.status, lseek(fd, 0, SEEK_CUR), length);
  return end(begun, REAL(write)(fd, data, length));
}

ssize_t pwrite64(int fd, const void *data, size_t length, off64_t offset) {
  struct file file;
  bool begun = begin_on(fd, &file);
  if (begun) note_bytes(file.link, &file.status, offset, length);
  return end(begun, REAL(pwrite64)(fd, data, length, offset));
}

int ftruncate64(int fd, off64_t size) {
  struct file file;
  bool begun = begin_on(fd, &file);
  if (begun) {
    off_t dropped = file.status.st_size - size;
    note_bytes(file.link, &file.status, size, dropped > 0 ? dropped : 0);
  }
  return end(begun, REAL(ftruncate64)(fd, size));
}

int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  mode_t mode = flags & O_CREAT || (flags & O_TMPFILE) == O_TMPFILE ? va_arg(more, mode_t) : 0;
  va_end(more);
  struct stat status;
  bool begun = flags & (O_CREAT | O_TRUNC) && begin(path);
  if (begun && stat(path, &status)) {
    note_name(path);
  } else if (begun && flags & O_TRUNC) {
    note_bytes(path, &status, 0, status.st_size);
  }
  return end(begun, REAL(open64)(path, flags, mode));
}

int unlink(const char *path) {
  bool begun = begin(path);
  if (begun) note_name(path);
  return end(begun, REAL(unlink)(path));
}

int rename(const char *from, const char *to) {
  bool begun = begin(to);
  if (begun) {
    note_name(from);
    note_name(to);
  }
  return end(begun, REAL(rename)(from, to));
}

static int synced(int fd, int (*sync_it)(int)) {
  struct file file;
  if (!begin_on(fd, &file)) return sync_it(fd);
  off_t covered = end(true, lseek(journal, 0, SEEK_END));
  if (!faccessat(folder, "slow", F_OK, 0)) usleep(random() % SLOWEST_SYNC_MICROS);
  int failed = sync_it(fd);
  while (!faccessat(folder, "stalled", F_OK, 0)) sleep(1);
  pthread_mutex_lock(&changing);
  if (!failed) note(SYNC, file.status.st_ino, covered, 0, "", 0);
  return end(true, failed);
}

int fsync(int fd) { return synced(fd, REAL(fsync)); }

int fdatasync(int fd) { return synced(fd, REAL(fdatasync)); }
