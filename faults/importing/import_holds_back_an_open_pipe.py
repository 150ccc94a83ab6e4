"""Events are written into a pipe that stays open, and the import then gets SIGTERM.

Right: whole events are saved while the pipe is open, even with half a line behind them. SIGTERM saves all that was written, or names what it could not.
An export or gzip data waits for its checksum, and an invalid event ends the import at once.
Usage: SCRIPT bin/feedshift.
"""

import gzip
import itertools
import json
import os
import subprocess
import time

from apps_lib import running
from fs import checkin, until
from importing_lib import desk, verdict
from operator_lib import main, say


def lines(actor, ids):
    return "".join(json.dumps(checkin(actor, id)) + "\n" for id in ids).encode()


def body(bin, control):
    with desk(bin) as d:

        def saved(actor):
            return d.read("/v1/users/%d/counters?viewer=%d" % (actor, actor))["checkins"]

        def importing(source="-"):
            return running([*d.importing, source], stdin=subprocess.PIPE, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, bufsize=0)

        def is_saved_after(process, data, actor, count):
            process.stdin.write(data)
            return until(lambda: saved(actor) == count, 15, 0.02)

        def ending(process):
            until(lambda: process.poll() is not None, 30)
            process.kill()
            outcome = process.wait(), process.stdout.read().decode()
            say(*outcome)
            return outcome

        checks = {}
        with importing() as process:
            checks["three lines of an open pipe are saved"] = is_saved_after(process, lines(1, range(3)), 1, 3)
            more, began = lines(1, range(3, 5)), time.time()
            checks["a line does not wait for the rest of the next"] = is_saved_after(process, more[:-20], 1, 4)
            say("that line took %.2f s" % (time.time() - began))
            process.stdin.write(more[-20:] + lines(1, range(5, 500)))
            process.terminate()
            checks["SIGTERM saves all that was written"] = ending(process)[0] == 143 and saved(1) == 500
        with importing() as process:
            is_saved_after(process, lines(2, [1]), 2, 1)
            process.stdin.write(lines(2, [2, 3])[:-20])
            process.terminate()
            code, said = ending(process)
            checks["a line that SIGTERM cuts is named"] = code == 1 and "line 3" in said and saved(2) == 2
        with importing() as process:
            process.stdin.write(lines(3, [1]) + b'{"id":2}\n')
            code, said = ending(process)
            checks["an invalid event ends the import at once"] = code == 1 and "line 2" in said and saved(3) == 1
        with importing() as process:
            is_saved_after(process, lines(4, [0]), 4, 1)
            process.terminate()
            try:
                for written in itertools.count(1):  # noqa: B007
                    process.stdin.write(lines(4, [written]))
                    time.sleep(0.01)
            except BrokenPipeError:
                checks["a writer that goes on is told by a failed write"] = ending(process)[0] == 143 and saved(4) == written
        os.mkfifo(d.top + "/pipe")
        with importing(d.top + "/pipe") as process, open(d.top + "/pipe", "wb", buffering=0) as pipe:
            pipe.write(lines(5, [1]))
            checks["a named pipe's line is saved"] = until(lambda: saved(5) == 1, 15)

        export = d.run(bin, "export", "--dir", d.top + "/dev", check=True).stdout.encode()
        for name, data in ("a changed export", export.replace(b'"actor":"5"', b'"actor":"6"')), ("cut gzip data", gzip.compress(lines(6, range(9)))[:-8]):
            with importing() as process:
                process.stdin.write(data)
                process.stdin.close()
                checks["nothing of %s is saved" % name] = ending(process)[0] == 1 and saved(6) == 0
        with importing() as process:
            process.stdin.write(export)
            process.stdin.close()
            checks["a sound export is taken"] = ending(process)[0] == 0
        return verdict(checks)


main(body)
