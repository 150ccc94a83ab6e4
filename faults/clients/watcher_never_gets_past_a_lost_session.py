"""If a session's events were lost, "one read throws ... 409, and the session then goes on", and a damaged cookie makes "one read" throw 400.

Trigger: a user's cookie comes from before a restore, which a second cluster stands for, or is damaged. The user's screen watches counters, and the
app opens the watch again after each refusal, from session.token(). Both clients are tried.
Right: at most the first of five tries is refused, and a 409 has its lossReport.
In the control, the screen calls counters.
"""

from apps_lib import Dev, folder
from fs import checkin
from operator_lib import SetUp, main
from programs_lib import Program

JAVA = """
import feedshift.client.*;
import java.net.URI;
import java.util.*;

public class App {
  public static void main(String[] args) throws Exception {
    Feedshift client = Feedshift.builder(List.of(URI.create(args[0])), args[1]).build();
    List<Long> users = List.of(1L), none = List.of();
    List<String> outcomes = new ArrayList<>();
    String cookie = args[2];
    for (int i = 0; i < 5; i++) {
      Session session = client.resume(cookie).viewer(1);
      try {
        if (args[3].equals("watch")) {
          try (CounterWatch watch = session.watchCounters(users, none, List.of())) {
            watch.next().orElseThrow();
          }
        } else {
          session.counters(users, none, List.of());
        }
        outcomes.add("\\"ok\\"");
      } catch (RefusedException refusal) {
        outcomes.add("\\"" + refusal.status() + (refusal.status() == 409 && refusal.lossReport().isEmpty() ? " without a report" : "") + "\\"");
      }
      cookie = session.token();
    }
    System.out.println(outcomes);
  }
}
"""

TYPESCRIPT = """
import { Feedshift, RefusedError } from "feedshift-client";
let [url, token, cookie, how] = process.argv.slice(1);
const client = new Feedshift({ gateways: [url], token });
const outcomes = [];
for (let i = 0; i < 5; i++) {
  const session = client.session({ token: cookie, viewer: 1 });
  try {
    if (how === "watch") {
      for await (const _ of session.watchCounters({ users: [1] })) break;
    } else {
      await session.counters({ users: [1] });
    }
    outcomes.push("ok");
  } catch (refusal) {
    if (!(refusal instanceof RefusedError)) throw refusal;
    outcomes.push(refusal.status + (refusal.status === 409 && !refusal.lossReport ? " without a report" : ""));
  }
  cookie = session.token;
}
console.log(JSON.stringify(outcomes));
"""


def body(bin, control):
    with folder() as top:
        with Dev(bin, top) as old:
            old.save([checkin(1, 1)])
            status, _, headers = old.get("/v1/users/1/feed")
            if status != 200:
                raise SetUp("the first cluster does not serve")
            cookie = headers["Feedshift-Session"]
        right, saw = True, []
        with Dev(bin, top) as new:
            for kind, token, refusal in ("lost", cookie, "409"), ("damaged", cookie[:-3], "400"):
                for language, source in ("java", JAVA), ("typescript", TYPESCRIPT):
                    with Program(language, bin, top, source, new.url, new.token, token, "read" if control else "watch") as app:
                        outcomes = app.hear()
                    if not outcomes[0].startswith(refusal):
                        raise SetUp("the %s cookie was not refused: %s" % (kind, outcomes))
                    right &= outcomes == [refusal] + ["ok"] * 4
                    saw.append("%s, %s: %d of 5 refused, with %s" % (language, kind, 5 - outcomes.count("ok"), outcomes[0]))
        return right, "; ".join(saw)


main(body)
