# A dashboard command does only what it showed

Current, but for its last paragraph, which concerns release 0.2.0.

A command's effect depends on the shard's state. With the dialog for Start open on an idle shard, a colleague started that
shard with a hold. Going ahead then lifted the hold, and the shard cut over. Release 0.2.0 had fixed the list of shards at
the click, but not their states.

| option | for | against |
| --- | --- | --- |
| the page looks again at the confirmation | no change to the server | its status is up to a second old, so the race stays |
| control refuses the command if any shard has changed since the click | simple | shards change all through a move, so a rollback would fail when it is needed most |
| the request lists the states in which each shard may be | exact | control would evaluate the page's rules, in requests that grow with the shards |
| the page looks again, and control leaves out the shards that changed after that look | one number in the request, one comparison in control | a shard that made progress in that instant needs another request |

I chose the last, by reasoning. Each shard already carried the version of the record that last changed it. The comparison is
made as the record is built, so it sees a colleague's command in the same record too.

Pause and Verify carry no version. They mean the same in every state.

During an upgrade, a gateway of 0.2.0 refuses `if_version` with 400, so that side is steered from its own dashboard. A control
leader of 0.2.0 skips the field, and only the page's look guards the command.
