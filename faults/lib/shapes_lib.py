"""A cluster of any shape on loopback: `deploy` plans it, this file supervises it and cuts its links.

It must run in a network namespace of its own (see `isolate`). Each node runs under its own group id,
by which nftables tells whose connection a packet belongs to.
"""

import http.client
import json
import os
import shutil
import signal
import subprocess
import sys
import threading
import time

ROWS = ["log,control,row,gateway"] * 2 + ["log,control,row"]


def isolate():
    """Starts this program again with a network and a /dev/shm of its own, unless that has been done."""
    if not os.environ.get("RIG_ISOLATED"):
        os.environ["RIG_ISOLATED"] = "1"
        os.execvp("unshare", ["unshare", "-n", "-m", sys.executable] + sys.argv)
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "rig", "/dev/shm"], check=True)


class Cluster:
    """A shape has the roles of the east's nodes, those of the west's, and the flags of `deploy`."""

    def __init__(self, bin, dir, shape, note=print, settings=None, views="", hot="mixed", cut_ms=100, archive=0):
        self.bin, self.dir, self.note = bin, dir, note
        self.path, self.desk = dir + "/cluster.json", dir + "/desk.json"  # the nodes' copy, and the one that commands edit
        self.hot, self.gid, self.editing, self.retired = hot, {}, threading.RLock(), set()
        self.procs, self.rules, self.turns, self.lock = {}, {}, {}, threading.Lock()
        os.makedirs(dir + "/logs")
        east, west, flags = shape
        with open(dir + "/hosts", "w") as f:
            for dc, plan in (("east", east), ("west", west)):
                seen = {}
                for roles in plan:
                    kind = roles.split()[0].split(",")[0]
                    seen[kind] = seen.get(kind, 0) + 1
                    f.write("%s-%s-%d %s 1 %s host=127.0.0.1 memory=1\n" % (dc, kind, seen[kind], dc, roles))
        subprocess.run(
            [
                bin,
                "deploy",
                dir + "/hosts",
                "--out",
                self.desk,
                "--no-tls",
                "--cut-ms",
                str(cut_ms),
                "--data-dir",
                dir + "/data",
                *flags.split(),
                *["--views", views] * bool(views),
            ],
            check=True,
            capture_output=True,
        )
        self.file = json.load(open(self.desk))
        self.tokens = json.load(open(self.desk + ".tokens"))
        self.file["nodes"][0]["host"] = "localhost"  # or commands would take the file for a local cluster's
        if archive:
            for dc in ("east", "west"):
                os.makedirs("%s/data/archive-%s" % (dir, dc))
            self.file["archive"] = {dc: {"folder": "%s/data/archive-%s" % (dir, dc), "local_mb": archive} for dc in ("east", "west")}
        self.file.update(settings or {})
        self.write()

    def write(self):
        """Fits new nodes to this machine, and copies the file to all nodes."""
        for i, n in enumerate(self.file["nodes"]):
            if n["name"] not in self.gid:
                roles = n["roles"]
                n["port"], n["relay_port"] = 7400 + i, 10400 + i
                n["heap_mb"] = 440 if "list" in roles else 320 if len(roles) > 2 else 220
                if "log" in roles or "row" in roles:
                    n["cache_mb"] = 64
                if "gateway" in roles:  # mixed: the east has a large set and a tiny one, and the west a large one and none
                    k = sum("gateway" in m["roles"] for m in self.file["nodes"][:i])
                    n["hot_set_mb"] = {"on": 32, "off": 0, "tiny": 1, "mixed": [32, 1, 32, 0][k % 4]}[self.hot]
                self.gid = dict(self.gid, **{n["name"]: 61000 + i})
        for path in self.desk, self.path:
            with open(os.open(path + ".new", os.O_WRONLY | os.O_CREAT | os.O_TRUNC, 0o600), "w") as f:
                json.dump(self.file, f)
            os.rename(path + ".new", path)
        self.nodes = {n["name"]: n for n in self.file["nodes"]}

    def run(self, *args, timeout=200):
        """Runs a command, and gives its exit code and output."""
        try:
            r = subprocess.run(
                [self.bin, *args, "--config", self.desk], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=timeout
            )
            return r.returncode, r.stdout
        except subprocess.TimeoutExpired as e:
            return 124, (e.stdout or b"").decode(errors="replace")

    def names(self, dc=None, role=None):
        return [k for k, n in self.nodes.items() if dc in (None, n["dc"]) and (not role or role in n["roles"]) and k not in self.retired]

    def port(self, gateway):
        return int(self.nodes[gateway]["url"].rsplit(":", 1)[1])

    def up(self):
        self.firewall()
        self.link(False)
        self.spawn("relay", ["relay", "--config", self.path], 60999)
        for name in self.nodes:
            self.start(name, "--new-cluster")
        if not self.ready(240):
            raise RuntimeError("the cluster did not start")

    def down(self):
        self.retired = set(self.nodes)
        for name in list(self.procs):
            self.kill(name)
        shutil.rmtree(self.dir + "/old", ignore_errors=True)
        shutil.rmtree(self.dir + "/data", ignore_errors=True)

    def spawn(self, name, args, gid):
        with open("%s/logs/%s.log" % (self.dir, name), "ab") as out:
            self.procs[name] = subprocess.Popen(["nice", "-n", "5", self.bin, *args], stdout=out, stderr=out, stdin=subprocess.DEVNULL, group=gid)

    def start(self, name, *flags):
        with self.turns.setdefault(name, threading.RLock()):
            if name not in self.procs and name not in self.retired:
                self.spawn(name, ["node", "--config", self.path, "--name", name, *flags], self.gid[name])

    def kill(self, name, sig=signal.SIGKILL):
        """Gives the exit code, or "hung" if the node had to be killed after 30 s."""
        with self.turns.setdefault(name, threading.RLock()):
            p = self.procs.pop(name, None)
            if p:
                p.send_signal(sig)
                p.send_signal(signal.SIGCONT)
                try:
                    return p.wait(30)
                except subprocess.TimeoutExpired:
                    p.kill(), p.wait()
                    return "hung"

    def signal(self, name, sig):
        p = self.procs.get(name)
        if p:
            p.send_signal(sig)

    def ended(self):
        """The nodes that have ended by themselves, with their exit codes."""
        gone = {k: p.returncode for k, p in list(self.procs.items()) if p.poll() is not None}
        for k in gone:
            self.procs.pop(k, None)
        return gone

    def link(self, cut, mbit=0):
        with open(self.dir + "/link.new", "w") as f:
            f.write("round_trip_ms=60 cut=%s pid=0%s\n" % (str(cut).lower(), " mbit=%d" % mbit if mbit else ""))
        os.rename(self.dir + "/link.new", self.dir + "/link.wanted")

    def block(self, key, pairs, how="drop"):
        """Harms the connections that a opens to b, for each (a, b): drop, reset, answers (only those) or loss."""
        rules = []
        for a, b in pairs:
            port = self.nodes[b]["port" if self.nodes[a]["dc"] == self.nodes[b]["dc"] else "relay_port"]
            out, back = ("ct mark %d tcp %s %d " % (self.gid[a], side, port) for side in ("dport", "sport"))
            rules += {
                "drop": [out + "drop", back + "drop"],
                "answers": [back + "drop"],
                "reset": [out + "reject with tcp reset"],
                "loss": [r + "numgen random mod 100 < 20 drop" for r in (out, back)],
            }[how]
        self.firewall(key, rules)

    def firewall(self, key=None, rules=None):
        """Sets or removes one named group of rules. Packets are lost on arrival, so the sender notices nothing."""
        with self.lock:
            self.rules[key] = rules or []
            text = "flush ruleset\ntable ip rig {\nchain o { type filter hook output priority 0;\n"
            text += "".join("ct state new meta skgid %d ct mark set %d\n" % (g, g) for g in self.gid.values())
            text += "}\nchain i { type filter hook input priority 0;\n"
            text += "".join(r + "\n" for group in self.rules.values() for r in group) + "}\n}\n"
            assert os.environ.get("RIG_ISOLATED"), "only in a network namespace of its own"
            subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)

    def call(self, gateway, method, path, body=None, timeout=5, headers=None):
        conn = http.client.HTTPConnection("127.0.0.1", self.port(gateway), timeout=timeout)
        try:
            token = self.tokens["admin_token" if "/admin/" in path else "app_token"]
            conn.request(
                method,
                path,
                None if body is None else json.dumps(body),
                {"Authorization": "Bearer " + token, "Content-Type": "application/json", **(headers or {})},
            )
            r = conn.getresponse()
            return r.status, r.read().decode(), r.headers
        except (OSError, http.client.HTTPException) as e:
            return 0, repr(e), {}
        finally:
            conn.close()

    def ask(self, dc, method, path, body=None):
        for g in self.names(dc, "gateway"):
            status, text, _ = self.call(g, method, path, body, 3)
            if status in (200, 202):
                return text

    def status(self, dc):
        """A gateway that is cut off gives the last status that it had, so that one is passed over."""
        for g in self.names(dc, "gateway"):
            status, text, _ = self.call(g, "GET", "/v1/admin/migration", timeout=2)
            if status == 200 and json.loads(text)["age_ms"] < 500:
                return json.loads(text)

    def leaders(self, dc):
        """Gives {Raft group: node}; control is group -1."""
        found = {}
        for name in set(self.names(dc, "log") + self.names(dc, "control")) & set(self.procs):
            for line in (self.ask(dc, "GET", "/v1/admin/nodes/%s/metrics" % name) or "").splitlines():
                if line.startswith("feedshift_raft_leading{") and line.endswith(" 1.0"):
                    found[int(line.split('"')[1])] = name
        return found

    def unready(self):
        bad = []
        for g in self.names(None, "gateway"):
            status, text, _ = self.call(g, "GET", "/readyz", timeout=2)
            if status != 200:
                bad.append((g, text[:250]))
        for dc in ("east", "west") if not bad else ():
            nodes = json.loads(self.ask(dc, "GET", "/v1/admin/nodes") or '{"nodes": [{"name": "?"}]}')["nodes"]
            bad += [(n["name"], "not ready") for n in nodes if not n.get("ready") and n["name"] not in self.retired]
        return bad

    def ready(self, seconds):
        end = time.time() + seconds
        while self.unready():
            if time.time() > end:
                return False
            time.sleep(0.7)
        return True
