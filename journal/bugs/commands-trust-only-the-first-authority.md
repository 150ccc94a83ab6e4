# Commands trusted only the first of several authorities

## Found by

An independent test of the operator's tools, by a model.

## How it showed

With an old and a new root in `gateway_tls.authority`, apps worked and `migrate status` exited with 3.

## Cause

`Certificates.trust` read one certificate.

## Fix

It reads them all. When an operator's own certificate ends, the messages no longer advise `tls renew`, which leaves it alone.

## Test

`CertificatesTest`, and `faults/operations/commands_trust_only_the_first_authority.py`, which failed before and passes.
