"""An archive is moved by docs/archive.md, and segments are archived between the first copy and the restarts. A log node then does not become ready.

Right: every node becomes ready, and fresh writes and reads go on. Control: the first copy has all objects.
"""

import glob
import signal
import subprocess
import time

from erasure_lib import Archived
from fs import checkin, until
from operator_lib import main, say
from restore_lib import LONE, ONE, fill_log, objects
from sides_lib import brief, need, posts


def body(bin, control):
    with Archived(bin, LONE, *ONE) as c:

        def unready():
            return {name: answer[1][:200] for name in c.names() if (answer := c.monitor(name, "/readyz"))[0] != 200}

        def copy():
            subprocess.run(["cp", "-au", c.archive + "/.", c.archive + "-new"], check=True)

        copy()
        fill_log(c, 45)
        need(until(lambda: len(objects(c.archive)) >= 15, 30), "nothing is archived")
        time.sleep(2)
        if control:
            copy()
        c.edit(lambda f: f["archive"]["east"].update(folder=c.archive + "-new"))
        c.spread()
        for name in c.names():
            c.stop(name, how=signal.SIGTERM)
            (own,) = glob.glob("cluster-*/" + name, root_dir=c.archive)
            subprocess.run(["cp", "-a", "--parents", own, c.archive + "-new"], cwd=c.archive, check=True)
            c.start(name)
            if not until(lambda: not unready(), 20):
                break
        late, wrote, read = unready(), c.call("e1", "POST", "/v1/events", [checkin(5, 1)]), posts(c, "e1", 5)
        say(*("\n" + c.log(name)[-500:] for name in late))
        until(lambda: not unready(), 10)
        return not late and wrote[0] == read[0] == 200, "not ready: %s; write %s; read %s; 10 s later: %s" % (
            late,
            brief(wrote),
            brief(read),
            unready(),
        )


main(body)
