"""One machine's part in a run. It needs root to tune the machine, but nodes run as a plain user."""

import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from pathlib import Path

import steal
from kit import SIDES, Kit, Node

USER = "feedshift"
HOME = Path("/var/lib/feedshift")
RELEASE = Path("/opt/feedshift")
PID_FILES = Path("/run/feedshift-bench")
COORDINATOR_PORT = 9500

MOST_STOLEN_CORES = 0.5
READY_SECONDS = 180

BARE_PORTS = {"list": 7300, "row": 7310}
BARE_SECONDS = 33
BARE_GAP_SECONDS = 5


@dataclass(frozen=True)
class Part:
    kit: Kit
    host: str
    out: Path
    name: str
    at: float
    rate: float
    bench_options: list[str]

    def nodes(self) -> list[Node]:
        return [node for node in self.kit.on(self.host) if "load" not in node.roles]

    def loads(self) -> list[Node]:
        return [node for node in self.kit.on(self.host) if "load" in node.roles]


def tune(part: Part) -> None:
    """Applies the settings of docs/deploying.md, and starts sampling the machine."""
    if subprocess.run(["id", USER], capture_output=True, check=False).returncode:
        subprocess.run(["useradd", "--system", USER], check=True)
    Path("/sys/kernel/mm/transparent_hugepage/shmem_enabled").write_text("advise")
    Path("/proc/sys/net/ipv4/tcp_congestion_control").write_text("cubic")
    Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle").write_text("0")
    for disk in Path("/sys/block").glob("*/device"):
        (disk.parent / "queue/read_ahead_kb").write_text("512")
    end("sampler")
    sampler = script(part, "sample.py", str(PID_FILES), str(HOME.parent))
    launch("sampler", sampler, part.out / "samples", None)


def wipe(part: Part) -> None:
    """Stops the nodes and deletes their data."""
    stop(part)
    for folder in (HOME, *part.kit.data_dirs(part.host)):
        shutil.rmtree(folder, ignore_errors=True)


def vet(part: Part) -> None:
    """Fails on a load machine that is starved, since its stalls would count as the cluster's."""
    for node in part.loads():
        stolen = steal.stolen_cores()
        finding = f"{node.name} on {node.host} loses {stolen:.2f} cores to its host"
        if stolen > MOST_STOLEN_CORES:
            sys.exit(f"{finding}: replace it")
        print(finding)


def bare(part: Part) -> None:
    """Sends a page's and a write's messages with no work behind them, once for each store."""
    if part.at < time.time():
        sys.exit("bare messages need --at, with a time that is still to come")
    for turn, store in enumerate(BARE_PORTS):
        begin = part.at + turn * (BARE_SECONDS + BARE_GAP_SECONDS)
        players = [
            play_bare(part, node, role, store, begin)
            for node in part.kit.on(part.host)
            for role in node.roles
            if role in ("load", "gateway", "log", "control", store)
        ]
        if any([player.wait() for player in players]):
            sys.exit("the bare messages failed")
    time.sleep(max(0, begin + BARE_SECONDS + 2 - time.time()))


