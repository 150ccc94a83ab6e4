"""No fault at all. The live page is open in some tabs of one window, so all but one are in the background, where a browser slows timers
(chromedriver switches that off unless told not to, as here). A background tab takes a turn and holds it while its 50 ms timer waits.
Right: the tab in front stays current. Wrong: it says "No news" of a sound data center.
control: one tab. A number gives the count of tabs (default 4)."""

import json
import socket
import subprocess
import sys
import time
import urllib.request

from fs import Cluster, launcher
from loss_lib import CONTROL, SMALL, need, run, say

TABS = 1 if CONTROL else next((int(a) for a in sys.argv[2:] if a.isdigit()), 4)
SECONDS = 30 if CONTROL else 130
AS_A_USER_HAS_IT = ["disable-background-timer-throttling", "disable-backgrounding-occluded-windows", "disable-renderer-backgrounding"]


def main():
    with Cluster(launcher(), *SMALL) as c:
        with socket.socket() as s:
            s.bind(("127.0.0.1", 0))
            port = s.getsockname()[1]
        driver = subprocess.Popen(["chromedriver", "--port=%d" % port], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def wd(path, body=None, method="POST"):
            return json.load(opener.open(urllib.request.Request("http://127.0.0.1:%d%s" % (port, path), json.dumps(body or {}).encode(), method=method)))[
                "value"
            ]

        def js(script):
            return wd(at + "/execute/sync", {"script": script, "args": []})

        time.sleep(2)
        at = None
        try:
            options = {
                "args": ["--headless=new", "--no-sandbox", "--no-proxy-server", "--user-data-dir=" + c.top + "/chrome"],
                "excludeSwitches": AS_A_USER_HAS_IT,
            }
            at = "/session/" + wd("/session", {"capabilities": {"alwaysMatch": {"goog:chromeOptions": options}}})["sessionId"]
            for i in range(TABS):
                if i:
                    wd(at + "/window", {"handle": wd(at + "/window/new", {"type": "tab"})["handle"]})
                wd(at + "/url", {"url": c.node("east-gateway-1")["url"] + "/dashboard"})
                js("document.getElementById('token').value = '%s'; document.getElementById('sign-in').requestSubmit()" % c.file["admin_token"])
                time.sleep(1.5)
                js("document.addEventListener('visibilitychange', () => localStorage.setItem('test-tab-%d', document.visibilityState))" % i)
            hidden = js("return Object.keys(localStorage).filter(k => localStorage[k] == 'hidden').length")
            need(hidden == TABS - 1 and js("return document.visibilityState") == "visible", "%d tabs are in the background" % hidden)
            js("performance.setResourceTimingBufferSize(10000); performance.clearResourceTimings()")
            looks, wrong, end = 0, [], time.time() + SECONDS
            while time.time() < end and len(wrong) < 12:
                looks += 1
                said = js("return [...document.querySelectorAll('#findings li')].map(l => l.textContent).join(' | ')")
                if "No news" in said:
                    wrong.append(said)
                    say(said[:170], "; readyz", c.get("/readyz")[0])
                time.sleep(0.5)
            polls = js("return performance.getEntriesByType('resource').filter(e => e.name.includes('migration?dc=east')).map(e => [e.startTime, e.duration])")
            gap = max(b[0] - a[0] for a, b in zip(polls, polls[1:])) / 1000
            say("%d polls of the east's status, at most %.1f s apart; the slowest answer took %.0f ms" % (len(polls), gap, max(p[1] for p in polls)))
        finally:
            if at:
                wd(at, method="DELETE")
            driver.kill()
            driver.wait()
    return not wrong, "with %d tabs and no fault, a side was called silent in %d of %d looks" % (TABS, len(wrong), looks)


run(main)
