/* Shifts a process's clocks by the two 64-bit counts of milliseconds in the file $CLOCKS. The first is added to the wall
   clock. The second is taken off both the wall and the monotonic clock, as a suspension does. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static long millis(int which) {
  static const volatile long *both;
  if (!both) both = mmap(NULL, 2 * sizeof *both, PROT_READ, MAP_SHARED, open(getenv("CLOCKS"), O_RDONLY), 0);
  return both[which];
}

static struct timespec shifted(struct timespec time, long by) {
  long nanos = time.tv_sec * 1000000000 + time.tv_nsec + by * 1000000;
  return (struct timespec){nanos / 1000000000, nanos % 1000000000};
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  static typeof(clock_gettime) *real;
  if (!real) real = dlsym(RTLD_NEXT, "clock_gettime");
  int status = real(clock, time);
  if (clock == CLOCK_REALTIME) *time = shifted(*time, millis(0) - millis(1));
  if (clock == CLOCK_MONOTONIC) *time = shifted(*time, -millis(1));
  return status;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  static typeof(pthread_cond_timedwait) *real;
  if (!real) real = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
  struct timespec later = shifted(*until, millis(1));
  return real(condition, mutex, &later);
}
