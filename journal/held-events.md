# What `abandon` does with events whose order is unknown

Current.

## The problem

The survivor mirrors each partition by itself, and learns the order from the lost side's cuts. After a loss it can hold events beyond the last cut that it could take. Release 0.9.3 showed them all at `abandon`, in one cut.
That broke "never reordered": in `abandon_shows_events_out_of_their_order` the west had shown posts 1 to 20 in turn, and the east showed all but 3, 10, 18 and 20. One large cut could also stall the survivor.

## Only an operator can decide

The survivor holds a later event and lacks an earlier one. In one run the lost side comes back with the earlier event, so showing the later one was a needless reordering. In another its disks are gone, so hiding it wastes a saved event. The survivor has the same inputs in both.
Hiding can be undone and showing cannot. So the default is to hide, and to say so.

| option | verdict |
| --- | --- |
| Show everything, as 0.9.3 did | It breaks the order without anyone's consent |
| Show everything if each partition's end was confirmed after the last event had arrived | [Built in 47914f2d, and withdrawn](bugs/abandon-shows-events-past-a-gap.md). A side that dies under load confirms no end, so it hid ten saved posts there, and an export exited with 0 and said nothing |
| Show all that was saved before some moment | Wrong. Two events on either side of that moment may have been shown in the other order |
| **Stop at the last cut, count the rest, and show it on request** | Chosen. It is the second option without its guess, and without its silence |

The count is in the command's output, the status, each export, the live page and an alert.

## How much is held back

A side that loses control goes on taking writes, so all of those can be held. Refusing writes after five seconds without control would cut that case short, and was [tried](first-cut-of-an-era.md).
But it gives no bound. If one partition stops being mirrored while control runs, as in the script above, everything after that moment is held under either rule.

So the number is not bounded, and its harm is instead. It does not grow with the number:

- No held event is lost, and no answer is out of order. An app whose session names one gets 409 and sends it again, and the twin counts at once.
- The operator is told the number at once, and one command ends the wait.
- That command's load is paced, however many events there are.

## `--show-rest`

Control's leader divides the rest into even steps of about 256 events, and admits them as it does a partition's backlog. Each partition keeps its order, and so each actor does.
The wish is not recorded. The cuts themselves are the progress, and the command repeats its call until nothing is left. So no stored format changes, and `abandon` works in the middle of an upgrade. A leader of 0.9.3 would still show everything.

## What else had relied on showing everything

- **Purges.** One that was ordered as the side failed wants events that may now never be shown. Gateways and log replicas wait only for the part that is shown. The order keeps the rest, so the purge runs again when a held delete takes effect. A held post that the survivor deletes is erased at once, since a pass searches the whole log.
- **Refreshes.** After five minutes alone, a chain passed over the lost side's time and was told to reload at the refill. Held posts can now come at any time before that. So time with held events counts as time behind, as in a partition.

## Tests

`HeldEventsTest`, and two cases of `CutPlannerTest` that had been expected to fail. The overlapping procedures show the rest in half of their abandonments. `show_rest_stalls_the_survivor` has the counts and the pace on real processes. In one run it held back 165,000 posts, and showed them with no failed read on two cores.
