"""turns.py SECONDS BASE SETTING...: takes turns at settings, and notes the machine's counters."""
import ctypes, json, os, random, re, struct, sys, time
from pathlib import Path
libc = ctypes.CDLL(None, use_errno=True)
slot, base, settings = int(sys.argv[1]), sys.argv[2], sys.argv[3:]
def attr(tid, policy, nice, turn_us):
    libc.syscall(314, tid, ctypes.create_string_buffer(struct.pack("IIQiIQQQ", 48, policy, 0, nice, 0, int(turn_us * 1000), 0, 0)), 0)
def pid():
    for f in Path("/run/feedshift-bench").glob("*-log-*"):
        return f.read_text().split()[0]
def tasks():
    p = pid()
    out = []
    if p:
        for t in Path(f"/proc/{p}/task").glob("*"):
            try: out.append((int(t.name), (t / "comm").read_text().strip()))
            except OSError: pass
    return out
def put(path, text):
    try: Path(path).write_text(text)
    except OSError as e: print(path, e, file=sys.stderr)
def schedule(k):
    if pid():
        put("/proc/sys/kernel/sched_autogroup_enabled", "0" if k.get("noauto") else "1")
    cores = set(range(os.cpu_count()))
    for tid, name in tasks():
        try:
            if re.match("background|bulk", name): os.sched_setaffinity(tid, {1} if k.get("pin") else cores)
        except OSError: pass
        if name.startswith("background"):
            attr(tid, 5, 10, 0) if k.get("idle") else attr(tid, 3, 10, 3200)
        elif name.startswith("bulk"):
            attr(tid, 5, 10, 0) if k.get("own") == 3 else attr(tid, 3, 10, 3200) if k.get("own") == 2 else attr(tid, 0, 0, 0)
        elif re.match("ZWorker", name):
            attr(tid, 3, 5, 3200) if k.get("gc") else attr(tid, 0, 0, 0)
        elif re.match("worker|flusher", name):
            attr(tid, 3, 0, 3200) if k.get("workers") else attr(tid, 0, 0, 0)
        elif re.match("network|log|syncer|partition", name):
            attr(tid, 0, 0, k.get("short", 0))
def counters():
    c = dict(zip("user nice sys idle iow irq soft steal".split(), map(int, open("/proc/stat").readline().split()[1:9])))
    tcp = [l.split() for l in open("/proc/net/snmp") if l.startswith("Tcp:")]
    tcp = dict(zip(*tcp)); c["retr"] = int(tcp["RetransSegs"]); c["segs"] = int(tcp["OutSegs"])
    rows = [l.split(":")[1].split() for l in open("/proc/net/dev").readlines()[2:] if "lo:" not in l]
    c["out"] = max(int(r[8]) for r in rows); c["drop"] = sum(int(r[3]) + int(r[11]) for r in rows)
    st = [(d.parent / "stat").read_text().split() for d in Path("/sys/block").glob("*/device")]
    c["rd"] = sum(int(s[2]) for s in st) * 512; c["wr"] = sum(int(s[6]) for s in st) * 512
    vm = dict(l.split() for l in open("/proc/vmstat")); c["majf"] = int(vm["pgmajfault"]); c["reclaim"] = int(vm["pgsteal_direct"])
    p = pid()
    for tid, name in tasks():
        try: a, b, _ = open(f"/proc/{p}/task/{tid}/schedstat").read().split()
        except OSError: continue
        name = re.sub(r"[-#]?\d+", "", name)
        c["r." + name] = c.get("r." + name, 0) + int(a) // 10**5; c["w." + name] = c.get("w." + name, 0) + int(b) // 10**5
    return c
last = None
while True:
    time.sleep((0.9 - time.time()) % 1)
    second = int(time.time()) + 1
    order = list(settings); random.Random(second // slot // len(settings)).shuffle(order)
    now = order[second // slot % len(settings)]
    k = {a: float(b) for a, b in (w.split("=") for w in f"{base},{now}".split(","))}
    if now != last:
        Path("/tmp/knobs.new").write_text(" ".join(f"{a}={b}" for a, b in k.items())); os.replace("/tmp/knobs.new", "/tmp/knobs")
        schedule(k)
    if pid():
        print(json.dumps({"t": second, "set": now, "first": second % slot < 3 and len(settings) > 1, **{a: b for a, b in counters().items() if b > 20 or a[1] != "."}}, separators=(",", ":")), flush=True)
    last = now
