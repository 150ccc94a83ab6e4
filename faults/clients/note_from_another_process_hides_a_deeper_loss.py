"""User 51 saves two posts through a batcher, and a restore loses the second. Another client gets the 409.
A second restore loses the first post too, before the batcher has saved anything, and only then does the app call noteLossHeard. 51 must be told again, and only once.

Usage: SCRIPT bin/feedshift [control]. Needs node and npm. The control has no second restore, so 51 must not be told again.
"""

import subprocess

from apps_lib import running, typescript
from clients_lib import CONTROL, main, urls, warm
from lost_lib import with_all_disks

PROGRAM = """
import { Feedshift } from "feedshift-client";
import { createInterface } from "node:readline";
const [near, token] = process.argv.slice(1);
const feedshift = new Feedshift({ gateways: near.split(","), token }), batcher = feedshift.batcher();
const reader = new Feedshift({ gateways: near.split(","), token });
let note;
const verbs = {
  post: (id) => batcher.add({ actor: 51, id, time: Date.now(), type: "checkin", restaurant: 7 }),
  read: (token) => reader.session({ token, viewer: 51 }).homeFeed(51).page().then(() => 200, (e) => ((note = e.lossReport ?? token), e.status)),
  note: () => feedshift.noteLossHeard(51, note),
};
for await (const line of createInterface({ input: process.stdin })) {
  const [verb, what] = line.split(" ");
  console.log(await verbs[verb](what));
}
"""


def body(c):
    warm(c)
    command = ["node", "--input-type=module", "-e", PROGRAM, "--", urls(c, "east"), c.file["app_token"]]
    with running(command, cwd=typescript(c.bin, c.top), stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as app:

        def ask(line):
            print(line, file=app.stdin, flush=True)
            return app.stdout.readline().strip()

        def read_and_note(token):
            status = int(ask("read " + token))
            if status == 409:
                ask("note")
            return status

        def first_loss():
            ask("post 1")
            token = with_all_disks(c, lambda: ask("post 2"), copy="later")
            warm(c)
            if ask("read " + token) != "409":
                raise RuntimeError("the first loss was not reported")

        if CONTROL:
            first_loss()
        else:
            with_all_disks(c, first_loss)
            warm(c)
        ask("note")
        got = [read_and_note(ask("post %d" % post)) for post in (3, 4)]
    return got == [200 if CONTROL else 409, 200], "51's reads after two more posts gave %s" % got


main(body)
