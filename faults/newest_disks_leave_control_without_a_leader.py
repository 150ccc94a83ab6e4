"""After writes on old disks, one order of putting the newest disks back leaves control without a leader.

Only a seed of the simulation shows it so far, so this needs a checkout. A change to the product can give that seed another course.
Right: the side serves again.
"""

import os
import subprocess

from fs import launcher, verdict

root = os.path.dirname(os.path.dirname(os.path.realpath(launcher())))
result = subprocess.run([os.path.join(root, "simulation", "sweep"), "770191"], capture_output=True, text=True)
summary = [line for line in result.stdout.splitlines() if "seeds passed" in line]
if not summary:
    raise RuntimeError("the simulation did not run: " + (result.stdout + result.stderr)[-600:])
verdict(result.returncode == 0, summary[-1])
