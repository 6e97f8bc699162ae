/* Takes the seconds in the file $LOST_SECONDS off a process's wall and monotonic clocks. With
 * libfaketime's monotonic clock, a JVM's timed waits never end. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <pthread.h>
#include <stdlib.h>
#include <sys/mman.h>
#include <time.h>

static const volatile unsigned char *lost;
static int (*real_gettime)(clockid_t, struct timespec *);
static int (*real_timedwait)(pthread_cond_t *, pthread_mutex_t *, const struct timespec *);

__attribute__((constructor)) static void start(void) {
  lost = mmap(NULL, 1, PROT_READ, MAP_SHARED, open(getenv("LOST_SECONDS"), O_RDONLY), 0);
  real_gettime = dlsym(RTLD_NEXT, "clock_gettime");
  real_timedwait = dlsym(RTLD_NEXT, "pthread_cond_timedwait");
}

int clock_gettime(clockid_t clock, struct timespec *time) {
  int status = real_gettime(clock, time);
  if (clock == CLOCK_REALTIME || clock == CLOCK_MONOTONIC) {
    time->tv_sec -= *lost;
  }
  return status;
}

int pthread_cond_timedwait(pthread_cond_t *condition, pthread_mutex_t *mutex, const struct timespec *until) {
  struct timespec later = {until->tv_sec + *lost, until->tv_nsec};
  return real_timedwait(condition, mutex, &later);
}
