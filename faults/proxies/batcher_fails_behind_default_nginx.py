"""The Java client sent up to 8 MiB at once, and gave up on the 413 of a proxy that takes less, as nginx does by default.

Usage: SCRIPT bin/feedshift [control]. Needs nginx. The control run sets client_max_body_size to 8m.
"""

import os
import subprocess

from cert_lib import FLAGS, LINES
from clients_lib import java
from operator_lib import Deployed, main
from proxy_lib import nginx, servers


def body(bin, is_control):
    with Deployed(bin, LINES, *FLAGS, "--no-https", heap=300) as c:
        port = c.port + 3000
        http = "client_max_body_size 8m;" if is_control else ""
        http += "upstream east { least_conn; %s } server { listen 127.0.0.1:%d; location / { proxy_pass http://east; } }" % (servers(c, "east"), port)
        with nginx(c, port, http):
            command = [*java(bin, "SaveMany.java"), "http://127.0.0.1:%d" % port]
            said = subprocess.check_output(command, env=dict(os.environ, FEEDSHIFT_TOKEN=c.token()), text=True, timeout=200).strip()
            return said.startswith("0 of"), said


main(body)
