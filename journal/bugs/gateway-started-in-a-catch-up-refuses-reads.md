# A gateway that started in a catch-up refused reads

## Found by

An independent test of the rule for a longer catch-up, by a model.

## How it showed

After a partition of 60 s, a catch-up took 14 s. A gateway that was restarted at the heal refused all 13 reads that its sibling served with `Feedshift-Behind`. No answer was wrong.

## Cause

Only a gateway that had itself seen the link fail counted the sides as parted. To a new one, its own side just looked slow.

## Options

| option | verdict |
| --- | --- |
| a new gateway takes its start for a heal | A side that is only slow would serve old answers for 9 s after each restart |
| control's leader says that it is catching up | A new leader has not seen the partition either, and no leader knows whether the catch-up gains enough |
| gateways leave their account with every control replica | Taken. They already tell each replica once a second when the side was last complete |

## Fix

That call now also carries `CatchUpTimes`, from which a new gateway goes on. It works even if all gateways restart together. It is not saved, so a side that restarts as a whole still answers 503 until it has caught up.

`SlowCatchUpTest.soDoesAGatewayThatStartsAfterTheHeal` is the quick test.
