# What a page waits for on busy hosts

## The question

With the hot set, an ordinary second at full scale still has a page p99 of 27 to 40 ms. Which of a page's remaining parts sets that: the call for the cut, the call for own writes, the row,
the ties, standing aside, the page's bytes, or the generator? One machine cannot say, since its network costs little and no host withholds its cores. The trial needs the full rates and the
full number of log, row and gateway machines, but only a seventh of the history and six list machines a side.
