# Where the time goes in 0.12.0, at full scale

## The questions

[The run of 0.11.0](where-the-time-goes-in-0.11.0.md) waited for its fetch, for slow relays and for copies that trailed. One machine cannot show whether the cures hold where each node has a few cores, a network and a host of its own.

- Does the move take at most 120 s on `deploy`'s own plan, with three zones and 24 row machines a side, and what holds it then?
- Do hand-overs still refuse writes, and what limits the loading of the history?
- What do a lost zone, a power cut and a minute's partition cost at the full rates?
- After the first run: do log machines of four cores keep acknowledgements steady through the fetch, and does the `app` shape hold at this scale?
