"""`dev --dir D --token T` takes T, also if its nodes get the ports that they had two starts ago.

Usage: SCRIPT bin/feedshift. Needs a network namespace of its own. At each start, only one of the blocks of ports that `dev` draws from is free.
"""

import contextlib
import socket
import time

from apps_lib import Dev, folder
from operator_lib import main

BLOCKS = [10_240 + 96 * number for number in range(60)]


def body(bin, _):
    got = []
    with folder() as top:
        for token, free in ("one", BLOCKS[0]), ("two", BLOCKS[1]), ("one", BLOCKS[0]):
            with contextlib.ExitStack() as taken:
                for port in set(BLOCKS) - {free}:
                    taken.enter_context(socket.create_server(("127.0.0.1", port)))
                with Dev(bin, top, "--dir", top + "/d", token=token) as dev:
                    got.append(dev.get("/v1/users/1/feed")[0])
                    time.sleep(3)
    return got == [200] * 3, "calls with each start's --token got %s" % got


main(body)
