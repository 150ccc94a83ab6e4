# Relays that derive, beside 0.8.0's row nodes

## The question

Does a log node that only packs its events send them faster, at no greater harm to acknowledgements? Do row nodes of three cores keep up with that, and do their heaps hold six builders?
One machine cannot say. Its nodes share their cores, its network costs next to nothing, and it has no room for six row nodes' full shares. Six a side are the fewest that use relays and split shards as the full scale does.
