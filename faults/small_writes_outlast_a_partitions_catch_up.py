"""Small writes as fast as a side can take them leave the other more than 10 s of work after a partition, and its reads then get 503.

Requests of 12 follows are too small to be slowed. Right: the west has caught up 10 s after the heal, and refuses no read.
With `control` the link stays up.
"""

from move_lib import main
from partition_lib import flood_in_a_partition

main(lambda: flood_in_a_partition(32, follows=12))
