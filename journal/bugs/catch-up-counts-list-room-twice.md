# A catch-up counted the list store's room twice

## Found by

An independent test, by a model.

## How it showed

Both sides filled 46% of their free list room in a partition. After the heal, writes were refused for lack of room, although everything fitted.

## Cause

While the sides are not in touch, a list node counts its growth twice, to keep room for the other side's events. In the catch-up, it also doubled those very events.

## Fix

Growth from the other side's events now takes the room that was kept for them. `ListForecast` tells it from the side's own growth by the two sides' shares of each step's events.

## Test

`faults/stores/catch_up_counts_list_room_twice.py`.
