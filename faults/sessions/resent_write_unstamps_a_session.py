"""A session reads in the west, posts there, and sends that post again to the east, as a client does whose answer was slow or lost.
It sends the header that it had before the post. Then every disk is put back from a copy, and the log grows again. The session should get 409.
But the duplicate mixed positions that two sides had stamped, which erases the stamp (EraStamps.add), so it is answered without its post.
control: the session's first read is in the east."""

import time

from clients_lib import CONTROL, main, warm
from fs import checkin, until
from lost_lib import with_all_disks

H = "Feedshift-Session"
WEST = "west-gateway-1"


def body(c):
    def write():
        reader = "east-gateway-1" if CONTROL else WEST
        until(lambda: c.get("/v1/users/51/feed", reader)[0] == 200, 30)
        session = {H: c.get("/v1/users/51/feed", reader)[2][H]}
        c.save([checkin(51, 1)], WEST)  # its answer is lost
        time.sleep(1.5)
        status, counts, headers = c.post([checkin(51, 1)], headers=session)
        if status != 200 or counts["duplicates"] != 1:
            raise RuntimeError("the repeat got %s %s" % (status, counts))
        return {H: headers[H]}

    warm(c)
    c.save([checkin(51, 100)], WEST)
    time.sleep(2)
    session = with_all_disks(c, write)
    c.save([checkin(51, number) for number in range(2, 12)], WEST)
    time.sleep(3)

    def read():
        status = c.get("/v1/users/51/posts/1", headers=session)[0]
        return status != 503 and status

    got = until(read, 30)
    return got == 409, f"a session whose post was lost with both sides' disks got {got} for it, where 409 is due"


main(body)
