# In several tabs, the live page calls the sound side silent (open)

## Found by

An independent test of the live page in a browser, by a model.

## How it showed

With the page open in three tabs on one east gateway, a partition made it say "east: No news" now and then, and a pause took up to 4 s.

## Cause

Each tab has three polls of the west, which hang for 6 s in a partition. A browser has six connections to one gateway for all its tabs, so the east's polls and the commands queued behind those.

## Fix

None. The tabs were made to take turns at each poll, through `localStorage`, and that was undone:

- A tab that checked the turn and then took it still failed the script, since waiting tabs took it together.
- Checking again 50 ms after the write passed it. But a browser slows a background tab's timers, so such a tab kept the turn for seconds, and the front tab said "No news" with no fault at all. An independent test found that. `chromedriver` had hidden it, since it switches the slowing off.

Not tried: a `SharedWorker` that lets the tabs share each poll, which some phones' browsers lack, and Web Locks, which need HTTPS.
If the gateway refused relayed calls at once, a command would fail for some seconds after a heal.

## Test

`faults/page_in_several_tabs_calls_the_sound_side_silent.py`. It opens six tabs, since three showed the bug in only 3 of 60 looks.
`faults/background_tabs_starve_the_live_page.py` shows what the turns broke.
