# Mutes and blocks

A reader's feed has an author while the reader follows them, and neither a mute nor a block by either of them holds. A page must do no more work for that. These choices were made by reasoning, and have not been timed.

| option | against |
| --- | --- |
| Filter pages in the gateway | Every page needs the reader's list, and may come out short |
| A table of its own beside `follows` | Every post's fan-out reads a second row |
| **Keep the three switches in the pair's cell of `follows`** | An author's row also has a cell for each user who has muted them, or is in a block with them, without following |

Fan-out already turns a pair that stops delivering into a reset marker, and one that starts into earlier posts, so it needed no new rule. A pair without such events has the bytes that it had.
The row store's cache keeps 32 bits of each pair. A pair with a mute or block has the last possible time there, so any event that meets it reads the whole cell, and a post usually does not.

A refresh notices an unfollow between two pages by the reader's counter. Mutes have no counter, and a block may come from the other user. So the feed's shard counts them, and gives the number with the row, to refreshes only.

A reader's own mute is laid over their home feed as an own unfollow is. The two lists wait for the cut instead, since they are rarely read.

In `bench --shape social`, mutes and blocks name users from outside the workload, so that its model of the feeds stays right. It therefore measures their cells and lists, and not their markers. `bench calls` times those.
