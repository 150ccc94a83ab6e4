# The runs of release 0.5.0

The timed runs are under way.