def play_bare(
    part: Part, node: Node, role: str, store: str, begin: float
) -> subprocess.Popen[bytes]:
    cluster, stores = part.kit.cluster, part.kit.having(store, node.dc)
    copies = cluster["row_copies"] if store == "row" else 1
    with_content = sum(other.has_content for other in stores)
    teams = max(copies, with_content // (cluster.get("content_shards") or with_content))
    settings = {
        "BEGIN": begin,
        # A late player of the other store must not take this one's connections.
        "PORT": BARE_PORTS[store],
        "SECONDS": BARE_SECONDS,
        "RATE": part.rate / len(part.kit.having("load", node.dc)),
        "TEAMS": teams,
        "CONTENT": max(1, with_content // teams),
        "FEED_COPIES": copies,
        "DELAY_US": cluster[f"{store}_latency_micros"],
    }
    for peer in ("gateway", "log", "control", store):
        hosts = [socket.gethostbyname(other.host) for other in part.kit.having(peer, node.dc)]
        settings["STORE" if peer == store else peer.upper()] = ",".join(hosts)
    index = part.kit.having(role, node.dc).index(node)
    output = part.out / f"{part.name}.bare-{store}.{node.name}"
    with open(output if role == "load" else Path(os.devnull), "wb") as file:
        return subprocess.Popen(
            [part.kit.folder / "bare", "store" if role == store else role, str(index)],
            env={name: str(value) for name, value in settings.items()},
            stdout=file,
        )


def start(part: Part) -> None:
    """Installs the kit's release, and starts the nodes on whatever data they have."""
    stop(part)
    flags = [] if HOME.exists() else ["--new-cluster"]
    shutil.rmtree(RELEASE, ignore_errors=True)
    shutil.copytree(part.kit.folder / "release", RELEASE)
    subprocess.run(["chmod", "-R", "a+rX", RELEASE], check=True)
    subprocess.run(["install", "-d", "-o", USER, HOME, *part.kit.data_dirs(part.host)], check=True)
    files = ["cluster.json", *(["cluster.json.tokens"] if part.loads() else [])]
    subprocess.run(["install", "-o", USER, "-m600", *files, HOME], cwd=part.kit.folder, check=True)
    for node in part.nodes():
        launch_node(part, node, flags)


def revive(part: Part) -> None:
    """Starts the installed nodes that are not running, as a machine does after a power cut."""
    time.sleep(max(0, part.at - time.time()))
    for node in part.nodes():
        if not is_running(node.name):
            print(f"{node.name} starts at {time.time():.1f}")
            launch_node(part, node, [])


def launch_node(part: Part, node: Node, flags: list[str]) -> None:
    words = ["node", "--config", "cluster.json", "--name", node.name, "--metrics", *flags]
    launch(node.name, [RELEASE / "bin/feedshift", *words], part.out / f"{node.name}.log", USER)


def ready(part: Part) -> None:
    """Waits for each side's nodes, on its first load machine. Hundreds take a while to connect."""
    deadline = time.time() + READY_SECONDS
    for dc in SIDES:
        while part.kit.having("load", dc)[0] in part.loads() and (late := unready(part.kit, dc)):
            if time.time() > deadline:
                sys.exit(f"not ready after {READY_SECONDS} s: {late}")
            time.sleep(2)


def unready(kit: Kit, dc: str) -> str:
    try:
        nodes = kit.ask(dc, "nodes", 5)["nodes"]
    except OSError as failure:
        return f"the {dc}'s first gateway ({failure})"
    return ", ".join(node["name"] for node in nodes if not node["ready"])


def bench(part: Part) -> None:
    """Runs this machine's load generator to its end. The first of each side also notes the move."""
    loads = part.kit.having("load")
    for node in part.loads():
        if any(node == part.kit.having("load", dc)[0] for dc in SIDES):
            watcher = script(part, "watch.py", node.dc)
            launch("watcher", watcher, part.out / f"{part.name}.status", None)
        words = ["bench", "--config", "cluster.json", "--dc", node.dc, "--out", part.name]
        words += ["--coordinator", f"{loads[0].host}:{COORDINATOR_PORT}"]
        words += ["--part", f"{loads.index(node)}/{len(loads)}", *part.bench_options]
        log = part.out / f"{part.name}.log"
        code = launch(node.name, [RELEASE / "bin/feedshift", *words], log, USER).wait()
        end("watcher")
        if (HOME / part.name).exists():
            shutil.copytree(HOME / part.name, part.out / part.name, dirs_exist_ok=True)
        if code:
            sys.exit(f"bench ended with code {code}: see {log}")


def stop(part: Part) -> None:
    """Stops the nodes and the load generator."""
    for node in part.kit.on(part.host):
        end(node.name)
    end("watcher")


def leave(part: Part) -> None:
    """Stops all that a run has started."""
    stop(part)
    end("sampler")


def script(part: Part, name: str, *words: str) -> list[str]:
    return [sys.executable, "-B", str(part.kit.folder / name), *words]


def launch(
    name: str, words: Sequence[str | Path], log: Path, user: str | None
) -> subprocess.Popen[bytes]:
    with log.open("ab") as file:
        process = subprocess.Popen(
            words,
            cwd=HOME if user else "/",
            user=user,
            group=user,
            extra_groups=[] if user else None,
            stdin=subprocess.DEVNULL,
            stdout=file,
            stderr=file,
            start_new_session=True,
        )
    PID_FILES.mkdir(exist_ok=True)
    (PID_FILES / name).write_text(f"{process.pid} {birth(process.pid)}")
    return process


def is_running(name: str) -> bool:
    file = PID_FILES / name
    pid, _, born = (file.read_text() if file.exists() else "").partition(" ")
    return bool(born) and birth(int(pid)) == born


def end(name: str) -> None:
    file = PID_FILES / name
    while is_running(name):
        os.kill(int(file.read_text().split()[0]), signal.SIGKILL)
        time.sleep(0.2)
    file.unlink(missing_ok=True)


def birth(pid: int) -> str:
    """Tells a process from a later one with its number. It is empty once the process has ended."""
    try:
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    except OSError:
        return ""
    state, threads, started = fields[0], fields[17], fields[19]
    return "" if state == "Z" and threads == "1" else started


STEPS: dict[str, Callable[[Part], None]] = {
    step.__name__: step
    for step in (tune, wipe, vet, bare, start, revive, ready, bench, stop, leave)
}
