# A first import reported duplicates

## Found by

A reading of release 0.4.0's journal and open issues, by a model.

## How it showed

An import of a file with no repeats reported thousands of duplicates once it had met 429.

## Cause

A bulk write that got 429 had saved some events and did not say so. Its repeat counted them as duplicates.

## Fix

A write's 429 or 503 has `saved`, and `import` counts those events as saved. What an attempt with no answer had saved cannot be known, and still counts as duplicates.

## Test

In `WriteFlowTest`, the `saved` of all attempts add up to the write's events. `TransferTest.whatASlowedAttemptSavedIsNoDuplicate` covers the command. It has no script.
