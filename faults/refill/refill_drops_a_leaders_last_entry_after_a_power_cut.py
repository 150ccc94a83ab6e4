"""As refill_drops_an_acknowledged_rival_after_a_power_cut, but of the newest disks the refill gets only the leader's.

Right: both likes that got 200 count. Control: the disks are synced just before the same cut.
"""

from loss_lib import run
from power_cut_lib import refill_with_newest_disks_of
from shapes_lib import isolate

isolate()
run(lambda: refill_with_newest_disks_of("w1"))
