# The Java client forgot a write, or hung, on the common pool

## Found by

An independent test against other systems' known bugs, by a model.

## How it showed

Two tasks of the common pool saved through one session, and its next read lacked one of the writes. A parallel stream that fed a batcher stood still, and with it every other call of the process.

## Cause

A write waited in `CompletableFuture.get`. On a thread of the common pool, that runs the thread's queued tasks, so a second write entered the session's monitor, and the first then put back its older token. Also, `HttpClient.sendAsync` completes only on the common pool, whose threads were all waiting in the client.

## Fix

Requests use the blocking `send` on daemon threads of the client's own, and a timer of its own ends them (`OwnThreads`). Callers wait on a queue. A session takes turns with a lock, which does not tie up a virtual thread's carrier. The cost is one thread for each open request.

## Test

Both cases of `CommonPoolTest` fail without the fix. The scripts are `java_session_forgets_a_write` and `parallel_stream_hangs_a_batcher`.
