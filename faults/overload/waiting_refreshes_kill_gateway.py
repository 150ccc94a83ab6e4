"""A gateway dies of OutOfMemoryError when 1,100 clients are refreshing a busy feed just as the link between the data centers is cut.
Their sessions have a write in the west, so the reads wait. Each holds its two decoded tokens and a row of 1,051 entries, about 180 KB,
where the bound on waiting reads assumes 16 KB. The cut is tried up to six times.
control: the same clients, sessions and cuts, but they read the feed's second page with a plain cursor."""

import asyncio
import collections
import resource
import time

from clients_lib import CONTROL, main, warm
from fs import alive, checkin, until

CLIENTS, GATEWAY = 1100, "east-gateway-2"


async def rush(c, path, round, seen):
    async def client(i, reader, writer):
        try:
            await asyncio.sleep(1.2 * i / CLIENTS)
            writer.write(request)
            head = await reader.readuntil(b"\r\n\r\n")
            seen[head[9:12].decode()] += 1
        except (OSError, EOFError):
            seen["no answer"] += 1
        writer.close()

    connections = [await asyncio.open_connection(*c.address(GATEWAY)) for _ in range(CLIENTS)]
    c.run("local", "partition")
    session = c.post([checkin(77, round)], "west-gateway-1")[2]["Feedshift-Session"]
    request = ("GET %s HTTP/1.1\r\nHost: x\r\nAuthorization: Bearer %s\r\nFeedshift-Session: %s\r\n\r\n" % (path, token, session)).encode()
    await asyncio.wait([asyncio.create_task(client(i, *x)) for i, x in enumerate(connections)], timeout=30)


def body(c):
    global token
    token, now, feed = c.file["app_token"], int(time.time() * 1000), "/v1/restaurants/9/feed"
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    warm(c)

    def post(first, end):
        c.save([dict(checkin(5000 + i % 50, i, 9), time=now + 130 * i) for i in range(first, end)])
        until(lambda: c.checkins(9) == end, 30)

    def page(path):
        return until(lambda: (lambda r: r[0] == 200 and r[1])(c.get(path)), 30)

    post(0, 1000)
    path = feed + "?newer_than=" + page(feed)["top"]
    post(1000, 1990)
    path = feed + "?cursor=" + page(feed)["next"] if CONTROL else path + "&cursor=" + page(path)["next"]
    pid, seen = c.node(GATEWAY)["pid"], collections.Counter()
    for round in range(1, 7):
        for _ in range(600):
            c.get(path, GATEWAY)
        asyncio.run(rush(c, path, round, seen))
        c.run("local", "heal")
        print(round, dict(seen), flush=True)
        if not alive(pid):
            return False, "%s died at cut %d, with URLs of %d bytes: %s" % (GATEWAY, round, len(path), c.log(GATEWAY).strip().splitlines()[-1])
        time.sleep(4)
    return True, "the gateway outlived six cuts, and answered %s" % dict(seen)


main(body)
