"""Whole data centers on a switch: cut links, copies of disks, joins, and sessions that check themselves."""

import collections
import os
import random
import shutil
import signal
import subprocess
import threading
import time

from fs import checkin, until
from operator_lib import Deployed, SetUp, say
from wired_lib import ip

EAST = ["e%d east 1" % i for i in (1, 2, 3)]
WEST = ["w%d west 1" % i for i in (1, 2, 3)]
APART = ["w1 west 1 log,row,gateway", "w2 west 1 log,row,gateway", "w3 west 1 log,row"] + ["w%d west 1 control" % i for i in (4, 5, 6)]
SMALL = ("--no-tls", "--partitions", "2", "--shards", "2", "--cut-ms", "100")
ROW = ("--store", "row", *SMALL)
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


class Apps:
    """Users who each write check-ins in a session and read them back. After a 409 they send all again. `sides` says where they may go."""

    def __init__(self, c, sides, count=6, first=1):
        self.c, self.sides, self.over, self.pause = c, sides, False, 0.15
        self.token, self.tally, self.wrong, self.told = c.token(), collections.Counter(), [], collections.Counter()
        self.saved = {actor: [] for actor in range(first, first + count)}
        self.unawaited, self.floor = set(), {}
        self.threads = [threading.Thread(target=self.live, args=(actor,), daemon=True) for actor in self.saved]
        self.threads += [threading.Thread(target=self.watch, args=(dc,), daemon=True) for dc in ("east", "west")]
        for thread in self.threads:
            thread.start()

    def note(self, what):
        self.wrong.append(what)
        if len(self.wrong) < 12:
            say("WRONG:", what)

    def call(self, state, method, path, body=None):
        if state["side"] not in self.sides or random.random() < 0.03:
            state["side"] = random.choice(self.sides)
        gateway = random.choice(self.c.names(state["side"], "gateway"))
        answer = self.c.call(gateway, method, path, body, token=self.token, headers={SESSION: state["session"]} if state["session"] else None)
        state["session"] = answer[2].get(SESSION) or state["session"]
        self.tally["%s %s %s" % (state["side"], method, answer[0] if answer[0] in (0, 200) else brief(answer)[:130])] += 1
        return answer

    def live(self, actor):
        state, saved, again, is_open = {"side": random.choice(self.sides), "session": None}, self.saved[actor], False, False
        end = time.time() + 1500
        while (is_open or not self.over) and time.time() < end and not self.c.over:
            time.sleep(self.pause)
            events = [checkin(actor, i, restaurant=actor) for i in range(1 if again else len(saved) + 1, len(saved) + 2)]
            is_open = self.call(state, "POST", "/v1/events", events)[0] != 200
            if is_open:
                continue
            again = False
            saved.append((time.time(), state["side"]))
            answer = self.call(state, "GET", "/v1/users/%d/counters?viewer=%d" % (actor, actor))
            if answer[0] == 409:
                self.told[actor] += 1
                again = True
            elif answer[0] == 200 and answer[1]["checkins"] != len(saved):
                self.note("user %d saved %d, and its session read %d in the %s" % (actor, len(saved), answer[1]["checkins"], state["side"]))

    def watch(self, dc):
        """With no session: never backward, and fresh unless the answer says otherwise."""
        while not self.over and not self.c.over:
            time.sleep(0.2)
            if not self.c.names(dc):
                continue
            gateway, began, unawaited = random.choice(self.c.names(dc, "gateway")), time.time(), set(self.unawaited)
            status, body, headers = self.c.get(gateway, "/v1/counters?restaurants=" + ",".join(map(str, self.saved)), token=self.token)
            self.tally["watch %s %d%s" % (dc, status, " behind" if headers.get("Feedshift-Behind") else "")] += 1
            for actor, saved in self.saved.items() if status == 200 else ():
                count = body["restaurants"][str(actor)]["checkins"]
                homes = {dc} if headers.get("Feedshift-Behind") else {"east", "west"} - unawaited - self.unawaited
                due = sum(at < began - 3 and home in homes for at, home in list(saved))
                if count < max(due, self.floor.get((dc, actor), 0)) or count > len(saved) + 1:
                    self.note("%s counts %d of user %d; %d are due, and it showed %d" % (gateway, count, actor, due, self.floor.get((dc, actor), 0)))
                self.floor[dc, actor] = count

    def show(self, label=""):
        tally, self.tally = self.tally, collections.Counter()
        say(label, "409s:", dict(self.told), "wrong:", len(self.wrong), *("\n      %5d %s" % (n, what) for what, n in sorted(tally.items())))

    def finish(self):
        self.over = True
        for thread in self.threads:
            thread.join(30)
        due = {str(actor): len(saved) for actor, saved in self.saved.items()}
        for gateway in [name for dc in self.sides for name in self.c.names(dc, "gateway")]:

            def counts():
                status, body, _ = self.c.get(gateway, "/v1/counters?users=" + ",".join(due))
                return {user: row["checkins"] for user, row in body["users"].items()} if status == 200 else body

            if not until(lambda: counts() == due, 15):
                self.note("at the end %s has %s for %s" % (gateway, counts(), due))
        self.show("end")
        return not self.wrong
