"""Measures the cores that this machine loses to its host under work like a load generator's."""

import os
import time
from multiprocessing import Process

import sample

SECONDS = 10
WORK_SECONDS = 0.0003
REST_SECONDS = 0.0006


def stolen_cores() -> float:
    """An idle machine asks its host for little and so loses little, however busy the host is."""
    before = sample.processor()["steal"]
    end = time.monotonic() + SECONDS
    workers = [Process(target=work, args=(end,)) for _ in range(min(4, os.cpu_count() or 1))]
    for worker in workers:
        worker.start()
    for worker in workers:
        worker.join()
    return (sample.processor()["steal"] - before) / SECONDS


def work(end: float) -> None:
    while (now := time.monotonic()) < end:
        while time.monotonic() < now + WORK_SECONDS:
            pass
        time.sleep(REST_SECONDS)
