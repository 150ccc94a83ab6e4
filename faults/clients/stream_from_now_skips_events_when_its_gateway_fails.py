"""A chain of stream calls "gives every saved event that matches", `now` means "what becomes visible from now on", and the clients fail over.

Trigger: a job begins as the manual does, with after=now and a wait of 30 s. Its gateway freezes during that first wait, and 20 likes are saved
through the other one, 5 s after the call began. Both clients are tried.
Right: the chain gives those likes, or the first call throws, so that the job knows.
In the control, the job first asks for a position with no wait, and the gateway freezes all the same.
"""

import concurrent.futures
import signal
import subprocess
import time

from apps_lib import FLAGS, side
from fs import T0
from operator_lib import Deployed, SetUp, main
from programs_lib import Program

LIKES, LAST_ACTOR = 20, 999

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;

public class App {
  public static void main(String[] args) throws Exception {
    EventStream likes = Feedshift.builder(Arrays.stream(args[0].split(",")).map(URI::create).toList(), args[1]).build().stream().types("like");
    String position = args[2].equals("control") ? likes.after(EventStream.NOW, Duration.ZERO).position() : EventStream.NOW;
    System.out.println(0);
    List<Long> actors = new ArrayList<>();
    try {
      while (!actors.contains(999L)) {
        EventStream.Page page = likes.after(position, Duration.ofSeconds(30));
        page.events().forEach(event -> actors.add(event.actor()));
        position = page.position();
      }
      System.out.println(actors);
    } catch (FeedshiftException told) {
      System.out.println("null");
    }
  }
}
"""

TYPESCRIPT = """
import { Feedshift } from "feedshift-client";
const [urls, token, how] = process.argv.slice(1);
const client = new Feedshift({ gateways: urls.split(","), token });
let position = how === "control" ? (await client.stream("now", { types: ["like"] })).position : "now";
console.log(0);
const actors = [];
try {
  while (!actors.includes(999)) {
    const page = await client.stream(position, { types: ["like"], waitSeconds: 30 });
    actors.push(...page.events.map((event) => Number(event.actor)));
    position = page.position;
  }
  console.log(JSON.stringify(actors));
} catch {
  console.log("null");
}
"""


def like(actor, id):
    return {"id": id, "actor": actor, "time": T0, "type": "like", "post": {"author": 1, "id": 1}}


def gateway_of(c, app):
    """The gateway to which the program has last sent a request."""
    lines = subprocess.run(["ss", "-HtnpiO", "state", "established"], capture_output=True, text=True, check=True).stdout.splitlines()
    ages = [
        (int(line.split("lastsnd:")[1].split()[0]) if "lastsnd:" in line else 0, name)
        for line in lines
        for name in c.names("east", "gateway")
        if "pid=%d," % app.process.pid in line and c.node(name)["url"].split("//")[1] in line.replace("]", "")
    ]
    if not ages:
        raise SetUp("the program has no connection to a gateway")
    return min(ages)[1]


def body(bin, control):
    with Deployed(bin, side("east"), *FLAGS, "--no-https", heap=300) as c, concurrent.futures.ThreadPoolExecutor() as pool:
        gateways, right, saw = c.names("east", "gateway"), True, []
        for run, (language, source) in enumerate((("java", JAVA), ("typescript", TYPESCRIPT))):
            urls = ",".join(c.node(name)["url"] for name in gateways)
            with Program(language, bin, c.top, source, urls, c.token(admin=True), "control" if control else "now") as app:
                app.hear()
                time.sleep(5)
                frozen = gateway_of(c, app)
                other = next(name for name in gateways if name != frozen)
                c.procs[frozen].send_signal(signal.SIGSTOP)
                c.save([like(100 + i, run) for i in range(LIKES)], other)
                outcome = pool.submit(app.hear)
                time.sleep(50)
                c.procs[frozen].send_signal(signal.SIGCONT)
                c.await_ready()
                c.save([like(LAST_ACTOR, run)], other)
                actors = outcome.result(60)
            got = None if actors is None else len(set(actors) - {LAST_ACTOR})
            right &= got in (None, LIKES)
            saw.append("%s %s" % (language, "threw" if got is None else "gave %d of the %d likes, and no error" % (got, LIKES)))
            time.sleep(4)
        return right, "; ".join(saw)


main(body)
