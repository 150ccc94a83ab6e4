Outdated: see [what old releases leave behind](../old-totals-and-old-tops.md).

# A refresh chain from before the upgrade keeps the public hash

This bug is open.

## Found by

An independent test of the clients, by a model. [The salt's own entry](chosen-id-hides-a-post-from-a-refresh.md) had named the case, but the known issues had not.

## How it showed

A chain of refreshes began on 0.9.2, in a feed with a post that was dated ahead. After the upgrade its `top` stayed at version 2, and a chosen id still hid another author's post from it.
The hider must guess that post's id and millisecond. A reload of the first page shows the post, and begins a chain with a salt.

## Cause

`Coverage.successor` keeps a chain's salt, or its lack of one, while it takes over any mark. That lasts for as long as the feed always has a recent post, or one that is dated ahead.

## Why it is not fixed

Three ways were weighed, and none was built.

- The marks of entries that the page has read can be hashed anew, but not those of entries that are missing for now. Without them, a refresh shows a post twice. `Paging.unshown` also compares the marks of the old and the new `top`, which needs one hash for both, so a change of salt alters what the later pages of that refresh show.
- A token could hold both kinds of mark. That is a new format, and the old marks would still hide a post until they have aged out.
- The gateway could answer such a chain with 410. Every open feed would then reload after the upgrade.

Each risks more for all readers than the bug does for a few.

## Test

`ChosenMarksTest.aChainWithoutASaltGetsOneAlthoughItHasMarks` and `faults/reads/chain_from_before_the_upgrade_never_gets_a_salt.py`. Both are expected to fail.
