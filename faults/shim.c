/* Preloaded into a node: a false clock and a faulty disk for that process
 * alone, steered through the file $FS_SHIM/NODE. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <fcntl.h>
#include <netinet/in.h>
#include <signal.h>
#include <stdarg.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <sys/socket.h>
#include <sys/syscall.h>
#include <sys/time.h>
#include <sys/uio.h>
#include <time.h>
#include <unistd.h>

enum { HANG = 1, READ_ONLY, NO_INODES, SYNC_FAILS, READ_FAILS, HANG_ALL };
static struct state {
  long wall_ms, mono_ms, disk, kill_after, slow_ms, mute_from, mute_to,
      log_hangs;
} none;
static volatile struct state *s = &none;
static char mark[200] = "\1";
#define REAL(name)                                                             \
  static __typeof__(name) *real;                                               \
  if (!real)                                                                   \
  real = dlsym(RTLD_NEXT, #name)

__attribute__((constructor)) static void begin(int argc, char **argv) {
  char path[4096];
  if (argc < 3 || strcmp(argv[argc - 2], "--name") || !getenv("FS_SHIM"))
    return;
  snprintf(path, sizeof path, "%s/%s", getenv("FS_SHIM"), argv[argc - 1]);
  int fd = syscall(SYS_openat, AT_FDCWD, path, O_RDWR | O_CREAT, 0600);
  if (fd < 0 || syscall(SYS_ftruncate, fd, 4096))
    return;
  s = mmap(0, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  close(fd);
  snprintf(mark, sizeof mark, "/data/%s", argv[argc - 1]);
}

int clock_gettime(clockid_t id, struct timespec *t) {
  REAL(clock_gettime);
  int r = real(id, t);
  long ms = id == CLOCK_REALTIME ? s->wall_ms : 0;
  if (!r)
    t->tv_sec += ms / 1000;
  return r;
}

static int ours(int fd) {
  char link[40], path[4096];
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  long n = readlink(link, path, sizeof path - 1);
  return n > 0 && (path[n] = 0, strstr(path, mark));
}
static int fail(int e) {
  errno = e;
  return -1;
}
static void hang(int mode) {
  while (s->disk == HANG_ALL || s->disk == mode)
    usleep(20000);
}
static int change(void) {
  hang(HANG);
  return s->disk == READ_ONLY ? fail(EROFS) : 0;
}
static void step(void) {
  if (s->kill_after > 0 && __sync_sub_and_fetch(&s->kill_after, 1) == 0) {
    kill(getpid(), SIGKILL);
    pause();
  }
}

int open64(const char *path, int flags, ...) {
  REAL(open64);
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  if (s->disk && strstr(path, mark)) {
    hang(HANG_ALL);
    int creates = (flags & O_CREAT) && access(path, F_OK);
    if (s->disk == READ_ONLY && (flags & O_ACCMODE))
      return fail(EROFS);
    if (creates && change())
      return -1;
    if (creates && s->disk == NO_INODES)
      return fail(ENOSPC);
  }
  return real(path, flags, mode);
}
int open(const char *path, int flags, ...) {
  va_list more;
  va_start(more, flags);
  int mode = va_arg(more, int);
  va_end(more);
  return open64(path, flags, mode);
}
int mkdir(const char *path, mode_t mode) {
  if (s->disk && strstr(path, mark) && access(path, F_OK)) {
    if (change())
      return -1;
    if (s->disk == NO_INODES)
      return fail(ENOSPC);
  }
  return syscall(SYS_mkdirat, AT_FDCWD, path, mode);
}
int rename(const char *a, const char *b) {
  REAL(rename);
  if (strstr(a, mark)) {
    if (change())
      return -1;
    if (!strstr(a, "complete-at"))
      step();
  }
  return real(a, b);
}
int unlink(const char *a) {
  REAL(unlink);
  if (strstr(a, mark)) {
    if (change())
      return -1;
    step();
  }
  return real(a);
}
int rmdir(const char *a) {
  REAL(rmdir);
  if (strstr(a, mark)) {
    if (change())
      return -1;
    step();
  }
  return real(a);
}
int ftruncate64(int fd, off64_t n) {
  REAL(ftruncate64);
  if ((s->disk || s->kill_after) && ours(fd)) {
    if (change())
      return -1;
    step();
  }
  return real(fd, n);
}
int ftruncate(int fd, off_t n) { return ftruncate64(fd, n); }
ssize_t pwrite64(int fd, const void *b, size_t n, off64_t at) {
  REAL(pwrite64);
  return s->disk && ours(fd) && change() ? -1 : real(fd, b, n, at);
}
ssize_t pwrite(int fd, const void *b, size_t n, off_t at) {
  return pwrite64(fd, b, n, at);
}
ssize_t pread64(int fd, void *b, size_t n, off64_t at) {
  REAL(pread64);
  if (s->disk && ours(fd)) {
    hang(HANG_ALL);
    if (s->disk == READ_FAILS)
      return fail(EIO);
  }
  return real(fd, b, n, at);
}
ssize_t pread(int fd, void *b, size_t n, off_t at) {
  return pread64(fd, b, n, at);
}
static int syncing(int fd) {
  if (!(s->disk || s->slow_ms) || !ours(fd))
    return 0;
  usleep(s->slow_ms * 1000);
  return change() ? -1 : s->disk == SYNC_FAILS ? fail(EIO) : 0;
}
int fsync(int fd) {
  REAL(fsync);
  return syncing(fd) ? -1 : real(fd);
}
int fdatasync(int fd) {
  REAL(fdatasync);
  return syncing(fd) ? -1 : real(fd);
}

/* What this process sends to the ports mute_from to mute_to is lost, as behind
 * a firewall that drops packets. */
static int muted(int fd) {
  struct sockaddr_in6 to;
  socklen_t n = sizeof to;
  int e = errno;
  int is = s->mute_to && !getpeername(fd, (void *)&to, &n) &&
           to.sin6_family != AF_UNIX && ntohs(to.sin6_port) >= s->mute_from &&
           ntohs(to.sin6_port) <= s->mute_to;
  errno = e;
  return is;
}
ssize_t write(int fd, const void *b, size_t n) {
  REAL(write);
  while (fd == 2 && s->log_hangs)
    usleep(20000);
  if (muted(fd))
    return n;
  return real(fd, b, n);
}
ssize_t writev(int fd, const struct iovec *v, int count) {
  REAL(writev);
  if (!muted(fd))
    return real(fd, v, count);
  ssize_t n = 0;
  while (count--)
    n += v++->iov_len;
  return n;
}
