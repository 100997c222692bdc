/* Preloaded into a process, it adds the seconds in the file $SKIPPED to that process's clocks.
   The number may rise at any moment, so a timed wait ends early each second. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <pthread.h>
#include <semaphore.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <sys/time.h>
#include <time.h>
#include <unistd.h>

#define REAL(f) \
  static __typeof__(f) *real; \
  if (!real) real = dlvsym(RTLD_NEXT, #f, "GLIBC_2.3.2") ?: dlsym(RTLD_NEXT, #f)

static long none;
static volatile long *skipped = &none;

__attribute__((constructor)) static void begin(void) {
  int file = open(getenv("SKIPPED") ?: "", O_RDONLY);
  if (file >= 0) {
    skipped = mmap(0, sizeof none, PROT_READ, MAP_SHARED, file, 0);
    close(file);
  }
}

static struct timespec unskipped(struct timespec time) {
  time.tv_sec = time.tv_sec > *skipped ? time.tv_sec - *skipped : 0;
  return time;
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  REAL(clock_gettime);
  int failed = real(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) time->tv_sec += *skipped;
  return failed;
}

int gettimeofday(struct timeval *value, void *zone) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  *value = (struct timeval){time.tv_sec, time.tv_nsec / 1000};
  return 0;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *end) {
  REAL(pthread_cond_timedwait);
  struct timespec soon;
  clock_gettime(end->tv_sec > 1000000000 ? CLOCK_REALTIME : CLOCK_MONOTONIC, &soon);
  int early = ++soon.tv_sec < end->tv_sec;
  struct timespec until = unskipped(early ? soon : *end);
  int result = real(condition, mutex, &until);
  return early && result == ETIMEDOUT ? 0 : result;
}

int pthread_cond_clockwait(pthread_cond_t *condition, pthread_mutex_t *mutex, clockid_t clock, const struct timespec *end) {
  REAL(pthread_cond_clockwait);
  struct timespec until = unskipped(*end);
  return real(condition, mutex, clock, &until);
}

int sem_timedwait(sem_t *semaphore, const struct timespec *end) {
  REAL(sem_timedwait);
  struct timespec until = unskipped(*end);
  return real(semaphore, &until);
}
