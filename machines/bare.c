// One data center's pages, counter reads and writes, as bare messages with no work behind them.
// Their latency is the least that the machines allow for Feedshift's pattern of calls.
//
//   bare load|gateway|store|log|control INDEX
//
// The environment has each role's addresses (GATEWAY, STORE, LOG, CONTROL), the first PORT, the
// Unix time (BEGIN, SECONDS), a load machine's share of the full rates (RATE), the copies of the
// content (TEAMS), the nodes of each (CONTENT), the FEED_COPIES, and the store's injected latency
// (DELAY_US). A load machine prints a histogram for each second, in tenths of a millisecond.
#define _GNU_SOURCE
#include <arpa/inet.h>
#include <errno.h>
#include <fcntl.h>
#include <math.h>
#include <netinet/tcp.h>
#include <signal.h>
#include <stdbool.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/epoll.h>
#include <sys/prctl.h>
#include <time.h>
#include <unistd.h>

typedef enum { GATEWAY, STORE, LOG, CONTROL, LOAD } Role;

// A LEAF is answered at once. The others make their receiver call further nodes first.
typedef enum { PAGE, COUNTERS, WRITE, APPEND, LEAF, REPLY } Kind;

// What a request can wait for. CUT_FETCH and COPY are shared by the requests of a batch.
typedef enum { CUT, OWN_WRITES, ROW, GATHER, SAVE, CUT_FETCH, COPY, ANSWER, STAGES } Stage;

enum { MOST_NODES = 512, MOST_PARTS = 32, OPS = 1 << 18, BINS = 5000 };
enum { BUFFER_BYTES = 1 << 20, PAGE_BYTES = 18000, GATHER_BYTES = 12000, WRITE_BYTES = 3500 };
enum { CUT_BYTES = 220000 };

static const double CUT_SECONDS = 0.1;
static const double CUT_FETCH_GAP = 0.002;
static const double STORE_HEDGE = 0.004;
static const double LOG_HEDGE = 0.008;
static const double FULL_RATES[] = {[PAGE] = 10000, [COUNTERS] = 5000, [WRITE] = 6400};

typedef struct {
  uint32_t bytes, reply_bytes;
  uint64_t op;
  uint16_t kind, stage;
  uint32_t part;
} Header;

typedef struct {
  int fd, open_requests;
  char *in, *out;
  size_t in_bytes, out_bytes, out_room;
} Connection;

typedef struct {
  Connection *nodes[MOST_NODES];
  int count;
} Pool;

// A request, or a call that serves the requests from `first` up to itself.
typedef struct {
  uint64_t number, first;
  Header request;
  Connection *caller;
  int subject, team, answers;
  bool is_done;
  uint32_t awaited[STAGES];  // a bit for each part that has yet to answer
  double due;
} Op;

// All timers of a queue are equally long, so they end in the order in which they began.
typedef struct {
  struct {
    double at;
    uint64_t op;
    Stage stage;
  } timers[OPS];
  unsigned head, tail;
} Timers;

static Role role;
static int self, first_port, teams, feed_copies, content_nodes, seconds, poller, connection_count;
static double begin, rate, delay, now;
static Pool pools[LOAD];
static Connection *connections[4 * MOST_NODES];
static Op ops[OPS];
static uint64_t next_op = 1;
static Timers delays, store_hedges, log_hedges;
static bool is_appending[MOST_PARTS], is_copying;
static uint32_t (*histograms)[2][BINS];

static void fail(const char *what) {
  perror(what);
  exit(1);
}

static const char *setting(const char *name) {
  errno = EINVAL;
  if (!getenv(name)) fail(name);
  return getenv(name);
}

static double unix_time(void) {
  struct timespec time;
  clock_gettime(CLOCK_REALTIME, &time);
  return time.tv_sec + time.tv_nsec / 1e9;
}

static Op *op_at(uint64_t number) { return &ops[number % OPS]; }

static Op *new_op(Kind kind) {
  Op *op = op_at(next_op);
  *op = (Op){.number = next_op++, .request.kind = kind, .subject = rand() / 2};
  return op;
}

static Connection *node(Role of, int index) { return pools[of].nodes[index % pools[of].count]; }

static int partitions(void) { return fmin(pools[LOG].count, MOST_PARTS); }

static Connection *adopt(int fd) {
  Connection *added = malloc(sizeof *added);
  *added = (Connection){fd, 0, malloc(BUFFER_BYTES), malloc(BUFFER_BYTES), 0, 0, BUFFER_BYTES};
  setsockopt(fd, IPPROTO_TCP, TCP_NODELAY, &(int){1}, sizeof(int));
  fcntl(fd, F_SETFL, O_NONBLOCK);
  epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {.ptr = added}});
  return connections[connection_count++] = added;
}

