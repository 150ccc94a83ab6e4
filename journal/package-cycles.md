# Packages without cycles

Current.

Fourteen dependencies between packages closed cycles, eight of them in the gateway. `ArchitectureTest` now forbids any. Most went by moving a constant or a record. Three needed a design:

- `GatewayNode` made the writer and the hot set, which both use it. `GatewayParts` now makes all three.
- A shard's replica named the class that advances it. It now knows only a small interface.
- The replicated log's interface named the class that edits segments. That is an interface too.

Nineteen classes also got the trade's names in 462389dd, and older entries use the earlier ones. The main ones are `Ledger` (now `ControlState`), `Fleet` (`StoreNodeTracker`), `Warden` (`RecoveryCoordinator`),
`Brake` (`CutoverGuard`), `Trial` (`ShadowTrafficCheck`), `Judge` (`Deduplicator`), `Copy` (`ShardReplica`) and `Step` (`ApplyBatch`). Many variables and comments still have the old words.
`Origin` kept its name, because the recorded shapes of messages name it.
