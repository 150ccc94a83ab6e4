"""Data centers on a switch, with cut links, copies of disks, and log seats that move."""

import os
import shutil
import signal
import subprocess
import time

from fs import until
from operator_lib import Deployed, SetUp
from search_lib import files_holding
from wired_lib import ip

os.environ.setdefault("FEEDSHIFT_JAVA_OPTS", "-XX:TieredStopAtLevel=1")  # many nodes start sooner on few cores

EAST = ["e1 east 1 gateway,log,control,row", "e2 east 1 log,control,row", "e3 east 1 log,control,row"]
WEST = ["w1 west 1 gateway,log,control,row", "w2 west 1 log,control,row", "w3 west 1 log,control,row"]
SMALL = ("--no-tls", "--partitions", "2", "--shards", "2", "--cut-ms", "100")
ROW = ("--store", "row", *SMALL)
ONE = ("--store", "row", "--no-tls", "--partitions", "1", "--shards", "1", "--cut-ms", "100")
SESSION = "Feedshift-Session"


def need(condition, why):
    if not condition:
        raise SetUp(why)
    return condition


def brief(answer):
    body = answer[1].get("detail", answer[1]) if isinstance(answer[1], dict) else answer[1]
    behind = answer[2].get("Feedshift-Behind")
    return "%d %s%s" % (answer[0], str(body)[:330], " (behind %s)" % behind if behind else "")


def said(result):
    return "exit %d: %s" % (result.returncode, " ".join((result.stdout + result.stderr).split())[-420:])


class Sides(Deployed):
    """Each node has a network namespace of its own, so that the link between the sides can be cut while the operator reaches both."""

    def __init__(self, *args, **more):
        super().__init__(*args, **more)
        self.spaces, self.net = {}, "10.201.0."

    def shrink(self):
        self.edit(lambda file: [node.update(heap_mb=200, **{"cache_mb": 48} if "cache_mb" in node else {}) for node in file["nodes"]])

    def up(self):
        ip("link add switch type bridge")
        ip("addr add 10.201.0.250/24 dev switch")
        ip("link set switch address 02:00:00:00:00:01 up")
        super().up()

    def wire(self, name):
        self.spaces[name] = space = subprocess.Popen(["unshare", "-n", "sleep", "1800"])
        until(lambda: os.readlink("/proc/%d/ns/net" % space.pid) != os.readlink("/proc/self/ns/net"), 5, 0.01)
        ip("link add to-%s type veth peer name eth0 netns %d" % (name, space.pid))
        ip("link set to-%s master switch up" % name)
        ip("link set lo up", space.pid)
        ip("addr add %s/24 dev eth0" % self.node(name)["host"], space.pid)
        ip("link set eth0 up", space.pid)

    def start(self, name, *flags):
        if name not in self.spaces:
            self.wire(name)
        with self.lock, open(self.machine(name, "log"), "ab") as log:
            self.wanted[name] = True
            node = [self.bins.get(name, self.bin), "node", "--config", self.machine(name), "--name", name, "--metrics", *flags]
            self.procs[name] = subprocess.Popen(["nsenter", "-t", str(self.spaces[name].pid), "-n", *node], stdin=subprocess.DEVNULL, stdout=log, stderr=log)

    def __exit__(self, *_):
        super().__exit__()
        for name, space in self.spaces.items():
            subprocess.run(["ip", "link", "del", "to-" + name])
            space.kill()
            space.wait()
        subprocess.run(["ip", "link", "del", "switch"])

    def nft(self, name, rules):
        subprocess.run(["nsenter", "-t", str(self.spaces[name].pid), "-n", "nft", "-f", "-"], input=rules, text=True, check=True)

    def cut(self, these=None, those=None):
        hosts = ", ".join(self.node(name)["host"] for name in those or self.names("west"))
        for name in these or self.names("east"):
            chains = "chain i { type filter hook input priority 0; ip saddr {%s} drop; }; chain o { type filter hook output priority 0; ip daddr {%s} drop; };"
            self.nft(name, "table ip cut { %s }\n" % (chains % (hosts, hosts)))

    def heal(self):
        for name in self.spaces:
            self.nft(name, "flush ruleset\n")


def start_all(c, names, *flags):
    for name in names:
        c.start(name, *flags)
    need(until(lambda: all(c.monitor(name, "/healthz")[0] == 200 for name in names), 90), "%s do not start" % names)


def snapshot(c, names, label):
    """Copies the nodes' disks as they are at one moment."""
    running = [c.procs[name] for name in names if c.procs[name].poll() is None]
    for process in running:
        process.send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    for name in names:
        shutil.copytree(c.node(name)["data_dir"], c.node(name)["data_dir"] + "." + label)
    for process in running:
        process.send_signal(signal.SIGCONT)


def put_back(c, names, label=None):
    """Gives stopped nodes a copy of their disks, or empty ones."""
    for name in names:
        folder = c.node(name)["data_dir"]
        shutil.rmtree(folder)
        if label:
            shutil.copytree(folder + "." + label, folder)


def add_west(c, lines=WEST):
    """Step 1 of a join."""
    c.put(c.hosts_file, "".join("%s host=%s memory=1\n" % (line, c.new_host()) for line in lines))
    result = c.must("nodes", "join", c.hosts_file)
    c.shrink()
    return result


def posts(c, gateway, user, session=None):
    """Gives (status, the ids or the problem's detail, headers)."""
    status, page, headers = c.get(gateway, "/v1/users/%d/posts?limit=200&viewer=%d" % (user, user), headers={SESSION: session} if session else None)
    return status, sorted(int(entry["id"]) for entry in page["entries"]) if status == 200 else page, headers


def write(c, gateway, events, session=None):
    """Saves the events, and gives the session."""
    answers = []
    need(
        until(
            lambda: answers.append(c.call(gateway, "POST", "/v1/events", events, headers={SESSION: session} if session else None)) or answers[-1][0] == 200, 60
        ),
        "no write",
    )
    return answers[-1][2][SESSION]


def add_logs(c, dc, *names):
    """Only edits the operator's file."""
    for name in names:
        c.must("nodes", "add", name, dc, "1", "log", "host=" + c.new_host(), "memory=1")
    c.shrink()


def folder(c, name, *more):
    return os.path.join(c.node(name)["data_dir"], *more)


def logs_of(c, name):
    return sorted(file for file in os.listdir(folder(c, name)) if "log-" in file) if os.path.isdir(folder(c, name)) else []


def listed(c, name):
    lines = c.run("nodes", "list", "--dc", c.node(name)["dc"]).stdout.splitlines()
    return " ".join(next((line for line in lines if line.startswith(name + " ")), "").split())


def await_drained(c, *names, seconds=90):
    need(until(lambda: not any(logs_of(c, name) for name in names) and "log drained" in listed(c, names[-1]), seconds), "%s are not drained" % (names,))


def files_with(top, text):
    return [os.path.relpath(path, top) for path in files_holding(top, text)]


class Archived(Sides):
    """The east's log has a folder as its archive."""

    def plan(self):
        super().plan()
        self.archive = os.path.join(self.top, "archive")
        os.mkdir(self.archive)
        self.edit(lambda file: file.update(archive={"east": {"local_mb": 16, "folder": self.archive}}))
