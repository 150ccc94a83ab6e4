# A proxy's 408 was final, and its 429 shrank an import's requests

## Found by

An independent test of the clients, by a model, as a lead from reading the code.

## How it showed

Both clients failed a whole batch at a 408. After a 429 with an HTML page, `import` sent smaller requests.

## Cause

Every status below 500 but 429 was final. The command line took an answer that was not JSON for a broken connection.

## Fix

Both clients, the command line and the Redis relay repeat a call after 408. The clients and `import` also send less, as after a timeout. The command line goes by the status of a 429 or 503, whatever its body is. There is no cost.

## Test

`RetryTest`, `transport.test.js` and `TransferTest`. The relay's 408 has no test.
