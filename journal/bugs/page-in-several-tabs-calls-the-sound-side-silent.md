# In several tabs, the live page calls the sound side silent

## Found by

An independent test of the live page in a browser, by a model.

## How it showed

With the page open in three tabs on one east gateway, a partition made it say "east: No news" now and then, and a pause took up to 4 s.

## Cause

Each tab has three polls of the west, which hang for 6 s in a partition. A browser has six connections to one gateway for all its tabs, so the east's polls and the commands queued behind those.

## Fix

The page marks its polls with `Feedshift-Poll`, and the gateway does not let those wait for a silent side (`RelayedPolls`). Once a poll has waited 0.5 s, it asks two of that side's gateways for `/healthz`.
If neither answers in 1.5 s, all polls get 503, and new ones get it at once, until a probe is answered. A poll's own delay proves nothing, since a listing of nodes waits 2 s for a hung one.

Commands and other callers' reads still wait, so none fails after a heal. With six tabs, the east was called silent in none of 60 looks, and a command took 0.1 to 0.3 s.

At first the tabs were made to take turns at each poll, through `localStorage`, and that was undone:

- A tab that checked the turn and then took it still failed the script, since waiting tabs took it together.
- Checking again 50 ms after the write passed it. But a browser slows a background tab's timers, so such a tab kept the turn for seconds, and the front tab said "No news" with no fault at all. An independent test found that. `chromedriver` had hidden it, since it switches the slowing off.

Not tried: a `SharedWorker` that lets the tabs share each poll, which some phones' browsers lack, and Web Locks, which need HTTPS.

## Cost

A partition's first 2 s still hold the connections. After a heal, the page may show the other side one poll later.

## Test

`RelayedPollsTest`, and `faults/operations/page_in_several_tabs_calls_the_sound_side_silent.py`, which fails on 0.6.0. It opens six tabs, since three showed the bug in only 3 of 60 looks.
`faults/operations/background_tabs_starve_the_live_page.py` shows what the turns broke.
