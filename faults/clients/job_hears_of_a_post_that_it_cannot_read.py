"""Promise (docs/streams.md): "A job can therefore read a post as soon as it has heard of it", and both clients read the stream.

Trigger: a job's client has the east's gateways, and the west's as fallbacks. The link is cut, and the east's gateways restart. Meanwhile the job
hears of a new review through a fallback, and then asks the same client for that post. It is told that there is no such post, so an index that is
built as the manual says drops the post for good. Both clients are tried.
Right: the read gives the post, or fails as unavailable.
In the control, the job is the same but uses plain HTTP, and sends the stream's session with its read.
"""

import time

from clients_lib import urls, warm
from fs import T0, Cluster, until
from operator_lib import SetUp, main
from programs_lib import Program

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;

public class App {
  static List<URI> of(String urls) {
    return Arrays.stream(urls.split(",")).map(URI::create).toList();
  }

  public static void main(String[] args) {
    Feedshift client = Feedshift.builder(of(args[0]), args[2]).fallbacks(of(args[1])).retryFor(Duration.ofSeconds(20)).build();
    EventStream stream = client.stream().types("review");
    Session session = client.session();
    Scanner in = new Scanner(System.in);
    in.nextLine();
    EventStream.Page page = stream.after("start", Duration.ZERO);
    System.out.println(page.events().size());
    in.nextLine();
    SavedEvent event = page.events().get(0);
    try {
      System.out.println(session.post(new PostId(event.actor(), event.id())).isPresent() ? "\\"found\\"" : "\\"absent\\"");
    } catch (UnavailableException e) {
      System.out.println("\\"unavailable\\"");
    }
    in.nextLine();
    try {
      stream.after(page.position(), Duration.ZERO);
      System.out.println("\\"answered\\"");
    } catch (UnavailableException e) {
      System.out.println("\\"unavailable\\"");
    }
  }
}
"""

TYPESCRIPT = """
import { createInterface } from "node:readline";
import { Feedshift, UnavailableError } from "feedshift-client";
const [east, west, token] = process.argv.slice(1);
const client = new Feedshift({ gateways: east.split(","), fallbacks: west.split(","), token, retryForMs: 20000 });
const lines = createInterface({ input: process.stdin })[Symbol.asyncIterator]();
const say = (what) => console.log(JSON.stringify(what));
const orUnavailable = (error) => { if (error instanceof UnavailableError) return "unavailable"; throw error; };
const session = client.session();
await lines.next();
const page = await client.stream("start", { types: ["review"] });
say(page.events.length);
await lines.next();
const { actor, id } = page.events[0];
say(await session.post({ author: actor, id }).then((post) => (post ? "found" : "absent"), orUnavailable));
await lines.next();
say(await client.stream(page.position, { types: ["review"] }).then(() => "answered", orUnavailable));
"""

POST = "/v1/users/500/posts/1"


def body(bin, control):
    with Cluster(bin, "--memory-gb", "4.5") as c:
        args = urls(c, "east"), urls(c, "west"), c.file["admin_token"]
        admin = {"Authorization": "Bearer " + c.file["admin_token"]}
        with Program("java", bin, c.top, JAVA, *args) as java, Program("typescript", bin, c.top, TYPESCRIPT, *args) as node:
            apps = [] if control else [java, node]
            warm(c)
            if c.run("local", "partition").returncode:
                raise SetUp("the link was not cut")
            c.save([{"id": 1, "actor": 500, "time": T0, "type": "review", "restaurant": 1, "rating": 5, "text": "dosa"}], "west-gateway-1")
            if not until(lambda: all(c.get(POST, g)[0] == 200 for g in c.names("west", "gateway")), 20):
                raise SetUp("the west does not show the post")
            near = c.names("east", "gateway")
            c.kill(*near)
            status, page, headers = c.get("/v1/stream?types=review", "west-gateway-1", headers=admin)
            if status != 200 or any(app.ask("hear") != 1 for app in apps):
                raise SetUp("the job did not hear of the post")
            for gateway in near:
                c.start(gateway)
            if not until(lambda: all(c.get(POST, g)[0] == 404 for g in near), 40):
                raise SetUp("the east's gateways did not return")
            time.sleep(2)
            if control:
                status = c.get(POST, headers={"Feedshift-Session": headers["Feedshift-Session"]})[0]
                return status in (200, 503), "with the stream's session, the east answers %d" % status
            read = {app.language: app.ask("read") for app in apps}
            for app in apps:
                app.tell("go on")
            onward = {app.language: app.hear() for app in apps}
            abroad = c.get("/v1/stream?types=review&after=" + page["position"], "west-gateway-1", headers=admin)[0]
            return (
                "absent" not in read.values(),
                "the post that the job had heard of reads as %r. The stream's next page is %r, while the fallback gives %d"
                % (
                    read,
                    onward,
                    abroad,
                ),
            )


main(body)
