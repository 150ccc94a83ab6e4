"""With HTTPS, an eighth of the watchers that a gateway says it can take makes many pages and writes fail behind the shipped HAProxy file.

Promise (docs/streams.md): "A gateway watches up to 25,000 subjects for each of its cores, or one for each kilobyte of its heap if that is less...
Past that, a new watcher gets 503." docs/limits.md: heavy callers are slowed or refused while others' calls succeed.
Trigger: 6,000 watchers of one post each, on a gateway of two cores with the 460 MiB that `deploy` gives it on a machine of 1 GiB. Its stated limit is
50,000. A watcher that ends is opened again after about a second.
Control: the same watchers, with a heap in which their connections fit.
"""

from operator_lib import main
from watchers_lib import WithGatewayHeap, judge_watchers, shipped_proxy


def body(bin, is_control):
    with WithGatewayHeap(bin, 1000 if is_control else 460) as c, shipped_proxy(c, "haproxy") as url:
        return judge_watchers(c, url, 6000, subjects=1)


main(body)
