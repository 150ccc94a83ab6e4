"""Users 51 and 52 share one request of a Batcher, which is lost with the east. 52's home feed gets 409, for which docs/client.md asks nothing
of the app. 51's read with no viewer gets 409, and the app calls noteLossHeard(51, token) as it should. That must not wipe what 52 has heard,
or 52 gets a second 409 after sending the post again.

Usage: SCRIPT bin/feedshift. Needs node and npm. The control is in the same run: for 61 and 62 the note comes before the home feed.
"""

import json
import subprocess

from apps_lib import running, typescript
from clients_lib import main, urls, warm
from lost_lib import with_the_east

PROGRAM = """
import { Feedshift } from "feedshift-client";
import { once } from "node:events";
const [near, token] = process.argv.slice(1);
const feedshift = new Feedshift({ gateways: near.split(","), token }), batcher = feedshift.batcher(), tokens = {}, got = {};
const post = async (actor) => (tokens[actor] = await batcher.add({ actor, id: 1, time: 1767225600000, type: "checkin", restaurant: 7 }));
const read = (user, call) => call(feedshift.session({ token: tokens[user] })).then(() => 200, (e) => e.status ?? String(e)).then((s) => (got[user] ??= []).push(s));
const home = (user) => read(user, (session) => session.homeFeed(user).page());
const noted = async (user) => (await read(user, (session) => session.restaurantFeed(7).page()), feedshift.noteLossHeard(user, tokens[user]));
await once(process.stdin, "data");
for (const user of [51, 53, 55, 61]) await Promise.all([900 + user, user, user + 1].map(post));
const same = (a, b) => tokens[a].split(".")[0] === tokens[b].split(".")[0];
console.log(same(51, 52) && same(61, 62));
await once(process.stdin, "data");
for (const user of [51, 53, 55]) (await home(user + 1), await noted(user));
await noted(61);
await home(62);
for (const user of Object.keys(got).map(Number)) (await post(user), await home(user));
console.log(JSON.stringify(got));
"""


def body(c):
    warm(c)
    command = ["node", "--input-type=module", "-e", PROGRAM, "--", urls(c, "east"), c.file["app_token"]]
    with running(command, cwd=typescript(c.bin, c.top), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:

        def step():
            print(file=app.stdin, flush=True)
            return json.loads(app.stdout.readline())

        with_the_east(c, lambda: print("the requests are shared:", step()))
        got = step()
    if any(first != 409 for first, _ in got.values()):
        raise RuntimeError("the loss was not reported: %s" % got)
    return all(second == 200 for _, second in got.values()), "each user's reads before and after the resend: %s" % got


main(body)
