"""One operator's `refill` waits for a cut link, and another starts the refill over. The second one ends, and the first command waits for its own lineage without end.

Right: the first command exits with 1, and says that its refill was called off. Control: nobody starts over, and it exits with 0.
"""

from concurrent.futures import ThreadPoolExecutor

from fs import checkin, until
from operator_lib import main
from sides_lib import EAST, ROW, WEST, Sides, need, posts, put_back, said, start_all, write


def body(bin, control):
    with Sides(bin, EAST + WEST, *ROW) as c, ThreadPoolExecutor() as pool:
        west = c.names("west")

        def refill(*flags):
            return pool.submit(c.run, "refill", "--dc", "west", *flags, timeout=150)

        def await_orders(count):
            need(until(lambda: all(c.log(name).count("Starting " + name) >= starts + count for name in west), 60), "the nodes do not restart")

        write(c, "e1", [checkin(5, 1)])
        c.stop(*west)
        put_back(c, west)
        start_all(c, west)
        starts = c.log(west[0]).count("Starting " + west[0])
        c.cut()
        first = refill()
        await_orders(1)
        if not control:
            second = refill("--again")
            await_orders(2)
        c.heal()
        if not control:
            need(second.result().returncode == 0, "the second refill fails: " + said(second.result()))
        result = first.result()
        has_ended = result.returncode == 0 if control else result.returncode == 1 and "called this refill off" in result.stderr
        return has_ended and posts(c, "w1", 5)[1] == [1], "the first command gave " + said(result)


main(body)
