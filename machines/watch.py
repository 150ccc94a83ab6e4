"""Prints a summary of one data center's move, every two seconds: watch.py DC"""

import json
import sys
import time
import urllib.request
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
    gateway = kit.having("gateway", sys.argv[1])[0]
    url = next(node["url"] for node in kit.cluster["nodes"] if node["name"] == gateway.name)
    token = json.loads((kit.folder / "cluster.json.tokens").read_text())["admin_token"]
    request = urllib.request.Request(
        f"{url}/v1/admin/migration", headers={"Authorization": f"Bearer {token}"}
    )
    while True:
        try:
            with urllib.request.urlopen(request, timeout=PERIOD_SECONDS) as answer:
                line = summary(json.load(answer))
        except OSError as failure:
            line = {"time": round(time.time()), "failure": str(failure)}
        print(json.dumps(line), flush=True)
        time.sleep(PERIOD_SECONDS)


if __name__ == "__main__":
    main()
