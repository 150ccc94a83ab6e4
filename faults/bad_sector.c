/* LD_PRELOAD: every positional read that touches the last 512 bytes of the file
 * $BAD_FILE (by inode) fails with EIO. */
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>

ssize_t pread64(int fd, void *into, size_t length, off64_t at) {
  static ssize_t (*real)(int, void *, size_t, off64_t);
  struct stat file, bad;
  const char *path = getenv("BAD_FILE");
  if (!real)
    real = dlsym(RTLD_NEXT, "pread64");
  if (path && !fstat(fd, &file) && !stat(path, &bad) &&
      file.st_dev == bad.st_dev && file.st_ino == bad.st_ino &&
      at + (off64_t)length > file.st_size - 512) {
    errno = EIO;
    return -1;
  }
  return real(fd, into, length, at);
}
