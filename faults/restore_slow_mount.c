/* Makes writes under $SLOW_FOLDER take as long as on a network mount of 25 MiB
 * a second. */
#define _GNU_SOURCE
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

ssize_t pwrite64(int fd, const void *bytes, size_t count, off64_t at) {
  const char *folder = getenv("SLOW_FOLDER");
  char link[40], path[1024] = {0};
  snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
  if (folder && readlink(link, path, sizeof path - 1) > 0 &&
      !strncmp(path, folder, strlen(folder))) {
    usleep(count / 26);
  }
  return syscall(SYS_pwrite64, fd, bytes, count, at);
}

ssize_t pwrite(int fd, const void *bytes, size_t count, off_t at) {
  return pwrite64(fd, bytes, count, at);
}
