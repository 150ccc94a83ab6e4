# A lost delete is a line of only one export

Current.

After both sides go back to old disks, the archive can hold an erased post whose delete the log has lost. The log [saves that delete again](bugs/erased-post-outlives-its-delete.md) when something reads the post. If an export is that reader, the delete lies past its cut.
Release 0.9.3 wrote it into the export anyway, so that the export could be imported, and the next `--since` had it again. `export_repeats_an_implied_delete` showed that.

| option | against |
| --- | --- |
| let the next piece leave it out | a position is fixed before the first range is read, so it cannot say what was written early |
| read the whole log before the cut | every export reads the archive twice |
| fail the export once | a backup fails just after a restore |
| **mark the erased line with `"delete_lost": true`** | an importer of 0.9.3 refuses the line, by name |

The mark says what the early line said, but is no event. So the delete is a line of the next piece alone, and the first piece still imports by itself.

I first meant the `import` command to make the delete. The restore call does it instead: it saves the implied delete and answers 503, as it does for any delete that is not yet visible. So programs that use that call directly go on working, and no receipt counts an event that was not in its request.
It saves nothing if another line of the request lacks its delete, since a 400 must mean that.

The log names the marked events in a new field of its answer. A gateway of 0.9.3 would skip that field and write an export that cannot be imported, so until the cluster version is recorded, such an export fails and must be run again.
The gateway no longer keeps a set of the deletes that it has written. Commit 6846099f last holds that.

`ErasedPastTest`, `ImpliedDeletesTest` and that script test it. The script also imports the first piece alone.
