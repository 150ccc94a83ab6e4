"""Two of the west's control nodes are paused for 55 s. Its log goes on taking 3,000 posts a second, which is under the sized peak, by
authors with 44 followers. The east has no fault, so it must serve throughout, and show its own events within 3 s.
The control has the same writes, and parts the sides by cutting the link instead."""

import signal

from operator_lib import main
from outage_lib import outage


def send(how):
    return lambda c: [c.procs[name].send_signal(how) for name in ("c1", "c2")]


main(lambda bin, control: outage(bin, control, send(signal.SIGSTOP), send(signal.SIGCONT)))