static void dial(Role peer, const char *addresses) {
  for (char *host = strtok(strdup(setting(addresses)), ","); host; host = strtok(NULL, ",")) {
    struct sockaddr_in address = {AF_INET, htons(first_port + peer), {inet_addr(host)}, {0}};
    int fd;
    while (connect(fd = socket(AF_INET, SOCK_STREAM, 0), (void *)&address, sizeof address)) {
      if (unix_time() > begin) fail(host);
      close(fd);
      usleep(100000);
    }
    pools[peer].nodes[pools[peer].count++] = adopt(fd);
  }
}

static void queue(Connection *to, Header header) {
  header.bytes += sizeof header;
  while (to->out_bytes + header.bytes > to->out_room) to->out = realloc(to->out, to->out_room *= 2);
  memset(to->out + to->out_bytes, 'x', header.bytes);
  memcpy(to->out + to->out_bytes, &header, sizeof header);
  to->out_bytes += header.bytes;
}

static void reply(Connection *to, Header request) {
  queue(to, (Header){request.reply_bytes, 0, request.op, REPLY, request.stage, request.part});
}

static void call(Op *op, Stage stage, int part, Connection *to, Kind kind, int bytes, int back) {
  op->awaited[stage] |= 1u << part;
  queue(to, (Header){bytes, back, op->number, kind, stage, part});
}

static void start_timer(Timers *timers, double length, Op *op, Stage stage) {
  unsigned at = timers->tail++ % OPS;
  timers->timers[at].at = now + length;
  timers->timers[at].op = op->number;
  timers->timers[at].stage = stage;
}

// A gateway's calls for one stage of a read. A hedge repeats the open ones to other replicas.
static void ask(Op *op, Stage stage, bool is_hedge) {
  if (stage == GATHER) op->team = is_hedge ? op->team + 1 : (long)(now * 500) % teams;
  int parts = stage == GATHER ? content_nodes : stage == OWN_WRITES ? 2 : 1;
  for (int part = 0; part < parts; part++) {
    if (is_hedge && !(op->awaited[stage] >> part & 1)) continue;
    if (stage == OWN_WRITES) {
      call(op, stage, part, node(LOG, op->subject + (is_hedge ? 2 : part)), LEAF, 60, 30);
    } else if (stage == ROW) {
      call(op, stage, part, node(STORE, op->subject + is_hedge), LEAF, 40, 1000);
    } else {
      int back = op->request.kind == PAGE ? GATHER_BYTES : 200;
      Connection *to = node(STORE, part * teams + op->team % teams);
      call(op, stage, part, to, LEAF, 1200 / parts, back / parts);
    }
  }
  if (!is_hedge && stage == OWN_WRITES) start_timer(&log_hedges, LOG_HEDGE, op, stage);
  if (!is_hedge && stage != OWN_WRITES && (stage == ROW ? feed_copies : teams) > 1) {
    start_timer(&store_hedges, STORE_HEDGE, op, stage);
  }
}

static void ask_store(Op *op, Stage stage) {
  op->awaited[stage] = 1;
  start_timer(&delays, delay, op, stage);
}

static void reply_if_done(Op *op) {
  for (Stage stage = CUT; stage <= SAVE; stage++) {
    if (op->awaited[stage]) return;
  }
  if (op->caller && !op->is_done) reply(op->caller, op->request);
  op->is_done = true;
}

static void settle_batch(const Op *batch, Stage stage, uint32_t parts) {
  for (uint64_t number = batch->first; number < batch->number; number++) {
    if (op_at(number)->caller && op_at(number)->awaited[stage] & parts) {
      op_at(number)->awaited[stage] &= ~parts;
      reply_if_done(op_at(number));
    }
  }
}

static void on_request(Connection *from, Header request) {
  Op *op = new_op(request.kind);
  op->caller = from;
  op->request = request;
  if (request.kind == APPEND || request.kind == WRITE) {
    op->awaited[SAVE] = request.kind == APPEND ? 1 : (uint32_t)((1ull << partitions()) - 1);
    return;
  }
  op->awaited[CUT] = 1;
  if (request.kind == PAGE) ask(op, OWN_WRITES, false);
  ask_store(op, request.kind == PAGE ? ROW : GATHER);
}

static void record(const Op *op, double latency) {
  if (op->request.kind != COUNTERS) {
    int bin = fmin(BINS - 1, latency * 1e4);
    histograms[(int)(op->due - begin)][op->request.kind == WRITE][bin]++;
  }
}

