// Preloaded into a JVM, it fails chosen file operations under $FAULT_ROOT. The program steers it by
// calling access() on paths that do not exist:
//   /skald-fault/arm/SKIP/COUNT/ERRNO/KIND  lets SKIP operations of that kind (or "any") pass, and fails the next COUNT
//   /skald-fault/again/GAP                  also fails one more, after GAP others have passed
//   /skald-fault/seen/N                     succeeds if at least N have been made since then
// An ERRNO of 0 ends the process instead, with status 9.
#define _GNU_SOURCE
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/stat.h>
#include <unistd.h>

static _Atomic long seen, skip, count, again;
static _Atomic int error;
static char chosen[32];

static int fails(const char *kind, const char *path) {
  const char *root = getenv("FAULT_ROOT");
  if (!count || !root || strncmp(path, root, strlen(root)) || strstr(path, "/LOG")) return 0;
  if (strcmp(chosen, "any") && strcmp(chosen, kind)) return 0;
  long number = seen++;
  if (number != again && (number < skip || number >= skip + count)) return 0;
  fprintf(stderr, "failing %s of %s\n", kind, path);
  if (!error) _exit(9);
  errno = error;
  return 1;
}

static int fd_fails(const char *kind, int fd) {
  if (!count) return 0;
  char link[40], path[1024] = "";
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  return readlink(link, path, sizeof path - 1) > 0 && fails(kind, path);
}

#define WRAP(type, name, params, args, test, failure)    \
  type name params {                                     \
    static type(*real) params;                           \
    if (!real) real = dlsym(RTLD_NEXT, #name);           \
    return (test) ? failure : real args;                 \
  }

#define WRAP_OPEN(name)                                  \
  int name(const char *path, int flags, ...) {           \
    static int (*real)(const char *, int, ...);          \
    if (!real) real = dlsym(RTLD_NEXT, #name);           \
    va_list rest;                                        \
    va_start(rest, flags);                               \
    mode_t mode = flags & O_CREAT ? va_arg(rest, mode_t) : 0; \
    va_end(rest);                                        \
    return fails("open", path) ? -1 : real(path, flags, mode); \
  }

WRAP_OPEN(open)
WRAP_OPEN(open64)
WRAP(DIR *, opendir, (const char *p), (p), fails("open", p), NULL)
WRAP(ssize_t, read, (int f, void *b, size_t n), (f, b, n), fd_fails("read", f), -1)
WRAP(ssize_t, pread, (int f, void *b, size_t n, off_t o), (f, b, n, o), fd_fails("read", f), -1)
WRAP(ssize_t, pread64, (int f, void *b, size_t n, off64_t o), (f, b, n, o), fd_fails("read", f), -1)
WRAP(ssize_t, write, (int f, const void *b, size_t n), (f, b, n), fd_fails("write", f), -1)
WRAP(ssize_t, pwrite, (int f, const void *b, size_t n, off_t o), (f, b, n, o), fd_fails("write", f), -1)
WRAP(ssize_t, pwrite64, (int f, const void *b, size_t n, off64_t o), (f, b, n, o), fd_fails("write", f), -1)
WRAP(int, ftruncate, (int f, off_t n), (f, n), fd_fails("write", f), -1)
WRAP(int, ftruncate64, (int f, off64_t n), (f, n), fd_fails("write", f), -1)
WRAP(int, fsync, (int f), (f), fd_fails("sync", f), -1)
WRAP(int, fdatasync, (int f), (f), fd_fails("sync", f), -1)
WRAP(int, rename, (const char *a, const char *b), (a, b), fails("name", a), -1)
WRAP(int, link, (const char *a, const char *b), (a, b), fails("name", a), -1)
WRAP(int, unlink, (const char *p), (p), fails("name", p), -1)
WRAP(int, rmdir, (const char *p), (p), fails("name", p), -1)
WRAP(int, mkdir, (const char *p, mode_t m), (p, m), fails("name", p), -1)
WRAP(int, stat, (const char *p, struct stat *s), (p, s), fails("look", p), -1)
WRAP(int, stat64, (const char *p, struct stat64 *s), (p, s), fails("look", p), -1)
WRAP(int, __xstat, (int v, const char *p, struct stat *s), (v, p, s), fails("look", p), -1)
WRAP(int, statx, (int d, const char *p, int f, unsigned m, struct statx *s), (d, p, f, m, s), fails("look", p), -1)

int access(const char *path, int mode) {
  static int (*real)(const char *, int);
  if (!real) real = dlsym(RTLD_NEXT, "access");
  long first, many;
  int number;
  char kind[sizeof chosen];
  if (sscanf(path, "/skald-fault/arm/%ld/%ld/%d/%31s", &first, &many, &number, kind) == 4) {
    count = 0;
    strcpy(chosen, kind);
    seen = 0, again = -1, skip = first, error = number, count = many;
    return 0;
  }
  if (sscanf(path, "/skald-fault/again/%ld", &many) == 1) {
    again = skip + count + many;
    return 0;
  }
  if (sscanf(path, "/skald-fault/seen/%ld", &many) == 1) return seen >= many ? 0 : -1;
  return fails("look", path) ? -1 : real(path, mode);
}
