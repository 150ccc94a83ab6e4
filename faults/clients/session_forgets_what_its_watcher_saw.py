"""A session's calls "see all that its earlier calls wrote or saw, in either data center", also from its token. Counters never fall.

Trigger: the link is cut, and a post gets five likes in the east. A session sees them through watchCounters. The user's next request goes on from
session.token() in the west, and reads the same counters. Both clients are tried.
Right: that read gives five likes, or fails as unavailable.
In the control, the session sees the likes through counters.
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
  static Feedshift client(String urls, String token) {
    return Feedshift.builder(Arrays.stream(urls.split(",")).map(URI::create).toList(), token).retryFor(Duration.ofSeconds(5)).build();
  }

  public static void main(String[] args) throws Exception {
    PostId post = new PostId(1, 1);
    List<Long> none = List.of();
    Session session = client(args[0], args[2]).session();
    long first, later = -1;
    if (args[3].equals("watch")) {
      try (CounterWatch watch = session.watchCounters(none, none, List.of(post))) {
        first = watch.next().orElseThrow().post(post).likes();
      }
    } else {
      first = session.counters(none, none, List.of(post)).post(post).likes();
    }
    try {
      later = client(args[1], args[2]).resume(session.token()).counters(none, none, List.of(post)).post(post).likes();
    } catch (UnavailableException waits) {
    }
    System.out.println(List.of(first, later));
  }
}
"""

TYPESCRIPT = """
import { Feedshift, UnavailableError } from "feedshift-client";
const [east, west, token, how] = process.argv.slice(1);
const client = (urls) => new Feedshift({ gateways: urls.split(","), token, retryForMs: 5000 });
const subjects = { posts: [{ author: 1, id: 1 }] };
const session = client(east).session();
let first, later = -1;
if (how === "watch") {
  for await (first of session.watchCounters(subjects)) break;
} else {
  first = await session.counters(subjects);
}
try {
  later = (await client(west).session({ token: session.token }).counters(subjects)).posts["1:1"].likes;
} catch (error) {
  if (!(error instanceof UnavailableError)) throw error;
}
console.log(JSON.stringify([first.posts["1:1"].likes, later]));
"""


def body(bin, control):
    with Cluster(bin, "--memory-gb", "4.5") as c:
        warm(c)
        if c.run("local", "partition").returncode:
            raise SetUp("the link was not cut")
        c.save([{"id": 1, "actor": 100 + i, "time": T0, "type": "like", "post": {"author": 1, "id": 1}} for i in range(5)])
        time.sleep(4)
        for gateway, likes in ("east-gateway-1", 5), ("west-gateway-1", 0):
            if not until(lambda: c.get("/v1/users/1/posts/1/counters", gateway)[1] == {"likes": likes, "unlikes": 0}, 20):
                raise SetUp("%s does not show %d likes" % (gateway, likes))
        right, saw = True, []
        for language, source in ("java", JAVA), ("typescript", TYPESCRIPT):
            with Program(language, bin, c.top, source, urls(c, "east"), urls(c, "west"), c.file["app_token"], "read" if control else "watch") as app:
                first, later = app.hear()
            if first != 5:
                raise SetUp("the session saw %d likes in the east" % first)
            right &= later in (5, -1)
            saw.append("%s saw 5 likes, and then %s" % (language, "waited for them" if later < 0 else later))
        return right, "; ".join(saw)


main(body)
