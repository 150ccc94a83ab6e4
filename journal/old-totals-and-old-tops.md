# What old releases leave behind: wrong totals and tops without a salt

Current.

Two known issues of 0.9.3 came from state that an older release had made, and that the newer one went on trusting.

## Totals

Release 0.9.0 could derive a wrong total from a restaurant id that was chosen for the purpose. Release 0.9.2 mended the rule, but copies kept their rows, so right and wrong copies differed.
Control therefore excused differences in those tables unless both copies were known to be current, and replayed old copies one at a time once a verification had shown a difference.

That left two faults. A wrong total was served until somebody ran `verify`. And the excuse also covered a list copy that was really wrong, so a rollback could go to it.

| option | |
| --- | --- |
| verify after each upgrade, and keep the excuses | It ends the first fault only, and keeps three classes and their branches in every comparison |
| replay an old copy in the background while it serves | No read waits, but wrong totals are served meanwhile |
| **replay an old copy of `graph` when it is opened** | No wrong total is served, and digests are simply equal or not |

A wrong total was made on 0.9.0, and 0.9.3 still served it. With the third option it was right from the first read on. `wrong_total_from_before_the_upgrade_bars_all_row_copies` repeats that run.
Commit 6846099f last has `Revisions`, `Renewal` and `DigestForm`.

The price is one replay of that view on each row node. In a rolling upgrade the other copies serve meanwhile. With all nodes stopped, the shard's reads wait for it.
A first version also refused a sibling's files unless they were current. That hit the main tables and `likes` too, whose rules have never changed. Such files are opened like any others, so one check is enough.

## Tops

A `top` marks the recent entries that its reader has. Before 0.9.3 the marks had a hash that any author could compute, so a chosen id could hide another's post from a refresh. Release 0.9.3 added a salt, but a chain kept its lack of one for as long as it took over any mark.
On a busy feed that is for ever.

The old marks cannot be salted afterwards, since a token does not hold the entries' ids. So such a token now gets 410, which apps already answer by reading the first page again. It happens once for each chain.
`chain_from_before_the_upgrade_never_gets_a_salt` shows it.
