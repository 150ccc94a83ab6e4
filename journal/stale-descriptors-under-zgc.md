# The "Bad file descriptor" was a bug in the JVM

Current.

## The problem

Once, on 488 machines, a log replica's write failed with "Bad file descriptor" on a file that was open. We looked for whoever had closed it, and found nobody. That was the wrong question.

The JDK's native file calls read the descriptor's number from a Java object, through a fast JNI accessor. Under ZGC that accessor does not notice that the object has moved.
A thread that loses its core just after entering the call can read memory that has been reused, and take any number for its descriptor. If that number is open, the write goes to another file. Syncs and socket writes get their numbers in the same way, by reading the JDK's source.

## The trials

They ran on Temurin 25.0.3.

| trial | as shipped | with `-XX:-UseFastJNIAccessors` |
| --- | --- | --- |
| A native method sleeps, and then reads an `int` field of its argument | 35 of 40 reads were wrong, and 67 of 160 in a repeat with four sizes of heap | none |
| `FileChannel.write` about 41 million times beside a busy process, with the heap full of another file's number | 5 such errors, and **one write into the other file**. A repeat had no error in 23 million | none |
| `feedshift dev` under ZGC for 50 s, with threads held at the entry of the native write | two log replicas left Raft with that error | no error |

## The options

| option | verdict |
| --- | --- |
| Another collector | Not tried. We chose ZGC because pauses would count in every page's latency |
| Our own system calls for all files and sockets | Not built. It would leave the JDK's and the libraries' calls exposed |
| **Turn the fast accessors off wherever ZGC is chosen** | Chosen. It cost about 3% in a bare loop of writes, in one run |

The run on 488 machines was not repeated, so only the symptom links it to this cause.

## A report for OpenJDK

This has not been filed.

> With `-XX:+UseZGC`, JNI `GetIntField` can return a wrong value when `UseFastJNIAccessors` is on, as it is by default. To repeat it, call a native method with an object whose `int` field is set. Let the method sleep while other threads allocate, so that the object is relocated and its page is reused, and then read the field.
> The value is often not the field's. With `-XX:-UseFastJNIAccessors` it always is. `FileDescriptor.fd` is read in this way, so `FileChannel.write` can fail with EBADF or write to another descriptor.
