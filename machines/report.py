"""Sums the machines' outputs: the limit that bare messages show, and each phase beside it."""

import json
from collections import Counter, defaultdict
from itertools import pairwise
from pathlib import Path
from statistics import mean
from typing import Any

from kit import SIDES, Kit, Node

BARE_WARM_UP_SECONDS = 3
WINDOW_SECONDS = 10
BINS_PER_MS = 10

Sample = dict[str, Any]


def show(kit: Kit, outs: Path, name: str) -> None:
    print("bare messages, ms: page p50, p99, p99 of the worst 10 s; ack p99")
    for store in ("list", "row"):
        for dc in SIDES:
            loads = kit.having("load", dc)
            files = [outs / node.host / f"{name}.bare-{store}.{node.name}" for node in loads]
            if all(file.exists() for file in files):
                print(f"  {store:4} {dc}: {bare(files)}")
    file = outs / kit.having("load")[0].host / name / "result.json"
    if not file.exists():
        return
    result = json.loads(file.read_text())
    print({key: value for key, value in result.items() if isinstance(value, int | float | str)})
    loads = kit.having("load")
    began = result["start_unix_ms"] / 1000
    ended = began + max(phase["from_s"] + phase["seconds"] for phase in result["phases"].values())
    for figures in result.get("per_load_machine", []):
        load = loads[figures["part"]]
        print(f"  {load.name}: {figures}; {stolen(samples_of(outs, load, began, ended))}")
    for gateway, figures in result.get("per_gateway", {}).items():
        print(f"  {gateway}: {figures}")
    for phase, figures in result["phases"].items():
        start = began + figures["from_s"]
        print(
            f"\n{phase}, {figures['seconds']} s: page p50 {figures['page_p50_ms']}, p99"
            f" {figures['page_p99_ms']}, worst 10 s {figures['page_p99_worst_ms']};"
            f" ack p99 {figures['ack_p99_ms']}; {figures['failed_calls']} failed calls"
        )
        print(f"  {figures.get('worst_window')}")
        for writes in figures.get("slowest_writes", []):
            print(f"  {writes}")
        usage(kit, outs, start, start + figures["seconds"])


def bare(files: list[Path]) -> str:
    seconds: dict[str, dict[int, Counter[int]]] = defaultdict(lambda: defaultdict(Counter))
    for file in files:
        for kind, second, *pairs in map(str.split, file.read_text().splitlines()):
            if int(second) >= BARE_WARM_UP_SECONDS:
                for place, count in (pair.split(":") for pair in pairs):
                    seconds[kind][int(second)][int(place)] += int(count)
    pages, acks = list(seconds["page"].values()), list(seconds["ack"].values())
    windows = [pages[at : at + WINDOW_SECONDS] for at in range(len(pages) - WINDOW_SECONDS + 1)]
    worst = max(quantile(window, 0.99) for window in windows)
    return f"{quantile(pages, 0.5)}, {quantile(pages, 0.99)}, {worst}; {quantile(acks, 0.99)}"


def quantile(seconds: list[Counter[int]], share: float) -> float:
    counts: Counter[int] = sum(seconds, Counter())
    left = counts.total() * share
    for place in sorted(counts):
        left -= counts[place]
        if left <= 0:
            return (place + 1) / BINS_PER_MS
    return float("nan")


def samples_of(outs: Path, node: Node, start: float, end: float) -> list[Sample]:
    file = outs / node.host / "samples"
    # A machine that was lost in the run has left no output.
    lines = file.read_text().splitlines() if file.exists() else []
    return [sample for sample in map(json.loads, lines) if start <= sample["time"] <= end]


def stolen(samples: list[Sample]) -> str:
    """A host is busy for tens of seconds at a time, which a run's mean hides."""
    periods = [list(pair) for pair in pairwise(samples)]
    return f"stolen cores (worst 2 s) {rate(periods, 'steal')}" if periods else "no samples"


def usage(kit: Kit, outs: Path, start: float, end: float) -> None:
    """Prints each role's mean, and its busiest machine's figure in brackets."""
    groups: dict[tuple[str, str], list[list[Sample]]] = defaultdict(list)
    for node in kit.nodes:
        samples = samples_of(outs, node, start, end)
        if len(samples) > 1:
            groups[f"{'+'.join(node.roles)} {node.holds}", node.dc].append(samples)
    for (role, dc), machines in sorted(groups.items()):
        samples = [sample for machine in machines for sample in machine]
        print(
            f"  {role:12} {dc}: cores {rate(machines, 'busy')}, stolen {rate(machines, 'steal')};"
            f" MB/s in {rate(machines, 'in', 1e6)}, out {rate(machines, 'out', 1e6)},"
            f" read {rate(machines, 'read', 1e6)}, written {rate(machines, 'written', 1e6)};"
            f" GB most memory {max(sample['memory'] for sample in samples) / 1e9:.1f},"
            f" least free disk {min(sample['free'] for sample in samples) / 1e9:.1f}"
        )
        print(f"      {threads(machines)}")


def rate(machines: list[list[Sample]], key: str, unit: float = 1) -> str:
    rates = [(m[-1][key] - m[0][key]) / (m[-1]["time"] - m[0]["time"]) / unit for m in machines]
    digits = 2 if unit == 1 else 0
    return f"{mean(rates):.{digits}f} ({max(rates):.{digits}f})"


def threads(machines: list[list[Sample]]) -> str:
    """The cores that each kind of thread used, and after the plus those that it waited for."""
    cores: dict[str, list[float]] = defaultdict(lambda: [0, 0])
    for first, *_, last in machines:
        for kind, times in last["threads"].items():
            for at, earlier in enumerate(first["threads"].get(kind, (0, 0))):
                seconds = max(0, times[at] - earlier)
                cores[kind][at] += seconds / (last["time"] - first["time"]) / len(machines)
    busiest = sorted(cores.items(), key=lambda item: item[1], reverse=True)
    return ", ".join(f"{kind} {ran:.2f}+{wait:.2f}" for kind, (ran, wait) in busiest if ran >= 0.02)
