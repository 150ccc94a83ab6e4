"""With the link up, live batches from many connections come faster than the other side applies them, and its reads get 503.

Right: the west refuses no read as stale (rule 7), and has caught up when the callers stop. With `control` there is one caller.
"""

from move_lib import CONTROL, main
from partition_lib import flood

main(lambda: flood(1 if CONTROL else 200, is_parted=False))
