"""A watcher gets "another [event] within a second of any change", and "a client that reads slowly skips the values in between".

Trigger: a post gets ten likes a second for 40 s, and the app takes two seconds for each event, in the Java and in the TypeScript client.
Right: what the client gives at any time holds all likes that were saved 10 s before.
In the control, the app takes no time for an event.
"""

import bisect
import concurrent.futures
import time

from apps_lib import Dev, folder
from fs import T0
from operator_lib import SetUp, main
from programs_lib import Program

SECONDS, ALLOWED = 40, 10

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.util.*;

public class App {
  public static void main(String[] args) throws Exception {
    PostId post = new PostId(1, 1);
    Session session = Feedshift.builder(List.of(URI.create(args[0])), args[1]).build().session();
    try (CounterWatch watch = session.watchCounters(List.of(), List.of(), List.of(post))) {
      while (true) {
        System.out.println(watch.next().orElseThrow().post(post).likes());
        Thread.sleep(Long.parseLong(args[2]));
      }
    }
  }
}
"""

TYPESCRIPT = """
import { Feedshift } from "feedshift-client";
const [url, token, pause] = process.argv.slice(1);
for await (const counters of new Feedshift({ gateways: [url], token }).session().watchCounters({ posts: [{ author: 1, id: 1 }] })) {
  console.log(counters.posts["1:1"].likes);
  await new Promise((resolve) => setTimeout(resolve, Number(pause)));
}
"""


def body(bin, control):
    with folder() as top, Dev(bin, top) as dev, concurrent.futures.ThreadPoolExecutor() as pool:
        args = dev.url, dev.token, 0 if control else 2000
        with Program("java", bin, top, JAVA, *args) as one, Program("typescript", bin, top, TYPESCRIPT, *args) as other:
            if [one.hear(), other.hear()] != [0, 0]:
                raise SetUp("the watchers did not open")
            saved_at, end = [], time.time() + SECONDS

            def last_event(app):
                while time.time() < end - 3:
                    likes = app.hear()
                return app.language, likes, time.time()

            last = [pool.submit(last_event, app) for app in (one, other)]
            while time.time() < end:
                dev.save([{"id": 1, "actor": 100 + len(saved_at), "time": T0, "type": "like", "post": {"author": 1, "id": 1}}])
                saved_at.append(time.time())
                time.sleep(0.1)
            seen = [each.result(20) for each in last]
        ages = [max(0, at - saved_at[likes]) if likes < len(saved_at) else 0 for _, likes, at in seen]
        saw = [
            "%s gave %d likes when %d were saved, which is %.0f s old" % (language, likes, bisect.bisect(saved_at, at), age)
            for (language, likes, at), age in zip(seen, ages, strict=True)
        ]
        return max(ages) < ALLOWED, "; ".join(saw)


main(body)
