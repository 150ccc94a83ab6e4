"""Small writes as fast as a side can take them leave the other more than 10 s of work after a partition, and its reads then get 503.

Each request has 12 follows. Right: the west gains half a second each second after the heal, and fails no call.
With `control` the link stays up.
"""

from move_lib import main
from partition_lib import flood_in_a_partition

main(lambda: flood_in_a_partition(32, follows=12))
