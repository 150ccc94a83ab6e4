# A signal to `import` dropped the lines in its pipe

## Found by

[The second check of 0.10.0](../runs/second-check-of-0.10.0.md), by a model.

## How it showed

The writer went on, and only `import` got the signal. It saved 1 to 688 fewer events than the writer had written.

## Cause

It closed the pipe, which drops what is in it. That was taken for unavoidable, since no call empties a pipe and closes it.

## Fix

Two calls do. A write fails while a pipe has no reader, and its bytes last while it has a writer. So `import` opens a writing end of its own, closes the reading end, and asks how many bytes are left. If there are any, it opens a reading end for just those, and looks again. It ends when it finds the pipe empty while it is closed.
This needs Linux's `/proc` for standard input, and leave to write to the pipe. It cannot help with a socket, or while something else holds the reading end, as with the shell's `<(...)`. The manual says so.

## Cost

A stop takes 20 ms longer, or more if bytes were left.

## Test

`PipeTest`. The script `import_holds_back_an_open_pipe` had allowed one lost line, and now allows none.
