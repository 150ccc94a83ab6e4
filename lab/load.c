// Loads that the switches turn on: 16 idle threads that compute, and 4 that write or read at a rate.
#define _GNU_SOURCE
#include <fcntl.h>
#include <pthread.h>
#include <sched.h>
#include <stdlib.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>
static volatile long *k; static int fd; static long at, next_ns;
static long now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec * 1000000000L + t.tv_nsec; }
static void *burn(void *n) {
  struct sched_param p = {0}; sched_setscheduler(0, SCHED_IDLE, &p); pthread_setname_np(pthread_self(), "burn");
  long size = 32 << 20, *a = calloc(size, 8), x = 1;
  for (;;) { if (k[12] <= (long)n) { usleep(5000); continue; }
    for (int i = 0; i < 100000; i++) { x = x * 6364136223846793005L + 1; a[(x >> 30) & (k[16] ? 1023 : size - 1)] += x; } }
}
static void *io(void *n) {
  char *b = aligned_alloc(2 << 20, 2 << 20); madvise(b, 2 << 20, MADV_HUGEPAGE); memset(b, 1, 2 << 20);
  for (;;) { long kb = k[13] ? k[13] : k[14], mb = k[15], w = k[13]; if (!kb || !mb) { usleep(5000); continue; }
    long t = now(), old = next_ns, s = old > t - 2000000 ? old : t;
    if (!__sync_bool_compare_and_swap(&next_ns, old, s + kb * 1024000 / mb)) continue;
    if (s > t) usleep((s - t) / 1000);
    long pos = __sync_fetch_and_add(&at, kb << 10) % (1L << 30);
    if ((w ? pwrite(fd, b, kb << 10, pos) : pread(fd, b, kb << 10, pos)) < 0) usleep(1000); }
}
int main(int argc, char **argv) {
  k = mmap(0, 4096, PROT_READ, MAP_SHARED, open("/dev/shm/lab-knobs", O_RDONLY), 0);
  fd = open(argv[1], O_RDWR | O_DIRECT); pthread_t t;
  for (long i = 0; i < 16; i++) pthread_create(&t, 0, burn, (void *)i);
  for (long i = 0; i < 4; i++) pthread_create(&t, 0, io, 0);
  pause();
}
