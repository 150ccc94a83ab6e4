"""Live batches from many connections leave the other side more than 10 s of work after a partition, and its reads then get 503.

If each batch only waited a second, 200 callers would still write 20,000 follows a second.
Right: the west has caught up 10 s after the heal, and refuses no read. With `control` the link stays up.
"""

from move_lib import main
from partition_lib import flood_in_a_partition

main(lambda: flood_in_a_partition(200))
