# A parallel import over a slow link had all its uploads closed

## Found by

An independent test of clients and connectors, by a model.

## How it showed

`import --parallel 32` over 40 Mbit/s gave up on an idle cluster, with a quarter of its rows saved. The gateways had closed 300 uploads.

## Cause

A body was charged as it arrived, so half-sent ones filled the budget. One refusal then closed every upload older than 2 s, and all began again together.

## Fix

A body over 64 KiB takes its declared length at its head, or gets 429 there. While others are refused, it is closed only if it has paused for 2 s, or is too slow to end in its 60 s.
Small bodies are never closed for others. Since a slow upload now keeps its memory for longer, those over 1 MiB leave a quarter of the budget to the rest.

## Test

In `SlowClientsTest.ofUploadsThatDoNotAllFitOneEndsAndTheOtherGets429`, 199fe28 closes an upload.
