# A restore left views off

## Found by

An independent test of the operator's tools, by a model.

## How it showed

A view had been turned on with `views enable`. In the restored cluster its reads got 501, although a restore promises the same answers.

## Cause

Only control's log knew of the view, and an export held only events.

## Fix

An export's first stamp names the enabled views, in a last field that earlier releases skip. After a whole export, `import` enables them in each data center. If it cannot, it prints the command for that.
The cost is that such an import into a cluster that already serves enables them there too, which cannot be undone. `--partial` enables nothing.

## Test

`RestoredViewsTest`, and `faults/restore_leaves_an_enabled_view_off.py`.
