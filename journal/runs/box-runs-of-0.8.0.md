# Runs of 0.8.0 on one machine

Two commits took turns on a fresh 32-core machine, with `bench --scale box` and `standard` traffic. The rows are in the order of the runs. No run had a wrong answer.

## The move's changes by themselves

Commit c1795184 has the disk's time slots, the sort during the fetch, and the followers' shared fetch. It has none of the changes to pages or writes. The seed was 8101, with a baseline of 25 s and 10 s after the move.

| code | move, s | ack p99: baseline, move | their ratio | page p99, worst 10 s | CPU time withheld by the host, s |
| --- | --- | --- | --- | --- | --- |
| 0.7.0 | 180.8 | 10.1, 13.8 | 1.36 | 9.3 | 161 |
| c1795184 | 76.7 | 10.0, 15.6 | 1.56 | 9.9 | 6 |
| 0.7.0 | 99.7 | 10.9, 13.3 | 1.22 | 8.4 | 3 |
| c1795184 | 72.3 | 10.6, 20.6 | 1.95 | 8.9 | 3 |
| 0.7.0 | 130.9 | 11.1, 13.2 | 1.19 | 7.6 | 10 |
| c1795184 | 72.1 | 10.2, 16.0 | 1.57 | 8.4 | 4 |

**This is still a trade.** The median move is 45% shorter and its time no longer varies, but an acknowledgement's p99 is 2 to 7 ms longer meanwhile, and the ratio now misses its floor in every run.
The slots stay, since acknowledgements remain under 25 ms, the operator's limit can slow a move, and they replace three feedback rules.

## All of the changes

The seed was 8202, with a baseline of 30 s and 20 s after the move. No call failed.

| code | move, s | ack p99: baseline, move | their ratio | page p99: whole run, worst 10 s | load, s | CPU time withheld by the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 0.7.0 | 208.6 | 13.6, 15.7 | 1.16 | 7.8, 10.4 | 82 | 80 |
| ce351964 | 73.6 | 13.1, 17.9 | 1.37 | 8.1, 10.7 | 66 | 6 |
| 0.7.0 | 157.5 | 12.5, 14.7 | 1.17 | 7.8, 10.3 | 65 | 7 |
| ce351964 | 73.7 | 12.4, 17.5 | 1.41 | 8.9, **58.1** | 68 | 6 |
| 0.7.0 | 123.2 | 14.5, 15.4 | 1.06 | 8.4, 28.7 | 66 | 5 |
| ce351964 | 86.1 | 31.0, 33.0 | 1.07 | 10.6, 15.8 | 74 | 450 |

The window of 58 ms came on a quiet host, in the first 10 s of the move. Its slow pages spent 69 ms outside the gateway, and I have not found the cause.

## A killed gateway and a killed log leader

These runs had `--faults kill-gateway:5,kill-log:5` and the seed 8303. Only the later commit has the changes to writes and to the choice of a gateway. No read failed, and no write failed in the west. A write counts once for each try.

| code | gateway: failed writes, longest write in ms | log leader: the same | page p99, worst 10 s | CPU time withheld by the host, s |
| --- | --- | --- | --- | --- |
| 464732f4 | 259, 203 | 56, 942 | 17.3 | 104 |
| ce351964 | 246, 221 | 96, 1,114 | 17.3 | 13 |
| 464732f4 | 310, 287 | 120, 1,020 | 11.2 | 4 |
| ce351964 | 257, 270 | 121, 1,028 | 13.2 | 6 |
| 464732f4 | 288, 248 | 12, 1,180 | 30.2 | 21 |
| ce351964 | 304, 224 | 136, 1,004 | 71.2 | 108 |

Writes resume within the floor of 1.5 s, and the later commit shows no gain.
