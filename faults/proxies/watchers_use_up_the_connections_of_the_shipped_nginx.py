"""Behind the shipped nginx file, a few hundred watchers for each of nginx's workers make pages and writes fail.

Promise (docs/streams.md): the shipped deploy/nginx.conf carries watchers, a gateway takes 25,000 subjects for each core, and "past that, a new
watcher gets 503". docs/limits.md: others' calls succeed, and silent connections shut nobody out.
Trigger: the file is put into the http block of Debian's nginx, as its head says, on two cores. 1,200 watchers of one post each open.
Control: 300 watchers.
"""

from operator_lib import main
from watchers_lib import WithGatewayHeap, judge_watchers, shipped_proxy


def body(bin, is_control):
    with WithGatewayHeap(bin, 460) as c, shipped_proxy(c, "nginx") as url:
        return judge_watchers(c, url, 300 if is_control else 1200, subjects=1)


main(body)
