"""A node that started before its clock was set exited with 2, and the systemd unit never restarts it after that code.

Usage: SCRIPT bin/feedshift [control]. Needs openssl. It starts one node, under a supervisor that acts like the unit.
A certificate that begins in 15 s stands for a clock that is behind until then. In the control run it has already begun.
"""

from cert_lib import CA, DAY, FLAGS, LINES, Pki
from fs import until
from operator_lib import Deployed, main


def body(bin, is_control):
    class OneNode(Deployed):
        def names(self, *_, **__):
            return ["e1"]

        def shrink(self):
            super().shrink()
            pki = Pki(self)
            pki.issue("root", None, 90 * DAY, CA)
            pki.issue("leaf", "root", 90 * DAY, begins=-60 if is_control else 15)
            pki.serve(["root"], ["leaf"], field="tls")

        def await_ready(self, **_):
            pass

    with OneNode(bin, LINES, *FLAGS) as c:
        runs = until(lambda: c.monitor("e1", "/healthz")[0] == 200, 25)
        return runs, "the node %s, and its exit codes were %s" % ("runs" if runs else "is still down", c.exits["e1"])


main(body)
