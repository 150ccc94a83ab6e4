"""A session token with a right checksum and a negative count of refills, as a user can put in their cookie, makes the gateway throw
after it has taken the write's body. The connection is closed, and the body's share of the budget is never given back.
After about 130 MB of such bodies, that gateway answers 429 to every write of every user until it is restarted, and stays ready.
control: the same requests with a token whose checksum is wrong, which a write ignores."""

import base64
import struct
import time

from clients_lib import CONTROL, main, warm
from fs import checkin


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = (crc >> 1) ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def body(c):
    warm(c)
    real = c.get("/healthz")[2]["Feedshift-Session"]
    content = bytearray(base64.urlsafe_b64decode(real + "===")[:-4])
    content[2] = 3  # docs/formats/tokens.md: the refills, as a zigzag varint. This is -2.
    token = base64.urlsafe_b64encode(content + struct.pack("<I", crc32c(content) ^ CONTROL)).decode().rstrip("=")
    seen = {}
    for size, count in (32000, 4500), (1000, 40), (0, 20):
        for _ in range(count):
            status = c.post([checkin(66, size, text="x" * size)], headers={"Feedshift-Session": token})[0]
            seen[status] = seen.get(status, 0) + 1
    time.sleep(20)
    others = [c.post([checkin(user, 1, text="Best dosa in town")])[0] for user in range(10, 20)]
    return 429 not in others, (
        "one user's writes got %s (0 is no answer); 20 s later ten other users' writes got %s, and /readyz %d" % (seen, others, c.get("/readyz")[0])
    )


main(body)
