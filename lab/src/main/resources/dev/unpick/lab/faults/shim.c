/* Preloaded into a node, so that a fault run can bend its clock and its disk without privileges.
   The settings are in a file that the run rewrites: see Shim.java. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <sys/statvfs.h>
#include <sys/time.h>
#include <sys/xattr.h>
#include <time.h>
#include <unistd.h>

struct settings {
  int64_t clock_offset_seconds, sync_delay_micros, refuses_writes, reports_no_space;
};

/* On a file with writes that are not synced: where they begin. See Disks.dropUnsynced. */
static const char UNSYNCED[] = "user.unsynced";

static struct settings none;
static volatile struct settings *settings = &none;
static const char *data = "";

#define REAL(name)                     \
  static __typeof__(name) *real;       \
  if (!real) real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void attach(void) {
  int file = open(getenv("SHIM_SETTINGS"), O_RDONLY);
  void *mapped = mmap(NULL, sizeof none, PROT_READ, MAP_SHARED, file, 0);
  if (mapped == MAP_FAILED) abort();
  close(file);
  data = getenv("SHIM_DATA");
  settings = mapped;
}

static int is_refused(int file) {
  if (!settings->refuses_writes) return 0;
  char link[32], path[4096] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", file);
  if (readlink(link, path, sizeof path - 1) < 0 || strncmp(path, data, strlen(data))) return 0;
  errno = ENOSPC;
  return 1;
}

/* An offset of -1 stands for the file's position. */
static void note_write(int file, off_t offset) {
  struct stat about;
  if (file <= STDERR_FILENO || fstat(file, &about) || !S_ISREG(about.st_mode)) return;
  int flags = fcntl(file, F_GETFL);
  if (flags & O_DSYNC) return;
  int64_t from = flags & O_APPEND ? about.st_size : offset < 0 ? lseek(file, 0, SEEK_CUR) : offset;
  fsetxattr(file, UNSYNCED, &from, sizeof from, XATTR_CREATE);
}

static void before_sync(int file) {
  if (settings->sync_delay_micros) usleep(settings->sync_delay_micros);
  fremovexattr(file, UNSYNCED);
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int result = real(clock, time);
  if (clock == CLOCK_REALTIME) time->tv_sec += settings->clock_offset_seconds;
  return result;
}

int gettimeofday(struct timeval *time, void *zone) {
  REAL(gettimeofday);
  int result = real(time, zone);
  time->tv_sec += settings->clock_offset_seconds;
  return result;
}

ssize_t write(int file, const void *bytes, size_t count) {
  REAL(write);
  if (is_refused(file)) return -1;
  note_write(file, -1);
  return real(file, bytes, count);
}

ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t offset) {
  REAL(pwrite64);
  if (is_refused(file)) return -1;
  note_write(file, offset);
  return real(file, bytes, count, offset);
}

ssize_t pwrite(int file, const void *bytes, size_t count, off_t offset) {
  return pwrite64(file, bytes, count, offset);
}

int fsync(int file) {
  REAL(fsync);
  before_sync(file);
  return real(file);
}

int fdatasync(int file) {
  REAL(fdatasync);
  before_sync(file);
  return real(file);
}

int statvfs64(const char *path, struct statvfs64 *space) {
  REAL(statvfs64);
  int result = real(path, space);
  if (settings->reports_no_space) space->f_bavail = space->f_bfree = 0;
  return result;
}

int statvfs(const char *path, struct statvfs *space) {
  return statvfs64(path, (struct statvfs64 *)space);
}
