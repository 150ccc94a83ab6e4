# Gateways ask for a share, not for all or nothing

Current. It replaces the rule for standing aside in [starved-machines](starved-machines.md), whose code is in release 0.10.0.

## The problem

A starved gateway stood aside wholly, if it was in the worst third of its kind. On 206 cores of busy hosts, that went wrong in three ways.

- **The load piled up.** Two of one side's six gateways for reads served 6% of its pages, and the busiest 37%. A host takes the most from the machines that wake the most, so the sound ones were starved in turn.
- **A gateway compared itself only with its own kind.** Both gateways for writes lost up to half of their two cores, so neither stood aside. Writes waited over two seconds there, while four gateways for reads took none.
- **A gateway with two cores had one HTTP loop,** which both parsed and answered. With 250 µs added to each request as a stand-in for packets, at 3,000 writes a second, an answer waited 315 to 365 ms in that loop's queue.

## The rule

Each gateway remembers its lateness, and forgets half of it every two seconds. `Weights` turns the figures of a data center's gateways into shares, and every gateway makes that calculation for itself.
A weight falls with the square of the lateness. The number of late requests is the weight times the lateness, so a starved gateway then adds fewer of them than an ordinary one does.
The weights add up to two thirds of the gateways at least, which bounds the pile-up as the old third did, but spreads what is missing over all of the late ones.

| question | option | verdict |
| --- | --- | --- |
| Who decides | each client, from latencies | Not built. A write's time depends on its size and on the throttle, a client with few calls learns slowly, and HAProxy could not follow |
| | **the gateways** | Chosen. The logic is written once. Clients draw each request's candidates by the weights, and still choose the quickest among those |
| What has a memory | each gateway's weight, raised and lowered by steps | Not built. The peers would need it in a new field, and the sum could not be bounded without agreement |
| | **each gateway's lateness** | Chosen. The weights are then a pure function, and the call between gateways is that of 0.10.0 |
| How HAProxy follows | `agent-check`, which sets real weights | Not built. It needs another port on each gateway, and has no TLS |
| | several entries for each gateway, with a check each | Not built. A call that failed could be repeated at the same dead gateway |
| | **half of the calls go only to gateways with a full weight** | Chosen. That gives three grades: none, a half and a whole share |

In `StandingTest`, one gateway is on time with up to two fifths of a share. Its weight settles between 25 and 69. Under the old rule it had everything or nothing, in ever rarer trials.

## What went wrong on the way

The fault script with HAProxy found two of these, on four crowded cores where sound gateways ran 2 to 15% late.

1. I cut small weights off after scaling the heaviest to 100. With both gateways for writes starved, six helpers have a sixth each, so scaling raised the starved ones to 8. The cut now comes first.
2. Each gateway of the other kind first joined by its own lateness. Between 5% and 6% that was all or nothing, and the starved gateways still got 3 of about 160 writes. My guess is that each helper took another for the best, so that HAProxy had none. The other kind now joins as a whole.
3. The kinds then mixed too readily: 7 requests went to the other kind with nobody starved. Help now begins only when the level is over 15%, and half as high again as the best helper's lateness.

After that, the script's starved gateways took no page in 10 s and no write in 5 s, and none of 5,636 calls failed. A gateway stood aside after 0.5 s, and had reads again after about 6 s, where 0.10.0 took 1 s. That is the price of returning by degrees.

## Two cores

These are from a trial on 6846099f, at 2,400 writes a second, three times each. The last column has the 250 µs added, with all four cores full.

| | CPU for a write, µs | on the busiest loop | wait for the answer, ms |
| --- | --- | --- | --- |
| one HTTP loop | 138, 134, 136 | 87 | 315 to 365 |
| a further loop for HTTP | 149, 137, 151 | 46 | 250 to 280 |
| **the loop for writes serves HTTP too** | 137, 135, 135 | 82 | 10 to 17 |

I chose the last. It adds no thread to a machine that has two cores, and its two loops share the added cost of packets evenly. A gateway with one core has always worked that way.
I did not time it again as released. Half of such a gateway's reads now cross to the other loop and back, and that cost is not known.

## What is left

- A client still prefers the quicker of two gateways with equal weights. So a gateway on a fast machine gets more than its share until it runs late. That is wanted, but nothing but its lateness bounds it.
- Where the cluster file has gateways for writes, each gateway now asks up to 23 others for their figures five times a second, even while it is well. Otherwise it could not know that it is needed.
- The weights have not been timed against standing aside, neither under the recorded trace nor on separate machines. The tests show only that traffic goes where the rule says.
- nginx's free version checks no gateway, so it follows none of this.
