"""In a batcher, an event that is refused for itself "fails its own future and no other". Until an upgrade ends, only comments and takedowns wait.

Trigger: a cluster of 0.11.0 is being upgraded, and one node still runs the old release. Among 200 users' likes, the app's batcher gets one comment.
Both clients are tried.
Right: all likes are saved.
In the control, the comment is invalid for another reason: it has no text.
"""

import signal

from apps_lib import FLAGS, side
from fs import until
from operator_lib import Deployed, SetUp, main
from programs_lib import Program
from release_lib import built

RELEASE_0_11_0, LIKES = "e0206a83", 200

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.time.Instant;
import java.util.*;
import java.util.concurrent.*;

public class App {
  public static void main(String[] args) throws Exception {
    PostId post = new PostId(1, 1);
    List<CompletableFuture<String>> likes = new ArrayList<>();
    CompletableFuture<String> comment = null;
    List<Event> events = new ArrayList<>();
    for (int i = 0; i < 200; i++) events.add(Event.of(100 + i, 1, Instant.now()).like(post));
    Event early = Event.of(7, 1, Instant.now()).comment(post, args[2].isEmpty() ? null : args[2]);
    try (Batcher batcher = Feedshift.builder(List.of(URI.create(args[0])), args[1]).build().batcher()) {
      for (Event event : events) {
        likes.add(batcher.add(event));
        if (likes.size() == 100) comment = batcher.add(early);
      }
    }
    int status = comment.handle((token, failure) -> failure instanceof RefusedException refusal ? refusal.status() : 0).join();
    System.out.println(List.of(status, likes.stream().filter(CompletableFuture::isCompletedExceptionally).count()));
  }
}
"""

TYPESCRIPT = """
import { Feedshift } from "feedshift-client";
const [url, token, text] = process.argv.slice(1), post = { author: 1, id: 2 };
const batcher = new Feedshift({ gateways: [url], token }).batcher();
const add = (event) => batcher.add({ id: 2, time: Date.now(), post, ...event }).then(() => 0, (refusal) => refusal.status);
const comment = add({ actor: 7, type: "comment", text: text || null });
const likes = await Promise.all(Array.from({ length: 200 }, (_, i) => add({ actor: 100 + i, type: "like" })));
console.log(JSON.stringify([await comment, likes.filter(Boolean).length]));
"""


def body(bin, control):
    with built(RELEASE_0_11_0) as old, Deployed(old, side("east"), *FLAGS, "--no-https", heap=300) as c:
        for name in c.names():
            if name != "e3":
                c.stop(name, how=signal.SIGTERM)
                c.bins[name] = bin
                c.start(name)
                c.await_ready()
        right, saw = True, []
        for post, (language, source) in enumerate((("java", JAVA), ("typescript", TYPESCRIPT)), 1):
            with Program(language, bin, c.top, source, c.node("eg1")["url"], c.token(), "" if control else "Agreed") as app:
                status, failed = app.hear()
            if status != (400 if control else 501):
                raise SetUp("the comment got %d" % status)
            path = "/v1/users/1/posts/%d/counters" % post
            until(lambda: c.get("eg1", path)[1].get("likes") == LIKES, 4)
            saved = c.get("eg1", path)[1]["likes"]
            right &= saved == LIKES and not failed
            saw.append("%s failed %d of %d likes, and %d are saved" % (language, failed, LIKES, saved))
        return right, "; ".join(saw)


main(body)
