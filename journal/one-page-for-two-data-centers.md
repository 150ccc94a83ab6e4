# One page for two data centers

Current.

The admin API acts on a gateway's own data center, but an operator moves both and wants one page.

## How the page reaches the other side

| option | for | against |
| --- | --- | --- |
| the browser calls both sides' gateways | steers both even in a partition | needs CORS on the admin API, a policy that names other hosts, and a browser that can reach and trust both |
| a gateway asks the other side's control nodes | no new message | repeats the leader search, the node list and the rule that epochs never go back |
| a gateway relays the whole call to a gateway there | one small class; the answer is that side's own | the other side goes dark in a partition |

I chose the relay, as `?dc=`, by reasoning and not by measurement: the page asks for one status a second.
It keeps `connect-src 'self'`, and uses connections that are already authenticated, so the token never
crosses between nodes. The price is that a partition needs a second tab, which the page says.

A cut link is silent, and what was sent into it may come out much later. A `start` that arrived after a
later `rollback` would undo it. So the gateway retries reads but never commands, and the page sends
nothing to a side that has been silent for 4 s. That narrows the window and does not close it: a
command that got 503 may still take effect, and the page words it so.

## What looking at it changed

I first showed progress as the mean over started shards. With 8 of 32 shards started and moved, a real run
read "100% moved". The headline now says how many shards it covers.

## What bad input showed

I ran 49 rewritten forms of a four-event NDJSON file through the gateway and `import`, and 50 of the
JSON array through the gateway. None was misread or crashed. But the messages were poor: an array gave
"event 0 must be a JSON object", `42.0` gave "must be an integer", and `NaN` advised enabling a Jackson
feature. Each now names its cause.

Reading that code showed a real fault. `import` turned the gateway's event position into a line, which
is wrong when two events share a line, as after `cat` of files without a final newline, and out of
bounds if that line is a batch's last. The gateway now reports the line itself.
