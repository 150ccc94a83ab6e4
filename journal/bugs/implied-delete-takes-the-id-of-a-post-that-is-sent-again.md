# An implied delete took the identity of a post that was sent again

## Found by

An independent test of the operator's tools, by a model.

## How it showed

The disks went back to a time when an edit had arrived, but not its post. The edit was erased in the archive, so the log saved an [implied delete](erased-post-outlives-its-delete.md). When the app sent the post again, it got 409, and was never counted.

## Cause

That delete has its post's identity, on the assumption that the post has taken it already.

## Fix

An implied delete now conflicts with no other content of its identity, in either order (`IdentityMatches`). Its hash follows from the identity, so this holds for those that 0.9.2 has saved too. It costs one small hash when an identity is known with other content. A log leader of 0.9.2 still answers 409.

## Test

`ManyContentsTest.anImpliedDeleteLeavesItsIdentityToThePost` and `faults/erasure/implied_delete_takes_the_id_of_a_post_that_is_sent_again.py`.
