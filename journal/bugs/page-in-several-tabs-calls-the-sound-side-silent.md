# In several tabs, the live page called the sound side silent

## Found by

An independent test of the live page in a browser, by a model.

## How it showed

With the page open in three tabs on one east gateway, a partition made it say "east: No news" now and then, and a pause took up to 4 s.

## Cause

Each tab has three polls of the west, which hang for 6 s in a partition. A browser has six connections to one gateway for all its tabs, so the east's polls and the commands queued behind those.

## Fix

The tabs take turns at each poll, through `localStorage`. At most three polls of a silent side then hang, however many tabs are open.
A first version only checked the turn and then took it, and failed: waiting tabs took it together. A tab now checks again 50 ms after its write.
Refusing relayed calls at once in the gateway was not tried: a command would then fail for some seconds after a heal.

## Test

`faults/page_in_several_tabs_calls_the_sound_side_silent.py`. It opens six tabs, since three showed the bug in only 3 of 60 looks.
