# The shipped alerts paged for ever in a lone data center

## Found by

An independent test of the operator's tools, by a model.

## How it showed

In a sound cluster with only the east, `FeedshiftDataCenterDown` fired for the west.

## Cause

The rule expected both data centers among the targets.

## Fix

Each node exports `feedshift_node_data_centers`, and the rule expects no second data center while all of them say 1. A label on the targets would have hidden a list of targets that was not renewed after a join. Nodes of earlier releases lack the metric, so the alert ends once one node is upgraded.

## Test

A case in `deploy/alerts.test.yml`, and `faults/operations/shipped_alerts_page_for_ever_in_a_lone_data_center.py`.
