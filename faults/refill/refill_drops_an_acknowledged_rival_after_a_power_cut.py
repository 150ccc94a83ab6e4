"""After a real power cut, a refill drops an acknowledged event that two of its old logs hold, and exits with 0.

This is faults/refill/refill_drops_an_acknowledged_rival_past_the_followers_mark.py, with a power cut in place of SIGKILL.
In a partition the west acknowledges a like, and loses power 0.1 s later. It is started on old disks and vouched for, and takes another content under
that identity. Then two of the newest disks are put in, and it is refilled. Right: both likes count.
The west's disks are ext4 images, and the power cut is their shutdown without a flush. It needs loop devices and mkfs.ext4.
Control: the disks are synced just before the same cut.
"""

from loss_lib import run
from power_cut_lib import refill_with_newest_disks_of
from shapes_lib import isolate

isolate()
run(lambda: refill_with_newest_disks_of("w2", "w3"))
