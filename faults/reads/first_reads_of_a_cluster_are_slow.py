"""A cluster that says it is ready should answer every read within a second. On four cores, reads of its first seconds take longer,
since all its processes load and compile their code at once. The run starts no fault. Each of two seeds is tried up to three times."""

import os
import re
import shutil
import subprocess
import sys

from fs import launcher, verdict

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
COMMAND = [launcher(), "chaos", "--minutes", "0.02", "--faults", "FREEZE"]
for seed in ["930107151", "1469725491"] * 3:
    run = subprocess.run([*COMMAND, "--seed", seed], capture_output=True, text=True, timeout=300, check=False)
    output = run.stdout + run.stderr
    for folder in re.findall(r"^starting a cluster in (\S+)$", output, re.MULTILINE):
        shutil.rmtree(folder, ignore_errors=True)
    found = re.search(r"reads served +[\d,]+ checked +([\d,]+) wrong", output)
    if not found:
        print(output[-800:] + "\nSET-UP FAILED")
        sys.exit(2)
    if found[1] != "0":
        break
verdict(found[1] == "0", f"{found[1]} reads failed or took over a second")
