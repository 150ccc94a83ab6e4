# A slow watcher fell ever further behind

## Found by

An independent test of the clients and connectors, by a model.

## How it showed

A post got ten likes a second, and the app took 2 s for each event. After 40 s both clients gave 75 likes while 364 were saved.

## Cause

The gateway takes a client for ready once the socket has accepted an event, and sockets hold thousands. The clients handed those out oldest first.

## Fix

The clients read events as they come, and keep only the newest. They open the answer again in place of an event whose answer has been over for a second.

## Test

`WatchTest.aSlowAppGetsTheNewestEvent`, its twin in `watch.test.js`, and the script `slow_watcher_falls_ever_further_behind`.
