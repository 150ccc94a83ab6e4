# Named tokens, and only hashes on nodes

Current.

There were two tokens, and every machine held both. A nightly backup needed the one that can stop nodes, and the
audit trail could name only an address. The choices below were made by reasoning, and nothing was timed.

## Where the text of a token lives

| option | for | against |
| --- | --- | --- |
| the operator's file keeps the tokens, and commands derive a second file for nodes | scripts that read `admin_token` go on working | the habit of copying `cluster.json` leaks the tokens again, and each edit by hand needs a further command |
| the one cluster file has hashes, and the tokens lie beside the operator's copy | the safe way is the usual way, and it matches the authority's key | a script for a newly deployed cluster must read another file |

I chose the second. A file that has its tokens inside still works, which also keeps local clusters simple.
Tokens are 192 random bits, so one SHA-256 is enough, and a slow hash would only cost every request.

Two parts of a gateway had used the tokens' text. A relayed admin call is now trusted because it comes over a
node's connection, and the rehearsal makes a random token that only its own process knows.

A read token is pointless on a machine that also holds the cluster file, since `secret` can stop any node. That is why
`tokens add --client-file` exists. For the same reason, hashes do not protect against a node that has been taken over.

## The audit trail

Adding a field for the token would have changed control's records and checkpoint. The name goes in front of the
existing `origin` text instead, so old records need no migration and a data center on 0.1.0 keeps the name as well.

Entries have no numbers, and old checkpoints do not say how many were dropped. So a page's cursor is its oldest time,
looked up by equality, and a page never splits a millisecond. That holds when leaders' clocks disagree.

## What a client's file holds

Release 0.2.0 made a client's file by taking the known secrets out of the cluster file. The archive came later than that
list, so both data centers' S3 keys went to every client. The file also had every token's hash, and a key if the operator's
`certificate` text had one appended.

| option | for | against |
| --- | --- | --- |
| take the archive out too | one line | the next secret leaks in the same way |
| build a cluster file from chosen fields | one format | it must pass the cluster's rules, so it needs a made-up secret, admin hash and key |
| a format of its own, with five fields | the record is the list of what it may hold | commands of 0.2.0 cannot read it |

I chose the third. The authority is parsed and written anew, so nothing that stood beside it is copied.

The same search found two messages that passed on foreign text: an S3 service's error, which may quote the access key, and the
JDK's complaint about a header, which quotes the token. Both are now built from a status or a file's name.

All nodes still get one file, with both archives' keys. A file for each role would hide them from gateways, but every edit
would then have to be spread as several files, and `nodes list` could no longer compare them.
