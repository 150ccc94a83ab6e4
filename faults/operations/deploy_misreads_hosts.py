"""`deploy` crashed on, misnamed or accepted hosts that cannot work. Needs no cluster.

Usage: SCRIPT bin/feedshift [control]. The control run spells the same eight machines plainly.
A file is handled rightly if every host in the result is a name or an address, or if the refusal names the line's fault.
"""

import ipaddress
import json
import re
import subprocess
import tempfile

from operator_lib import main


def hosts(name, host):
    return "".join("%s %s 4 %s\n" % (name(dc, i), dc, host(k, i)) for k, dc in ((1, "east"), (2, "west")) for i in (1, 2, 3, 4))


def is_host(text):
    try:
        return not ipaddress.ip_address(text).is_unspecified
    except ValueError:
        return bool(re.fullmatch(r"[A-Za-z0-9._-]+", text)) and not re.fullmatch(r"[0-9.]+", text)


def body(bin, is_control):
    short = lambda dc, i: dc[0] + str(i)
    plain = hosts(short, lambda k, i: "host=10.%d.0.%d" % (k, i))
    cases = {
        "IPv6 in brackets": (hosts(short, lambda k, i: "host=[fd00:%d::%d]" % (k, i)).encode(), "host"),
        "all hosts in quotes": (hosts(short, lambda k, i: 'host="10.%d.0.%d"' % (k, i)).encode(), "host"),
        "names with underscores": (hosts(lambda dc, i: "feeds_%s_%d" % (dc, i), lambda k, i: "").encode(), "host|underscore"),
        "one host in quotes": (plain.replace("10.1.0.1", '"10.1.0.1"').encode(), "host"),
        "a no-break space after a host": (plain.replace("10.1.0.1", "10.1.0.1\u00a0").encode(), "host"),
        "an address with three parts": (plain.replace("10.1.0.1", "10.1.1").encode(), "host"),
        "an address with a part over 255": (plain.replace("10.1.0.1", "10.1.0.300").encode(), "host"),
        "UTF-16": (plain.replace("\n", "\r\n").encode("utf-16"), "UTF-16"),
    }
    if is_control:
        cases = {"plain": (plain.encode(), ""), "IPv6": (hosts(short, lambda k, i: "host=fd00:%d::%d" % (k, i)).encode(), "")}
    wrong = 0
    for label, (content, cause) in cases.items():
        with tempfile.TemporaryDirectory() as folder:
            with open(folder + "/machines", "wb") as f:
                f.write(content)
            r = subprocess.run([bin, "deploy", "machines", "--out", "c.json"], cwd=folder, capture_output=True, text=True, errors="replace")
            if r.returncode == 0:
                with open(folder + "/c.json") as f:
                    bad = [n["host"] for n in json.load(f)["nodes"] if not is_host(n["host"])]
                right, saw = not bad, "wrote the unusable hosts %a" % bad if bad else "wrote usable hosts"
            else:
                right, saw = r.returncode == 2 and bool(re.search(cause, r.stderr)) and not is_control, ascii(r.stderr.splitlines()[0])
        wrong += not right
        print("%s: %s: exit code %d, %s" % ("right" if right else "WRONG", label, r.returncode, saw))
    return not wrong, "%d of %d hosts files were handled wrongly" % (wrong, len(cases))


main(body)
