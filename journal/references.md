# No event is heavy: references past a budget

Current.

## The problem

A follow copied all of an author's posts, and a post reached all followers, inside one cut that everyone waits for. 1,000 follows
of an author with 200,000 posts failed everyone's calls for 36 s, and the unfollows for 40 s more. Ingest cannot know that cost,
and a mirrored event cannot be refused, so the bound has to be in the step.

## The design

A feed's row has **markers** for whole authors. One rule covers all the heavy cases: a marker's boundary says that the author's
posts of that time and older are in the feed without being stored there.

| case | what a step writes |
| --- | --- |
| a follow of a prolific author | the newest 256 posts, and a boundary |
| a burst of posts | as many of the newest as the step's budget allows, and a boundary. The largest deliveries are cut first |
| an author with over 16,384 followers | once, a marker for each follower. From then on one entry for each shard, in a shared row |
| an unfollow | one marker that voids the author in all older runs |
| a viewer's own follow or unfollow | nothing: the store lays the same markers over the row for one read |

A boundary is a time and not a whole place in the order. So it is a few bytes, and 200,000 posts of one millisecond are simply all referred to.

## Choices

**A star's newest posts are a row in each shard, not a table in the node's memory.** The row is in the same snapshot as the feed
that refers to it, so it needs no versions, positions or budget of its own, and a first page still takes two round trips.

**An author becomes shared at a follow, not at a post.** The shared row has to start from the author's earlier posts, and only a step with a
follow has fetched those. My first two plans switched at a post: one threw the half-built run away and fetched, the other
remembered the author for the next step. Both paid for all the followers twice, at the worst moment. Counting the followers at one
follow in every quarter of the limit costs about four cells a follow, and the switch comes while the author still has about as many
followers as the limit.

**References are never expanded later.** I did not build the alternative. A reference costs a deep page one more round trip, and costs
nothing otherwise. Expanding would write the entries after all, which is the 10 GB that the follows above used to take.

**A digest adds, and does not chain.** Copies choose different boundaries, so they are compared as logical feeds: a weight for the row
times the sum of its entries' hashes. That factors by author, and the log sums a reference's posts once for all its feeds. A sum is blind to
order, so the scan checks the order itself.

## A trap that was nearly missed

The list store drops a row's resets when it folds them, since nothing older is left. My first shared row was marked by a reset, so
a star with no posts would have lost the row, while the followers' markers still voided all stored entries. Every later post would have
been lost to them. The row's mark is now a marker that is neither a reset nor a boundary, and is never dropped.

## Limits

A page opens one row for each shared author whom its reader follows. Past 32 rows it leaves the network thread, so it harms
nobody else, but its own time grows with that number. A digest holds one small record for each distinct reference.
