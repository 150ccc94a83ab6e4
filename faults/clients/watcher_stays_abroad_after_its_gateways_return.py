"""A client's fallbacks are "used only while the nearest ones fail", and a watcher gets an event within a second of a change, with its viewer's writes.

Trigger: both near gateways are down for a moment, so a watcher opens again in the other data center. They return, and serve for 25 s. Then the link
is cut, and the viewer likes the watched post through the same client. Both clients are tried.
Right: the watcher shows that like within 10 s, as a read of the same session does.
In the control, the near gateways restart one at a time.
"""

import time

from clients_lib import urls, warm
from fs import Cluster, until
from operator_lib import SetUp, main
from programs_lib import Program

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;

public class App {
  static volatile long watched = -1;

  static List<URI> urls(String list) {
    return Arrays.stream(list.split(",")).map(URI::create).toList();
  }

  public static void main(String[] args) throws Exception {
    PostId post = new PostId(1, 1);
    List<Long> none = List.of();
    Session session = Feedshift.builder(urls(args[0]), args[2]).fallbacks(urls(args[1])).build().session().viewer(5);
    CounterWatch watch = session.watchCounters(none, none, List.of(post));
    watched = watch.next().orElseThrow().post(post).likes();
    new Thread(() -> {
      try {
        while (true) watched = watch.next().orElseThrow().post(post).likes();
      } catch (InterruptedException e) {
      }
    }).start();
    System.out.println(watched);
    System.in.read();
    session.save(Event.of(5, 1, Instant.now()).like(post));
    long read = session.counters(none, none, List.of(post)).post(post).likes();
    Thread.sleep(10_000);
    System.out.println(List.of(read, watched));
  }
}
"""

TYPESCRIPT = """
import { Feedshift } from "feedshift-client";
const [near, far, token] = process.argv.slice(1), post = { author: 1, id: 2 };
const session = new Feedshift({ gateways: near.split(","), fallbacks: far.split(","), token }).session({ viewer: 6 });
const watch = session.watchCounters({ posts: [post] });
let watched = (await watch.next()).value.posts["1:2"].likes;
(async () => { for await (const counters of watch) watched = counters.posts["1:2"].likes; })();
console.log(watched);
await new Promise((resolve) => process.stdin.once("data", resolve));
await session.save({ actor: 6, id: 1, time: Date.now(), type: "like", post });
const read = (await session.counters({ posts: [post] })).posts["1:2"].likes;
await new Promise((resolve) => setTimeout(resolve, 10_000));
console.log(JSON.stringify([read, watched]));
"""


def body(bin, control):
    with Cluster(bin, "--memory-gb", "4.5") as c:
        warm(c)
        args, near = (urls(c, "east"), urls(c, "west"), c.file["app_token"]), c.names("east", "gateway")
        with Program("java", bin, c.top, JAVA, *args) as one, Program("typescript", bin, c.top, TYPESCRIPT, *args) as other:
            apps = one, other
            if [app.hear() for app in apps] != [0, 0]:
                raise SetUp("the watchers did not open")
            for names in [[name] for name in near] if control else [near]:
                c.kill(*names)
                time.sleep(2)
                for name in names:
                    c.start(name)
                if not until(lambda: all(c.get("/readyz", name)[0] == 200 for name in near), 60):
                    raise SetUp("the near gateways did not return")
                time.sleep(12 if control else 25)
            if c.run("local", "partition").returncode:
                raise SetUp("the link was not cut")
            time.sleep(5)
            for app in apps:
                app.tell()
            outcomes = [(app.language, *app.hear()) for app in apps]
        if any(read != 1 for _, read, _ in outcomes) or c.get("/v1/users/5/counters")[1]["likes"] != 1:
            raise SetUp("the likes were not saved in the east: %s" % outcomes)
        return all(watched == 1 for *_, watched in outcomes), "; ".join("%s read %d like, and 10 s later its watcher showed %d" % each for each in outcomes)


main(body)
