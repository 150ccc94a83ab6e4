# Following the guide during live writes counted likes twice, and undid unfollows

## Found by

A model that tried Feedshift as a new user with data in Redis.

## How it showed

The app wrote to both systems while its Redis sets were copied. A like from that time counted twice, for good. A follow that was copied with the conversion's time undid a real unfollow. No command failed.

## Cause

The fault was in the advice. A set's member has no id and no time, and the guide said only to make up a unique id. The app and the copy then gave one like two identities.

## Options

| procedure | verdict |
| --- | --- |
| stop the app's writes during the copy | right, and the guide keeps it for data that stands still. An app with users cannot |
| give the app's likes the copy's id, made from the post and the user | like, unlike, like gives a duplicate or a 409, so the count ends too low |
| take a snapshot that holds the outbox's position, copy it, and relay from there | right, but a second run must use the same snapshot, and nothing would notice if it did not. It also needs a second Redis |
| work back from the outbox to each row's first state | right, but the whole outbox must be kept and searched until the copy ends |
| mark a row at its first change, and record its original with that change | chosen |

With marks, the set of events depends only on the rows at the start and the changes since. So no step needs a pause, an order or a memory of its progress, and Feedshift's identities absorb every repeat.
It costs Redis one mark for each row that changes during the copy.

Three details matter:

- The copy looks for the mark after it has read the row. The other order would let a change slip in between.
- Recording starts only once every app server uses the script. Otherwise one server's like could be recorded, and another's unlike not.
- A change takes its `time` and `id` from its entry in the Redis stream. Those rise even when a clock goes back, or when a follow and an unfollow fall in one millisecond.

## Test

`RedisMoveIT` runs the guide's own commands against Redis 7.0. Three writers like, unlike, follow, unfollow, post, edit and delete throughout. The copy and the relay are killed four times, two relays then run at once, and the copy runs twice more.
It compares every post's likes, text and deletion, and every pair's follow, in both data centers.
Its second case copies the rows as the old guide allowed, and requires the same comparison to find both faults.

The first version of the test failed, since it expected 410 for posts that were deleted before the move began. Redis has no trace of those, and the guide now says so.
The advice for SQL is the same three rules, and has no test.
