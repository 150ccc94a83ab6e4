"""A cluster has once come back by `refill --alone` and a refill of the other side. Later, in a partition, one side abandons the other,
and that one gets `refill --alone`. The survivor's old list of refills makes it pass for a lone one too, so the lineages decide.

Right: the abandoned side stops when they meet, as the runbook says. Control: the cluster has had no earlier refills.
The survivor is the side with the lower lineage, which its sessions show. For an operator that is one time in two.
"""

import base64
import contextlib

from fs import checkin, until
from operator_lib import main, say
from sides_lib import APART, ROW, Sides, brief, need, posts, put_back, said, start_all, write
from wired_lib import ip


@contextlib.contextmanager
def out_of_reach(c, dc):
    """The operator is on the other side of the cut."""
    for name in c.names(dc):
        ip("route add blackhole " + c.node(name)["host"])
    yield
    for name in c.names(dc):
        ip("route del blackhole " + c.node(name)["host"])


def refill_alone(c, dc, other):
    lost = c.names(dc, "log")[1:]
    c.stop(*lost)
    put_back(c, lost)
    start_all(c, lost)
    with out_of_reach(c, other):
        say(said(c.must("refill", "--dc", dc, "--alone")))


def issuer(session):
    number = 0
    for place, byte in enumerate(base64.urlsafe_b64decode(session + "==")[2:]):
        number |= (byte & 127) << 7 * place
        if byte < 128:
            break
    return ((number >> 1 ^ -(number & 1)) % 2**64) >> 32


def body(bin, control):
    with Sides(bin, [line.replace("w", "e", 1).replace("west", "east") for line in APART] + APART, *ROW) as c:
        write(c, "e1", [checkin(5, 1)])
        need(until(lambda: posts(c, "w1", 5)[1] == [1], 20), "the west lacks the post")
        if not control:
            c.cut()
            refill_alone(c, "east", "west")
            c.heal()
            say(said(c.must("refill", "--dc", "west")))
        survivor, gone = sorted(("east", "west"), key=lambda dc: issuer(write(c, dc[0] + "1", [checkin(6, ord(dc[0]))])))
        c.cut()
        say(said(c.must("abandon", "--dc", gone)))
        write(c, survivor[0] + "1", [checkin(5, 2)])
        refill_alone(c, gone, survivor)
        c.heal()
        need(until(lambda: any("has stopped" in brief(posts(c, gateway, 5)) for gateway in ("e1", "w1")), 30), "neither side stops")
        kept, other = posts(c, survivor[0] + "1", 5), posts(c, gone[0] + "1", 5)
        return kept[1] == [1, 2], "the survivor gives %s, and the side that it had abandoned gives %s" % (brief(kept), brief(other))


main(body)
