# The archive took a whole object for the range that it had asked for

## Found by

A reading of release 0.4.0's journal and open issues, by a model, and then a script on real processes.

## How it showed

A server may answer a ranged read with 200 and the whole object. Uploads passed their check, since that starts at byte 0, and the local files were deleted. Later reads got the object's first bytes, failed their checksums, and `export` failed.

## Cause

`S3Store.read` looked at neither the status nor `Content-Range`.

## Fix

It works out which part the answer holds, and skips to the range. An answer that lacks a part of the range is a failed call, and only an object that is really too short is damage. Refusing such a server was the other choice, but it would leave what is already archived there unreadable.

Cost: on such a server a read takes as long as the object up to its range.

## Test

`S3AnswersTest.theRangeIsTakenFromAnAnswerThatHoldsMore` and `anotherRangeIsAFailureAndOnlyAShortObjectIsDamage`. On 199fe28 the first reads `012` for `456`.
