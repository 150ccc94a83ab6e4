"""The live page is open in several tabs of one browser on the same east gateway, and the link is cut. The east is sound.
Right: the page goes on showing the east, and a Pause reaches it. control: one tab."""

import json
import socket
import subprocess
import time
import urllib.request

from clients_lib import CONTROL, main, warm
from fs import until

TABS = 1 if CONTROL else 6


def body(c):
    warm(c)
    s = socket.socket()
    s.bind(("127.0.0.1", 0))
    port = s.getsockname()[1]
    s.close()
    driver = subprocess.Popen(["chromedriver", "--port=%d" % port], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

    def wd(path, body=None, method="POST"):
        return json.load(opener.open(urllib.request.Request("http://127.0.0.1:%d%s" % (port, path), json.dumps(body or {}).encode(), method=method)))["value"]

    time.sleep(2)
    at = None
    try:
        at = (
            "/session/"
            + wd(
                "/session",
                {
                    "capabilities": {
                        "alwaysMatch": {
                            "goog:chromeOptions": {"args": ["--headless=new", "--no-sandbox", "--no-proxy-server", "--user-data-dir=" + c.top + "/chrome"]}
                        }
                    }
                },
            )["sessionId"]
        )
        js = lambda script: wd(at + "/execute/sync", {"script": script, "args": []})
        findings = lambda: js("return [...document.querySelectorAll('#findings li')].map(l => l.textContent).join(' | ')")

        def watch(tabs):
            c.run("local", "partition")
            time.sleep(8)
            seen = []
            for _ in range(60):
                seen.append(findings())
                time.sleep(0.5)
            wrong = [f for f in seen if "east: No news" in f]
            outcomes = []
            for action in ["pause", "resume"] * 3:
                js("document.querySelector('[data-action=%s]').click()" % action)
                began = time.time()
                out = until(lambda: js("return document.getElementById('outcome').textContent"), 30, 0.1)
                outcomes.append("%.1f s %s" % (time.time() - began, out))
                time.sleep(1.3)
            print(
                tabs, "tabs: east called silent in %d of 60 looks" % len(wrong), wrong[:1], *outcomes, "readyz %d" % c.get("/readyz")[0], sep="\n  ", flush=True
            )
            c.run("local", "heal")
            time.sleep(10)
            return len(wrong)

        for i in range(TABS):
            if i:
                wd(at + "/window", {"handle": wd(at + "/window/new", {"type": "window"})["handle"]})
            wd(at + "/url", {"url": c.node("east-gateway-1")["url"] + "/dashboard"})
            js("document.getElementById('token').value = '%s'; document.getElementById('sign-in').requestSubmit()" % c.file["admin_token"])
            time.sleep(2)
            print(findings(), flush=True)
            if i == TABS - 1:
                wrong = watch(i + 1)
    finally:
        if at:
            wd(at, method="DELETE")
        driver.kill()
        driver.wait()
    return wrong == 0, "with %d tabs the sound east was called silent in %d of 60 looks" % (TABS, wrong)


main(body)
