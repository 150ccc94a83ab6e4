"""Every disk of both data centers is put back from a copy, so the cluster keeps its lineages and uses its later positions again.
A session whose post was saved after the copy should get 409. Once the log is as long as it was, it is answered without the post.
control: nothing is written after the disks are put back."""

import os
import shutil
import time

from clients_lib import CONTROL, main, warm
from fs import checkin, until


def body(c):
    warm(c)
    c.run("local", "down")
    data, copy = os.path.join(c.dir, "data"), os.path.join(c.top, "copy")
    shutil.copytree(data, copy)
    c.up()
    status, _, headers = c.post([checkin(51, 1)])
    if status != 200:
        raise RuntimeError(f"the post got {status}")
    session = {"Feedshift-Session": headers["Feedshift-Session"]}
    c.run("local", "down")
    shutil.rmtree(data)
    os.rename(copy, data)
    c.up()
    if not CONTROL:
        c.save([checkin(51, number) for number in range(2, 12)])
    time.sleep(3)

    def read():
        status = c.get("/v1/users/51/posts/1", headers=session)[0]
        return status != 503 and status

    got = until(read, 30)
    return got == 409, f"a session whose post was lost with both sides' disks got {got} for it, where 409 is due"


main(body)
