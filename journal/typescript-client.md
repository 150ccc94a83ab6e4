# A TypeScript client

Current.

A generated client has the calls, but no session, retry or choice of a gateway. An app that forgets those gets answers that go backward, or a p99 that one starved gateway sets.

| option | verdict |
| --- | --- |
| Wrap the generated client | Not built. The wrapper would be all of the logic, over a generator that needs Java |
| **A package of its own, on `fetch`** | Chosen. It has no dependency |

The batcher's chains are now written twice, once in each language. They are a protocol between a client and the gateways, and a simpler client would either hide a loss or tie every user to both data centers.
Each has a seeded test against the same model of two sides that lose writes.

**My first model failed that test.** It let a side lose a chain's last write, and later an earlier write of the same chain. An actor who had heard of the first loss was not told again. The Java model leaves that case out, and so does this one now:
an actor hears of each chain once, and is then told to send all recent writes again.

The Java client's rests for a high p95 are left out. [They gained nothing at p99](runs/what-a-page-waits-for.md#choosing-a-gateway).

A JavaScript number holds only 53 bits, and ids have 63. A rounded id would be another user's, so the client refuses any number above 2^53.
