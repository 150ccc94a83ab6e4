"""Live batches from many connections leave the other side more than 10 s of work after a partition, and its reads then get 503.

The east has 200 callers, who send as fast as they are answered.
Right: the west gains half a second each second after the heal, and fails no call. With `control` the link stays up.
"""

from move_lib import main
from partition_lib import flood_in_a_partition

main(lambda: flood_in_a_partition(200))
