# Where the time goes in 0.10.0, at full scale

## The questions

The last full run was of 0.9.0, and it did not record when each machine ended each stage. One machine cannot hold the full data, and there all nodes share one disk and no network.

- In each stage of the move, when have half of the machines ended, when nine in ten, and when the last?
- Until then, do they compute, send, use their disks or wait?
- Why are the last ones last?
