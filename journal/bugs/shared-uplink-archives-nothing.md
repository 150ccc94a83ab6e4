# After an outage of the bucket, uploads filled a narrow link and none finished

## Found by

An independent test against the known bugs of other systems, by a model.

## How it showed

24 replicas shared 6 Mbit/s. In a minute, 45 MB crossed the link and 5 MB were archived.

## Cause

An upload was given up after a time that went by its size, however well it advanced, and then began again from its first byte.

## Fix

That time now counts from the last byte that was sent (`S3Upload`). A node also uploads at most four segments at once. An upload is read back in pieces of 1 MiB in place of 4, which takes more calls and lets a read be three times as slow.

That first try archived only 12 MB of 45. A whole small segment fits in the socket's buffer, and then seems to stand still while it is sent. So for half an hour after an upload is given up, others get the time that the buffer takes at 16 KiB a second.

## Test

`S3UploadTest`, and `faults/archive/shared_uplink_archives_nothing.py`.