static void on_reply(Connection *from, Header answer) {
  Op *op = op_at(answer.op);
  if (!answer.op || op->number != answer.op || !(op->awaited[answer.stage] >> answer.part & 1)) {
    return;
  }
  op->awaited[answer.stage] &= ~(1u << answer.part);
  if (answer.stage == ANSWER) {
    from->open_requests -= op->request.kind != WRITE;
    record(op, unix_time() - op->due);
  } else if (answer.stage == CUT_FETCH) {
    if (++op->answers == 2) settle_batch(op, CUT, 1);
  } else if (answer.stage == COPY) {
    if (++op->answers == 1) {
      is_copying = false;
      settle_batch(op, SAVE, 1);
    }
  } else if (answer.stage == SAVE) {
    is_appending[answer.part] = false;
    settle_batch(op, SAVE, 1u << answer.part);
  } else {
    if (answer.stage == ROW) ask_store(op, GATHER);
    reply_if_done(op);
  }
}

// Begins a call for the requests since `*first` that wait for a part of a stage, if there are any.
static Op *new_batch(uint64_t *first, Stage stage, int part, int *size) {
  *size = 0;
  for (uint64_t number = *first; number < next_op; number++) {
    *size += op_at(number)->caller && op_at(number)->awaited[stage] >> part & 1;
  }
  Op *batch = *size ? new_op(LEAF) : NULL;
  if (batch) batch->first = *first;
  *first = next_op;
  return batch;
}

// Each role's turn sends what it sends by itself, and returns when it must run again.

static double load_turn(void) {
  static double due[WRITE + 1];
  double wake = INFINITY;
  for (Kind kind = PAGE; kind <= WRITE; kind++) {
    due[kind] = fmax(due[kind], begin);
    while (due[kind] <= now && due[kind] < begin + seconds) {
      Op *op = new_op(kind);
      op->due = due[kind];
      Connection *to = node(GATEWAY, op->subject);
      for (int other = 1; other < pools[GATEWAY].count; other++) {
        Connection *next = node(GATEWAY, op->subject + other);
        if (next->open_requests < to->open_requests) to = next;
      }
      to->open_requests += kind != WRITE;
      int bytes = kind == WRITE ? WRITE_BYTES : 150;
      call(op, ANSWER, 0, to, kind, bytes, kind == PAGE ? PAGE_BYTES : 200);
      due[kind] -= log(1 - drand48()) / (rate * FULL_RATES[kind]);
    }
    if (due[kind] < begin + seconds) wake = fmin(wake, due[kind]);
  }
  return wake;
}

static double store_turn(void) {
  static double due;
  if (now >= due) {
    for (int log = 0; log < pools[LOG].count; log++) {
      queue(node(LOG, log), (Header){100, CUT_BYTES / pools[LOG].count, 0, LEAF, 0, 0});
    }
    due = now + CUT_SECONDS;
  }
  return due;
}

static double log_turn(void) {
  static uint64_t first = 1;
  int size;
  Op *batch = is_copying ? NULL : new_batch(&first, SAVE, 0, &size);
  for (int follower = 1; batch && follower <= 2; follower++) {
    is_copying = true;
    call(batch, COPY, follower, node(LOG, self + follower), LEAF, size * 8000 / partitions(), 40);
  }
  return INFINITY;
}

static double run_timers(Timers *timers) {
  for (; timers->head != timers->tail; timers->head++) {
    unsigned at = timers->head % OPS;
    if (timers->timers[at].at > now) return timers->timers[at].at;
    Op *op = op_at(timers->timers[at].op);
    Stage stage = timers->timers[at].stage;
    if (op->awaited[stage]) ask(op, stage, timers != &delays);
  }
  return INFINITY;
}

static double gateway_turn(void) {
  static uint64_t first_unsent[MOST_PARTS], first_without_cut;
  static double next_fetch;
  int size;
  for (int part = 0; part < partitions(); part++) {
    Op *batch = is_appending[part] ? NULL : new_batch(&first_unsent[part], SAVE, part, &size);
    if (batch) {
      is_appending[part] = true;
      call(batch, SAVE, part, node(LOG, part), APPEND, size * 1200 / partitions(), 0);
    }
  }
  Op *batch = now < next_fetch ? NULL : new_batch(&first_without_cut, CUT, 0, &size);
  for (int replica = 0; batch && replica < pools[CONTROL].count; replica++) {
    next_fetch = now + CUT_FETCH_GAP;
    call(batch, CUT_FETCH, replica, node(CONTROL, replica), LEAF, 20, 60);
  }
  double wake = run_timers(&delays);
  wake = fmin(wake, fmin(run_timers(&store_hedges), run_timers(&log_hedges)));
  return now < next_fetch ? fmin(wake, next_fetch) : wake;
}

static double control_turn(void) { return INFINITY; }

