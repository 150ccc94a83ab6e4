"""Heavy live writes through a partition of under a minute leave the other side more than 10 s of work, and its reads then get 503.

Six callers send the east live batches as fast as they are answered.
Right: the west gains half a second each second after the heal, and fails no call. With `control` the link stays up.
"""

from move_lib import main
from partition_lib import flood_in_a_partition

main(lambda: flood_in_a_partition(6))
