"""An upgrade of a 0.9.0 cluster is rehearsed on copies (cp) of its data folders. e1's was taken first, and e1 ran again afterwards.
In the copy, e2 and e3 find out that they are copies, and store their refusals. After 75 s e1 claims the archive all the same,
and then counts as the one witness that e2 and e3 need. A purge in the copy destroys the original's posts on all three replicas.

Right: the original keeps its posts. Control: e1's folder is copied with the others. OLD_FEEDSHIFT may name a built launcher of 0.9.0.
"""

import contextlib
import glob
import os
import shutil
import signal

from erasure_lib import SECRET, Archived, data, deletes, holders, owners, said, secrets
from fs import until
from operator_lib import main, say
from pairs_lib import EAST, ONE, need, start_all
from release_lib import built
from restore_lib import fill_log


def body(bin, control):
    earlier = contextlib.nullcontext(os.environ["OLD_FEEDSHIFT"]) if "OLD_FEEDSHIFT" in os.environ else built("18468e4a")
    with earlier as old, Archived(old, EAST, *ONE) as c:

        def copy(*names):
            c.stop(*names, how=signal.SIGTERM)
            for name in names:
                if not os.path.exists(data(c) + "-copy/" + name):
                    shutil.copytree(data(c) + "/" + name, data(c) + "-copy/" + name)

        def start(names):
            start_all(c, names)
            c.await_ready()

        posts = secrets(10, first=100)
        c.save(posts, "e1")
        fill_log(c, 46, rounds=0)
        need(until(lambda: not glob.glob(data(c) + "/*/log-0/raft/*00001.log"), 90), "the first segments were not archived")
        if not control:
            copy("e1")
            start(["e1"])
        copy(*c.names())
        os.rename(data(c), data(c) + "-original")
        os.rename(data(c) + "-copy", data(c))
        c.bin = bin
        start(c.names())
        c.save(deletes(posts), "e1")
        say("the owners:", until(lambda: owners(c.archive), 85))
        say("the copy's purge:", said(c.run("purge", "--wait", "--patience", "8")))

        c.stop(*c.names(), how=signal.SIGTERM)
        shutil.rmtree(data(c))
        os.rename(data(c) + "-original", data(c))
        start(c.names())
        kept = c.must("export").stdout.count(SECRET)
        return kept == len(posts), "the original's export has %d of its %d texts, and %d objects hold them" % (kept, len(posts), len(holders(c.archive)))


main(body)
