# The CI runs of 0.11.0

`.ci/run` passed from a fresh clone of a2c7e127, on 32 cores, in 34 minutes. That is over the aim of 30. Only pages and recorded results changed afterwards.
The modules took 8 minutes beside the 60 fault scripts' 13, the simulation 10, and the system tests 12.

Earlier runs of its stages shared the machine with other work, and found these.

| failure | cause | what was done |
| --- | --- | --- |
| `ListRoomTest` | Deletes could lock a full list store, also in 0.10.0 | [fixed](../list-overflow.md#deletes-could-lock-a-full-store-in-0100) |
| most random seeds | A list digest did not know the tables of mutes and blocks | fixed |
| `OverlapsTest` | A lone survivor's restart gave sessions a needless 409 | fixed |
| `second_data_center_joins` | One write failed in a rolling restart. A stopping leader could give up before its last sync had ended, which would explain it | That was fixed. The script's logs were gone, so the cause is not proven |
| `FullListStoreIT` | Reads timed out while three clusters shared eight cores | Nothing. It passed twice on more cores |
| six tests of sizes and timing | They assumed unpacked files, the old footprint, or the log's old work | [changed, and read by someone else](../changed-tests.md) |
| `GeneratedClientsIT` | The call for counters has a new parameter | Its app passes that, and the changelog says so |
