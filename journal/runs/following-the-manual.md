# Following the manual of 0.12.0

Can someone who has read only the manual run a cluster? A model that had seen no source code and no journal entry tried it at 62c9261c. **Every procedure ended with the right data.** It tripped on nine things, of which none lost data in the cluster.

## Method

From a fresh clone, it ran the README's commands as written, except `bin/test`. It then built the release archive, unpacked it outside the checkout, and deployed the eight machines of [deploying](../../docs/deploying.md) with TLS.

The machines were loopback addresses, on six cores of a very busy host. Each node had its own copy of the cluster file. Three things departed from the manual: a shell loop stood in for systemd, the hosts file gave each machine 2 GiB, and the data lay outside `/var/lib`.
So the systemd unit was not run, and neither was an archive. No traffic ran during the procedures, which `demo` and the fault tests cover.

The cluster got 60,000 random events of five types. After each step, both data centers were asked for 40 home feeds, 40 restaurants' feeds and 40 users' counters, and the answers were compared byte for byte, apart from their cursors.

| step | result |
| --- | --- |
| the first command, which builds | 42 s |
| `dev` and the two `curl` calls | the answer that the README shows |
| `demo` | 152 s, with no wrong answer and no failed call |
| a move with a hold and a canary, then a rollback | the same answers on both stores |
| a move, `finish`, a rollback, another move and `finish` | the same answers |
| a node with four roles is killed, loses its disk, and is replaced at another address | ready within 33 s, and the same answers |
| 5,000 more events, a purge, and an export with `--since` | 65,000 events in two files |
| all nodes are stopped, and the two files are restored into a new cluster | 91 s until the answers were compared. They were the same as before, in both data centers |

## What it tripped on

| where | what happened | what was done |
| --- | --- | --- |
| the move's first step | The backup went to `events.ndjson.gz`, and silently replaced the file of that name that the page on deploying had just imported | The step has another name, and the manual says that an export replaces its file |
| the restore's check | Its `curl` failed on the certificate, and the page did not say where the token is | The step has whole commands |
| the restore's hosts file | It still had the dead machine's address, since `nodes replace` edits only the cluster file | A step brings it up to date, and another repeats the first flags of `deploy` |
| the restore's claim of the archive | It exits with 2 where there is no archive, and is needless where there is one | The step is gone |
| the runbook's commands | Pasted as they stood, they lacked `--config`, and those in the table of the move lacked `feedshift` too | Code blocks have whole commands |
| deploying | Nothing put `feedshift` on the operator's own machine, or said what an app needs | Both are there |
| a replacement | The steps hid in a comment, and the link to the installation led to `--new-cluster`. They left out the gateway's new URL | They are numbered, and name the lines to leave out |
| a first start, also of `dev` | Sound nodes warned `stays out of Raft`, which the runbook traced to two lost disks. On this host they took 76 s, where the page promised seconds | The manual says that the warning is normal then. It is still logged |
| `purge --wait` | It printed "1 logs and stores are left" | Reworded |

## The mended procedures

The same model then ran some of the rewritten steps on the same eight nodes, with 8,000 events and four cores. It had read some of the code by then.

| procedure | result |
| --- | --- |
| more memory for a list node | It was back after 9 s. Without `--with-list` the command skips it, and says so |
| renewing the certificates | All nodes stayed ready |
| two of three log and control nodes die | `/readyz` and `nodes list` named the cause, and starting the two ended it |
| the west loses all disks, is abandoned and refilled | The first `refill` came before one node had started, and was refused with that node's name. The steps now wait for the nodes. Followed so on a new cluster, they gave the same answers as before |
| a restore into a cluster with archives in folders | The same answers. The cluster claimed its archives by itself, and a purge ended |

The runbook's other procedures were not run by hand.
