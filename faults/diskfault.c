/* LD_PRELOAD shim: makes calls on some files fail, as a failing disk does.
 * $DISKFAULT_RULES names a file with one rule a line, which is read again every
 * 20 ms: OPS PATH_PART ERRNO DELAY_MS PER_MILLE FROM TO OPS has any of r
 * (read), w (write), s (sync), o (open), m (rename, delete). FROM and TO bound
 * the bytes of a file for r and w; TO = 0 means all. ERRNO 0 only delays. OPS c
 * makes connections to the ports from FROM to before TO fail, in a process
 * whose $DISKFAULT_NAME has PATH_PART. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <pthread.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>

struct rule {
  char ops[8], part[256];
  int err, delay, mille;
  long from, to;
};
static struct rule rules[16];
static int count;
static long read_at;
static pthread_mutex_t lock = PTHREAD_MUTEX_INITIALIZER;

static void load(void) {
  struct timespec t;
  clock_gettime(CLOCK_MONOTONIC, &t);
  long now = t.tv_sec * 1000 + t.tv_nsec / 1000000;
  const char *name = getenv("DISKFAULT_RULES");
  if (!name || now - read_at < 20)
    return;
  read_at = now;
  char text[4096], *rest;
  int fd = syscall(SYS_openat, AT_FDCWD, name, O_RDONLY);
  long n = fd < 0 ? 0 : syscall(SYS_read, fd, text, sizeof text - 1);
  if (fd >= 0)
    syscall(SYS_close, fd);
  text[n > 0 ? n : 0] = 0;
  count = 0;
  for (char *line = strtok_r(text, "\n", &rest); line && count < 16;
       line = strtok_r(0, "\n", &rest)) {
    struct rule *r = &rules[count];
    if (sscanf(line, "%7s %255s %d %d %d %ld %ld", r->ops, r->part, &r->err,
               &r->delay, &r->mille, &r->from, &r->to) == 7)
      count++;
  }
}

static int fails(char op, int fd, const char *path, long at, long length) {
  int saved = errno, err = 0, delay = 0;
  char link[64], found[1024];
  pthread_mutex_lock(&lock);
  load();
  for (int i = 0; i < count && !err; i++) {
    struct rule *r = &rules[i];
    if (!strchr(r->ops, op))
      continue;
    if (!path) {
      snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
      long n = readlink(link, found, sizeof found - 1);
      found[n > 0 ? n : 0] = 0;
      path = found;
    }
    if (!strstr(path, r->part) ||
        (r->to && (at >= r->to || at + length <= r->from)))
      continue;
    if (random() % 1000 < r->mille)
      err = r->err, delay += r->delay;
  }
  pthread_mutex_unlock(&lock);
  if (delay)
    usleep(delay * 1000);
  errno = err ? err : saved;
  return err;
}

#define REAL(name)                                                             \
  ({                                                                           \
    static __typeof__(name) *f;                                                \
    if (!f)                                                                    \
      f = dlsym(RTLD_NEXT, #name);                                             \
    f;                                                                         \
  })
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
  return fails('r', fd, 0, at, n) ? -1 : REAL(pread64)(fd, b, n, at);
}
ssize_t pread(int fd, void *b, size_t n, off_t at) {
  return pread64(fd, b, n, at);
}
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
  return fails('w', fd, 0, at, n) ? -1 : REAL(pwrite64)(fd, b, n, at);
}
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) {
  return pwrite64(fd, b, n, at);
}
int fsync(int fd) { return fails('s', fd, 0, 0, 0) ? -1 : REAL(fsync)(fd); }
int fdatasync(int fd) {
  return fails('s', fd, 0, 0, 0) ? -1 : REAL(fdatasync)(fd);
}
int rename(const char *a, const char *b) {
  return fails('m', -1, a, 0, 0) ? -1 : REAL(rename)(a, b);
}
int unlink(const char *a) {
  return fails('m', -1, a, 0, 0) ? -1 : REAL(unlink)(a);
}
int open64(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  return fails('o', -1, path, 0, 0) ? -1 : REAL(open64)(path, flags, mode);
}
int open(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  return open64(path, flags, mode);
}
int connect(int fd, __CONST_SOCKADDR_ARG to, socklen_t n) {
  const struct sockaddr_in *in = to.__sockaddr_in__;
  const char *name = getenv("DISKFAULT_NAME");
  if (name && in->sin_family != AF_UNIX &&
      fails('c', -1, name, ntohs(in->sin_port), 1))
    return -1;
  return REAL(connect)(fd, to, n);
}
