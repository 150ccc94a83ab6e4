# An intermediate certificate ended with no warning

## Found by

An independent test of the clients and HTTPS, by a model.

## How it showed

The gateways served an operator's certificate that was good for 90 days, with an intermediate that ended in 20 s. The expiry gauge gave 90 days, so no alert fired, and then every app was refused. `nodes list` said nothing.

## Cause

The gauge and the commands read only the first certificate of the field. The check at a start did follow the chain, so `nodes restart` could also stop a gateway that would not start again.

## Fix

`CertificateCheck` gives the end of the path that it has built to the authority. The gauge also counts that path's root, which Java ignores and most other clients do not.
The earliest end of all in the field would have been simpler, but a chain may carry a spare certificate, and the authority may be a bundle.

## Test

`CertificateEndTest`, and `faults/security/ended_intermediate_goes_unnoticed.py`.
