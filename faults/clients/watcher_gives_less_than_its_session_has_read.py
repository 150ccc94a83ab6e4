"""A session's counters fall from 5 to 1: it reads them abroad, and its open watcher then gives the near side's.

Promise (docs/streams.md, "A watcher belongs to its session"; CounterWatch: "Each counts as a read of its session"): a session's counters never fall.
Trigger: the link is cut, and a post has five likes in the west. A session watches it in the east. The near gateway pauses for one read of that
session, which the fallback answers with 5. The gateway goes on, and the post gets a like in the east. Both clients are tried.
Right: the watcher's next event has at least 5 likes.
Control: the last step is a plain read of the same session.
"""

import signal
import time

from fs import T0, until
from leaders_lib import need
from operator_lib import main
from programs_lib import Program
from sickness_lib import SmallRig

EAST, WEST = ["eg", "e1", "e2", "e3"], ["w1", "w2", "w3"]
LINES = ["eg east 1 gateway"] + [
    "%s %s 1 log,control,row%s" % (n, dc, ",gateway" * (n == "w1")) for dc, side in (("east", EAST[1:]), ("west", WEST)) for n in side
]

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.util.*;

public class App {
  public static void main(String[] args) throws Exception {
    PostId post = new PostId(1, 1);
    List<Long> none = List.of();
    Session session = Feedshift.builder(List.of(URI.create(args[0])), args[2]).fallbacks(List.of(URI.create(args[1]))).build().session();
    try (CounterWatch watch = session.watchCounters(none, none, List.of(post))) {
      for (Scanner in = new Scanner(System.in); in.hasNextLine(); ) {
        Counters counters = in.nextLine().equals("watch") ? watch.next().orElseThrow() : session.counters(none, none, List.of(post));
        System.out.println(counters.post(post).likes());
      }
    }
  }
}
"""

TYPESCRIPT = """
import { createInterface } from "node:readline";
import { Feedshift } from "feedshift-client";
const [east, west, token] = process.argv.slice(1);
const session = new Feedshift({ gateways: [east], fallbacks: [west], token }).session();
const subjects = { posts: [{ author: 1, id: 1 }] };
const watch = session.watchCounters(subjects);
for await (const line of createInterface({ input: process.stdin })) {
  const counters = line === "watch" ? (await watch.next()).value : await session.counters(subjects);
  console.log(JSON.stringify(counters.posts["1:1"].likes));
}
"""


def like(actor):
    return {"id": 1, "actor": actor, "time": T0, "type": "like", "post": {"author": 1, "id": 1}}


def body(bin, control):
    with SmallRig(bin, LINES, "--shards", "1", "--partitions", "1", "--store", "row") as c:

        def await_likes(gateway, likes):
            need(until(lambda: c.get(gateway, "/v1/users/1/posts/1/counters")[1] == {"likes": likes, "unlikes": 0}, 30), "%s lacks %d likes" % (gateway, likes))

        def ask(line):
            [app.tell(line) for app in apps]
            return [app.hear() for app in apps]

        args = c.node("eg")["url"], c.node("w1")["url"], c.token()
        with Program("java", bin, c.top, JAVA, *args) as java, Program("typescript", bin, c.top, TYPESCRIPT, *args) as node:
            apps = java, node
            c.cut(EAST, WEST)
            c.save([like(100 + i) for i in range(5)], "w1")
            time.sleep(6)
            await_likes("w1", 5), await_likes("eg", 0)
            need(ask("watch") == [0, 0], "the watchers do not begin in the east")
            c.procs["eg"].send_signal(signal.SIGSTOP)
            began = time.time()
            need(ask("read") == [5, 5], "the fallback did not answer")
            c.procs["eg"].send_signal(signal.SIGCONT)
            paused = time.time() - began
            c.save([like(200)], "eg")
            await_likes("eg", 1)
            later = ask("read" if control else "watch")
            return min(later) >= 5, "the gateway paused for %.1f s; both sessions read 5 likes, and were then given %d (Java) and %d (TypeScript)" % (
                paused,
                *later,
            )


main(body)
