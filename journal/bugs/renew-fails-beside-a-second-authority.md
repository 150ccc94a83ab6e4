# `tls renew` failed beside a second authority

## Found by

An independent test of the Java client, import and certificates, by a model.

## How it showed

`gateway_tls.authority` held two authorities, as during a change of issuer, and the cluster's own was second. `tls renew` blamed the key, and renewed nothing.

## Cause

`Authority.issue` took the first certificate of the field for its own.

## Fix

It takes the one that belongs to its key, and keeps the others in the field. `nodes add` and `nodes replace` issue the same way.

## Test

`EncryptionTest`, and `faults/security/renew_fails_beside_a_second_authority.py`.
