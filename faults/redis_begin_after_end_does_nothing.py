"""`move.py begin` exits with 0 only if the rows can then be copied.

Usage: SCRIPT bin/feedshift. Needs redis-server, and /usr/bin/python3 with redis.
"""

import os
import subprocess

from apps_lib import folder, running, shipped
from operator_lib import main

PORT = 7001


def body(bin, _):
    with folder() as top, running(["redis-server", "--bind", "127.0.0.1", "--port", str(PORT), "--dir", top], PORT, stdout=subprocess.DEVNULL):
        move, env = ["/usr/bin/python3", shipped(bin, "docs/redis/move.py")], dict(os.environ, REDIS_URL="redis://127.0.0.1:%d" % PORT)
        codes = [subprocess.run([*move, step], env=env, timeout=30).returncode for step in ("begin", "begin", "end", "begin")]
        return codes == [0, 0, 0, 1], "begin, begin, end and begin exited with %s" % codes


main(body)
