"""Says when each machine ended each stage of a move, and what it did until then."""

import json
import math
import re
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from itertools import pairwise
from pathlib import Path

from kit import Kit, Node
from report import Sample, samples_of

# A stage ends with the last such line of the shards' first replay, or with a node's last digest.
FETCHED = re.compile(r"the replay has fetched")
BUILT = re.compile(r"shard (\d+) took")
CAUGHT_UP = re.compile(r"the replay has built")
DIGESTED = re.compile(r"shard \d+: digested .* in (\d+) ms")

SHARES = ("computing", "sending", "stolen", "iowait", "idle")
RATES = ("in", "out", "read", "written")


@dataclass(frozen=True)
class Span:
    """One machine's part in a stage."""

    node: Node
    start: float
    end: float


def show(kit: Kit, outs: Path, name: str, dc: str | None) -> None:
    result = json.loads((outs / kit.having("load")[0].host / name / "result.json").read_text())
    start = result["start_unix_ms"] / 1000 + result["phases"]["move"]["from_s"]
    end = start + (result.get("whole_s") or result["move_s"]) + 1
    stages: dict[str, list[Span]] = {}
    for role in ("row", "list"):
        for node in kit.having(role, dc):
            for stage, span in spans_of(node, lines_of(outs, node, start, end), start):
                stages.setdefault(f"{role}: {stage}", []).append(span)
    fetched = quantile(stages["row: fetch"], 0.9).end
    stages["log: fetch"] = [Span(node, start, fetched) for node in kit.having("log", dc)]

    print(f"The last cutover came after {result['move_s']:.0f} s. Times are from the command on.")
    for stage, spans in stages.items():
        half, most, last = (quantile(spans, share) for share in (0.5, 0.9, 1))
        ends = ", ".join(f"{span.end - start:.0f}" for span in (half, most, last))
        print(f"\n{stage}: half, 90% and all had ended after {ends} s")
        print(f"  up to 90%: {usage(outs, [span for span in spans if span.end <= most.end])}")
        for span in sorted(spans, key=lambda span: span.end):
            if span.end > most.end:
                print(f"  {span.node.name}, from {span.start - start:.0f} s: {usage(outs, [span])}")


def lines_of(outs: Path, node: Node, start: float, end: float) -> list[tuple[float, str]]:
    file = outs / node.host / f"{node.name}.log"
    dated = [
        (datetime.fromisoformat(line.split()[0]).timestamp(), line)
        for line in (file.read_text().splitlines() if file.exists() else [])
        if re.match(r"\d{4}-\S+Z ", line)
    ]
    return [(time, line) for time, line in dated if start <= time <= end]


def spans_of(
    node: Node, lines: list[tuple[float, str]], start: float
) -> Iterator[tuple[str, Span]]:
    def matches(pattern: re.Pattern[str]) -> list[tuple[float, re.Match[str]]]:
        return [(time, found) for time, line in lines if (found := pattern.search(line))]

    first_builds = {found[1]: time for time, found in reversed(matches(BUILT))}
    for stage, times in (
        ("fetch", [time for time, _ in matches(FETCHED)[:1]]),
        ("build", list(first_builds.values())),
        ("catch-up", [time for time, _ in matches(CAUGHT_UP)]),
    ):
        if times and max(times) > start:
            yield stage, Span(node, start, max(times))
            start = max(times)
    if digests := matches(DIGESTED):
        began = min(time - int(found[1]) / 1000 for time, found in digests)
        yield "digests", Span(node, began, digests[-1][0])


def quantile(spans: list[Span], share: float) -> Span:
    return sorted(spans, key=lambda span: span.end)[math.ceil(share * len(spans)) - 1]


def usage(outs: Path, spans: list[Span]) -> str:
    used: Counter[str] = Counter()
    for span in spans:
        for earlier, later in pairwise(samples_of(outs, span.node, 0, math.inf)):
            overlap = min(span.end, later["time"]) - max(span.start, earlier["time"])
            if overlap > 0:
                part = overlap / (later["time"] - earlier["time"])
                used.update({key: part * value for key, value in between(earlier, later).items()})
    seconds = sum(span.end - span.start for span in spans)
    cores = sum(used[key] for key in SHARES)
    if not cores:
        return "no samples"
    shares = ", ".join(f"{key} {used[key] / cores:.0%}" for key in SHARES)
    rates = ", ".join(f"{key} {used[key] / seconds / 1e6:.0f}" for key in RATES)
    return (
        f"{seconds / len(spans):.0f} s and {used['computing'] / len(spans):.0f} CPU-s each;"
        f" {shares}; disk busy {used['disk_busy'] / seconds:.0%}; MB/s {rates}"
    )


def between(earlier: Sample, later: Sample) -> dict[str, float]:
    """Sending is the network's threads, and all that runs outside the nodes, such as a tunnel."""
    computing = sum(
        max(0, ran - earlier["threads"][kind][0])
        for kind, (ran, _) in later["threads"].items()
        if kind in earlier["threads"] and kind != "network"
    )
    return {
        "computing": computing,
        "sending": max(0, later["busy"] - earlier["busy"] - computing),
        "stolen": later["steal"] - earlier["steal"],
        **{key: later[key] - earlier[key] for key in ("iowait", "idle", "disk_busy", *RATES)},
    }
