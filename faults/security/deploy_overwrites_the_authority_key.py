"""Without --force, `deploy` replaces an existing FILE.authority-key and FILE.tokens, if only FILE itself is missing.

The operator has moved cluster.json to the machines, and runs the same deploy again. The only copy of the running cluster's
authority key is then gone, so its certificates can never be renewed, and no gateway added or replaced. Right: both files are kept.

control: cluster.json is still there.
"""

import os
import subprocess
import tempfile

from operator_lib import SetUp, main


def body(bin, control):
    with tempfile.TemporaryDirectory(prefix="fsop-") as top:
        hosts, out = os.path.join(top, "hosts"), os.path.join(top, "cluster.json")
        with open(hosts, "w") as f:
            f.writelines("%s%d %s 1 host=127.0.0.1\n" % (dc[0], i, dc) for dc in ("east", "west") for i in (1, 2, 3, 4))
        deploy = lambda: subprocess.run([bin, "deploy", hosts, "--out", out], capture_output=True).returncode
        files = lambda: {end: open(out + end).read() for end in (".authority-key", ".tokens")}
        if deploy():
            raise SetUp("deploy failed")
        before = files()
        if not control:
            os.rename(out, os.path.join(top, "on-the-machines.json"))
        code = deploy()
        changed = [end for end, text in files().items() if text != before[end]]
        return not changed, "the second deploy exited with %d and replaced %s" % (code, changed or "nothing")


main(body)
