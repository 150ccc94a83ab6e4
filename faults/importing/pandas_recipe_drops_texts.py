"""The pandas recipe of docs/importing.md, as that page prints it, on reviews with stars only and on texts that pandas takes for numbers or for missing.

Right: every row is saved, with its text and its id as they were.
Usage: SCRIPT bin/feedshift. Needs /usr/bin/python3 with pandas.
"""

import csv
import re

from apps_lib import shipped
from importing_lib import desk, verdict
from operator_lib import main

TIME = "2026-01-01T12:00:00Z"
FILES = {
    "reviews with stars only": [("review", 5, "Good"), ("review", 4, "")],
    "a file with no text at all": [("review", 4, ""), ("checkin", "", "")],
    "texts that look missing": [("checkin", "", text) for text in ("None", "N/A", "NA", "null", "nan", "Fine")],
    "texts that look like numbers": [("review", 5, text) for text in ("007", "10", "1e3")],
    "texts that look like truths": [("review", 5, text) for text in ("true", "FALSE")],
    "quoted texts": [("review", 3, text) for text in ('a, "b"\nc', " café 😋 ", "a/b\\c")],
}


def body(bin, control):
    with desk(bin) as d:
        with open(shipped(bin, "docs/importing.md")) as guide:
            recipe = "import pandas as pd\n" + re.search(r"```python\n(.*?)```", guide.read(), re.S)[1]
        checks = {}
        for actor, (name, rows) in enumerate(FILES.items(), 1):
            ids = [str(2**60 + 1 + number) for number in range(len(rows))]
            with open(d.top + "/reviews.csv", "w", newline="", encoding="utf-8-sig") as file:
                table = csv.writer(file)
                table.writerow(["type", "id", "actor", "restaurant", "time", "rating", "text"])
                table.writerows([type, id, actor, 7, TIME, rating, text] for id, (type, rating, text) in zip(ids, rows, strict=True))
            d.run("/usr/bin/python3", "-c", recipe, check=True)
            code = d.run(*d.importing, "reviews.ndjson").returncode
            entries = d.read("/v1/users/%d/posts?viewer=%d" % (actor, actor))["entries"]
            saved = {each["id"]: (each["type"], each.get("rating", ""), each.get("text", "")) for each in entries}
            checks[name + " come through"] = code == 0 and saved == dict(zip(ids, rows, strict=True))
        return verdict(checks)


main(body)
