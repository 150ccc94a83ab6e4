# A store node passes over a silent log replica

Current.

Simulation seed 7401002 had one read of 1.008 s, over three seconds after one log node was cut off. I first suspected a call of the
gateway's that was not hedged. But the read's `Server-Timing` put 1,002 ms on waiting for a later cut, and over 20 other reads of that run
had waited over 300 ms for one.

A trace of the stores' calls showed why. The two sound replicas refused a range now and then, while their post directories caught up.
Each refusal moved the store on to the next replica, so it came round to the silent one again and again, and waited 400 ms each time.

| option | against |
| --- | --- |
| a shorter timeout | a large range needs the time |
| hedge the call | each range would be derived twice, just when a node is missing |
| never ask a silent replica again | it may be the only one that can serve |
| pass it over until the others have refused for as long as a timeout takes | a replica that has come back may wait 400 ms to be asked |

I chose the last. It costs at most twice the better choice, whichever replica recovers first. With that change alone, the seed passes.

A scripted cluster with a paused log node failed on only 1 of 8 seeds before the change, since the refusals depend on when a directory is
flushed. `LogClientTest` makes the replicas refuse on cue instead.
