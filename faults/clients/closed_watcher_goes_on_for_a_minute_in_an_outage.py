"""A watcher runs "until you close it" in Java, where `next` is then empty, and until "the signal fires" in TypeScript (docs/streams.md, In the clients).

Trigger: the only gateway is down, so the watcher is trying to open again. The app then closes it, as when its user leaves the screen.
Right: the waiting call ends within 5 s, with no error.
In the control, the gateway stays up.
"""

import time

from apps_lib import Dev, folder
from operator_lib import SetUp, main
from programs_lib import Program

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.util.*;

public class App {
  static volatile long closedAt;

  public static void main(String[] args) throws Exception {
    CounterWatch watch = Feedshift.builder(List.of(URI.create(args[0])), args[1]).build().session().watchCounters(List.of(1L), List.of(), List.of());
    watch.next().orElseThrow();
    new Thread(() -> {
      new Scanner(System.in).nextLine();
      closedAt = System.currentTimeMillis();
      watch.close();
    }).start();
    System.out.println(0);
    boolean threw = false;
    try {
      while (watch.next().isPresent()) {}
    } catch (FeedshiftException e) {
      threw = true;
    }
    System.out.println(List.of((System.currentTimeMillis() - closedAt) / 1000, threw));
  }
}
"""

TYPESCRIPT = """
import { Feedshift } from "feedshift-client";
const [url, token] = process.argv.slice(1), leave = new AbortController();
let closedAt, threw = false;
process.stdin.once("data", () => ((closedAt = Date.now()), leave.abort()));
try {
  for await (const _ of new Feedshift({ gateways: [url], token }).session().watchCounters({ users: [1] }, leave.signal)) console.log(0);
} catch {
  threw = true;
}
console.log(JSON.stringify([Math.floor((Date.now() - closedAt) / 1000), threw]));
"""


def body(bin, control):
    with folder() as top, Dev(bin, top) as dev:
        with Program("java", bin, top, JAVA, dev.url, dev.token) as one, Program("typescript", bin, top, TYPESCRIPT, dev.url, dev.token) as other:
            apps = one, other
            if [app.hear() for app in apps] != [0, 0]:
                raise SetUp("the watchers did not open")
            if not control:
                dev.stop()
            time.sleep(3)
            for app in apps:
                app.tell()
            outcomes = [(app.language, *app.hear()) for app in apps]
    saw = ["%s ended %d s after its close%s" % (language, seconds, ", with an error" * threw) for language, seconds, threw in outcomes]
    return all(seconds < 5 and not threw for _, seconds, threw in outcomes), "; ".join(saw)


main(body)