// Returns whether all that was queued has gone.
static bool flush(Connection *to) {
  ssize_t sent = to->out_bytes ? write(to->fd, to->out, to->out_bytes) : 0;
  if (sent < 0) sent = errno == EAGAIN ? 0 : to->out_bytes;
  memmove(to->out, to->out + sent, to->out_bytes -= sent);
  return !to->out_bytes;
}

static void receive(Connection *from) {
  ssize_t got = read(from->fd, from->in + from->in_bytes, BUFFER_BYTES - from->in_bytes);
  if (got <= 0) {
    if (!got || errno != EAGAIN) epoll_ctl(poller, EPOLL_CTL_DEL, from->fd, NULL);
    return;
  }
  from->in_bytes += got;
  size_t at = 0;
  for (Header header; from->in_bytes - at >= sizeof header; at += header.bytes) {
    memcpy(&header, from->in + at, sizeof header);
    if (from->in_bytes - at < header.bytes) break;
    if (header.kind == LEAF) {
      reply(from, header);
    } else if (header.kind == REPLY) {
      on_reply(from, header);
    } else {
      on_request(from, header);
    }
  }
  memmove(from->in, from->in + at, from->in_bytes -= at);
}

static int listen_for_peers(void) {
  int fd = socket(AF_INET, SOCK_STREAM, 0);
  struct sockaddr_in address = {AF_INET, htons(first_port + role), {INADDR_ANY}, {0}};
  setsockopt(fd, SOL_SOCKET, SO_REUSEADDR, &(int){1}, sizeof(int));
  if (bind(fd, (void *)&address, sizeof address) || listen(fd, 4 * MOST_NODES)) fail("listen");
  epoll_ctl(poller, EPOLL_CTL_ADD, fd, &(struct epoll_event){EPOLLIN, {NULL}});
  return fd;
}

static void play(int listener) {
  double (*turns[])(void) = {gateway_turn, store_turn, log_turn, control_turn, load_turn};
  while ((now = unix_time()) < begin + seconds + 1.5) {
    double wake = fmin(turns[role](), now + 0.01);
    for (int i = 0; i < connection_count; i++) {
      if (!flush(connections[i])) wake = fmin(wake, now + 0.0005);
    }
    struct epoll_event ready[64];
    struct timespec wait = {0, fmax(0, wake - unix_time()) * 1e9};
    int count = epoll_pwait2(poller, ready, 64, &wait, NULL);
    now = unix_time();
    for (int i = 0; i < count; i++) {
      if (ready[i].data.ptr) {
        receive(ready[i].data.ptr);
      } else {
        adopt(accept(listener, NULL, NULL));
      }
    }
  }
}

static void print_histograms(void) {
  for (int i = 0; i < OPS; i++) {
    if (ops[i].awaited[ANSWER]) record(&ops[i], INFINITY);
  }
  for (int second = 0; second < seconds; second++) {
    for (int is_ack = 0; is_ack < 2; is_ack++) {
      printf("%s %d", is_ack ? "ack" : "page", second);
      for (int bin = 0; bin < BINS; bin++) {
        uint32_t count = histograms[second][is_ack][bin];
        if (count) printf(" %d:%u", bin, count);
      }
      puts("");
    }
  }
}

int main(int argc, char **argv) {
  const char *names[] = {"gateway", "store", "log", "control", "load"};
  for (role = GATEWAY; argc == 3 && role <= LOAD && strcmp(argv[1], names[role]);) role++;
  errno = EINVAL;
  if (argc != 3 || role > LOAD) fail("usage: bare load|gateway|store|log|control INDEX");
  self = atoi(argv[2]);
  first_port = atoi(setting("PORT"));
  begin = atof(setting("BEGIN"));
  seconds = atoi(setting("SECONDS"));
  rate = atof(setting("RATE"));
  feed_copies = atoi(setting("FEED_COPIES"));
  teams = atoi(setting("TEAMS"));
  content_nodes = fmin(atoi(setting("CONTENT")), 8);
  delay = atof(setting("DELAY_US")) / 1e6;
  histograms = calloc(seconds, sizeof *histograms);
  signal(SIGPIPE, SIG_IGN);
  prctl(PR_SET_TIMERSLACK, 10000);
  srand(self + 1);
  srand48(self + 1);

  poller = epoll_create1(0);
  int listener = listen_for_peers();
  if (role == LOAD) dial(GATEWAY, "GATEWAY");
  if (role == GATEWAY) dial(CONTROL, "CONTROL");
  if (role == GATEWAY) dial(STORE, "STORE");
  if (role == GATEWAY || role == STORE || role == LOG) dial(LOG, "LOG");
  play(listener);
  if (role == LOAD) print_histograms();
}
