# The search example missed takedowns and their end

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

A post that was taken down was still found. One that was hidden when the index reached it stayed missing after `unhide`. A comment entered the index as a post once it was edited.

## Cause

`docs/search/index.py` was written before takedowns and comments. It did not ask the stream for `hide` and `unhide`, and took whatever `/v1/posts` gave for a post.

## Fix

It asks for both types, and leaves comments out. An index of the earlier example has passed over those events, so the database now has a version, and one of another version is built again.

## Cost

An existing index is built again once, from the start of the stream.

## Test

`SearchIndexIT.itFollowsTakedownsAndTheirEndAndLeavesCommentsOut`, and the script `search_index_misses_takedowns_and_their_end`.
