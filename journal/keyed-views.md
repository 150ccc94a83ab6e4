# Views have a secret key

Current.

## The problem

A view's row is 63 bits, and a post is two ids. The row of a post's likers was the post's id plus a public hash of its author, so anyone could compute posts that share a row.
One user's likes of such posts shared one cell of about 18 bytes a like, which every step read whole. They also crowded a real post's likers, whose first read ran out of budget at 20,000 of them. Both were [known](bugs/chosen-ids-make-work-quadratic.md), with tests that were expected to fail.

Reading `PostTotals` showed a third case. A chosen id gives a post another's identity, and so its row at a restaurant. With a text that is chosen to share the content hash too, the two would count as one. The test shows the shared row. No such text was computed.

## The key

Control draws a key for each view and records it. It goes into the hash of the author, which places both the likers and the post's identity.

| question | choice | why not otherwise |
| --- | --- | --- |
| Wider keys instead? | No | A like's state needs 189 bits, and the engine's keys have 126 |
| A key for each node? | No | Digests and shipped files need the same rows on every node |
| The lineage, or a secret of the cluster file? | No | The lineage is no secret, and secrets in the file are meant to be replaced |
| Who applies it to changes? | The log, which gets it with each call | A store could move a like's row, but a change of a total does not name the author |
| Who applies it to reads? | The store. A read names the public row and the owner | With the key in gateways, one with an old status would ask for an edition that is gone |
| Which hash? | Three rounds of the existing mixer, with the key before each | One round passes some differences between ids on whatever the key is. It is no cryptographic function, but no user sees its output. Only an admin does, in a mismatch's keys |

A copy's folder and the calls between store nodes are named after a hash of the key. If control's disks go back and it draws another key, no copy is read or lent under the wrong one.

## Rebuilding the views of earlier releases

| option | what it costs |
| --- | --- |
| Send the view back to `building` | Its reads get 501 for a whole replay of the log, in an upgrade that promises to serve |
| Replay the copies one at a time | The list store has one copy, and digests differ meanwhile |
| New constants of `View` | Every command, file and list of views would have to hide them |
| **A second edition beside the first** | Taken. The view takes twice its room for a while |

A store node already ran a layer for each view, so it now runs one for each edition. The keyed one goes through `building` and `verifying` like any new view, takes only spare room, and the record in which it serves drops the other.
Nodes hear of that record at different moments, and would give digests of different lengths for one cut. So it waits until no verification has a cut. Views are rebuilt one at a time, and only from cluster version 0.10.0 on.

A cluster of 0.9.3 with both views was upgraded node by node. All 814 reads of views during the rebuild got 200, and the answers equalled the model's. The rebuild was not timed at scale, where it costs what `views enable` does.

## Tests

`ChosenIdsTest`, whose two open cases are plain assertions now, and `ViewScenariosTest.viewsWithoutAKeyAreRebuiltWithOneAndNoReadFails`. A part of the simulation's seeds enable views without keys, so that the rebuild meets storms and other procedures.
On real processes: `views_of_the_last_release_get_a_key`.
