"""Prints what this machine has used so far, every two seconds: sample.py PID_FILES DATA_FOLDER"""

import json
import re
import shutil
import sys
import time
from collections import Counter
from pathlib import Path

PERIOD_SECONDS = 2
SECTOR_BYTES = 512
TICKS_PER_SECOND = 100


def processor() -> dict[str, float]:
    line = Path("/proc/stat").read_text().splitlines()[0]
    user, nice, system, idle, iowait, irq, softirq, steal = map(int, line.split()[1:9])
    busy = user + nice + system + irq + softirq
    ticks = {"busy": busy, "steal": steal, "idle": idle, "iowait": iowait}
    return {name: count / TICKS_PER_SECOND for name, count in ticks.items()}


def network() -> dict[str, float]:
    """The busiest interface, since a tunnel's bytes pass through two."""
    rows = [line.split(":") for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    counts = [row[1].split() for row in rows if row[0].strip() != "lo"]
    return {
        "in": max((int(count[0]) for count in counts), default=0),
        "out": max((int(count[8]) for count in counts), default=0),
    }


def disks() -> dict[str, float]:
    stats = [(d.parent / "stat").read_text().split() for d in Path("/sys/block").glob("*/device")]
    return {
        "read": sum(int(stat[2]) for stat in stats) * SECTOR_BYTES,
        "written": sum(int(stat[6]) for stat in stats) * SECTOR_BYTES,
        "disk_busy": max((int(stat[9]) for stat in stats), default=0) / 1000,
    }


def memory_in_use() -> int:
    sizes = dict(re.findall(r"(\w+): +(\d+) kB", Path("/proc/meminfo").read_text()))
    return (int(sizes["MemTotal"]) - int(sizes["MemAvailable"])) << 10


def threads(pid_files: Path) -> dict[str, tuple[float, float]]:
    """By kind of thread, the seconds that the run's processes have run, and waited for a core."""
    ran: Counter[str] = Counter()
    waited: Counter[str] = Counter()
    for file in pid_files.glob("*"):
        try:
            for task in Path(f"/proc/{file.read_text().split()[0]}/task").iterdir():
                kind = re.sub(r"[-#]?\d+", "", (task / "comm").read_text().strip())
                nanos = (task / "schedstat").read_text().split()
                ran[kind] += int(nanos[0])
                waited[kind] += int(nanos[1])
        except (OSError, IndexError):
            continue  # The process or one of its threads has just ended.
    return {k: (round(used / 1e9, 2), round(waited[k] / 1e9, 2)) for k, used in ran.most_common(16)}


def main() -> None:
    while True:
        sample = {
            "time": round(time.time(), 2),
            **processor(),
            **network(),
            **disks(),
            "memory": memory_in_use(),
            "free": shutil.disk_usage(sys.argv[2]).free,
            "threads": threads(Path(sys.argv[1])),
        }
        print(json.dumps(sample, separators=(",", ":")), flush=True)
        time.sleep(PERIOD_SECONDS - time.time() % PERIOD_SECONDS)


if __name__ == "__main__":
    main()
