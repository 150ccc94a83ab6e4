# Escape analysis is off on store nodes

Current.

## How we knew

On separate machines of three cores, about two row nodes in five took 15 to 60 s over a catch-up that the others did in 5. Each of them had its one optimizing compiler thread
busy all that time. Their shards were verified without them, and then again for them, on nodes that served. Release 0.3.0 had the same, and nobody had found why.

## Wrong guesses

- **A storm of deoptimizations.** Slow and quick nodes had compiled about as many methods, 1,850 to 2,170.
- **Cold reads of the follows,** since row files now bypass the page cache. The slow nodes read less than the quick ones.

## Five settings in one move

Thirty row nodes were restarted with one of five settings, and recorded every compilation over 0.3 s. The log had 290M events.

| setting, six nodes each | nodes with a compilation over 5 s | the longest | from the end of the build until live |
| --- | --- | --- | --- |
| defaults | 3 | 18.8 s | 6 to 28 s |
| two optimizing threads | 6 | 15.9 s | 7 to 25 s |
| `MaxInlineLevel=8` | 4 | 21.7 s | 6 to 34 s |
| **`-DoEscapeAnalysis`** | **0** | 0.8 s | 5 to 9 s |
| `InlineSmallCode=1000`, `FreqInlineSize=150` | 0 | 0.8 s | 4 to 9 s |

The long ones were always `FanOut.join` and `FanOut.findFollowers`, several times over, with 50 to 90 methods queued behind them. They inline a lookup of the stored follows, down to the
foreign memory API. Until they are done, that API runs in profiling code, which is many times slower. Whether they blow up depends on what was compiled before them, and so on chance.

## Why this one

Both of the last two cure it. Against each node's own CPU a few minutes earlier, applying took 0.85 and 1.01 times as much, and reading 1.03 and 0.94. That is within the noise.
Without escape analysis the cause is gone for every method, where less inlining only makes it less likely. The collector stayed under 0.01 cores.

Gateways, log and control nodes keep it. They make far more short-lived objects, and were not measured. `EscapeAnalysisTimeout` might serve them, and was not tried.
