"""Prints a summary of one data center's move, every two seconds: watch.py DC"""

import json
import sys
import time
from collections import Counter
from typing import Any

from kit import Kit

PERIOD_SECONDS = 2


def summary(status: dict[str, Any]) -> dict[str, Any]:
    shards = status["shards"]
    return {
        "time": round(time.time()),
        "states": Counter(shard["state"] for shard in shards),
        "details": sorted({shard["detail"] for shard in shards} - {""})[:3],
        **{name: value for name, value in status.items() if isinstance(value, int | float | str)},
    }


def main() -> None:
    kit = Kit.around_script()
    while True:
        try:
            line = summary(kit.ask(sys.argv[1], "migration", PERIOD_SECONDS))
        except OSError as failure:
            line = {"time": round(time.time()), "failure": str(failure)}
        print(json.dumps(line), flush=True)
        time.sleep(PERIOD_SECONDS)


if __name__ == "__main__":
    main()
