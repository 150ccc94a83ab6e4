# A 414 or 431 emptied the session

## Found by

An independent test of the gateway and the Java client, by a model.

## How it showed

After a call with 2,000 subjects, the Java client missed its own post in 20 of 20 reads.

## Cause

The codec gives no headers for a head that it cannot read. The gateway then answered with a new session, and the client kept it.

## Fix

An answer to a head that could not be read has no session. The Java client also ignores the header of a 414 or 431, which older gateways send.

## Test

`HttpTest.onlyAnAnswerToAHeadThatWasReadCarriesASession` and the client's `SessionsTest` fail on 199fe28. `HttpTest.longUrlsWorkUpToTheirLimits` demanded the header on a 414, and now forbids it. `faults/sessions/refused_call_empties_session.py` passes.
