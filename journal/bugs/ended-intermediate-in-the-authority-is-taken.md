# An ended intermediate passed if it was also in the authority

## Found by

An independent test of the Java client, import and certificates, by a model.

## How it showed

`gateway_tls.authority` was an issuer's usual bundle of intermediate and root. Running gateways swapped a sound chain for one whose intermediate had ended, and apps that trust the root were refused. `nodes list` said nothing, and the expiry gauge missed the root's end.

## Cause

Each certificate of the authority is a trust anchor. So the path stopped at the intermediate, and PKIX ignores an anchor's dates.

## Fix

`CertificateCheck` follows the bundle on from the anchor to a root, and the gauge counts all on the way. A running node refuses a new chain if a served intermediate among them has ended.
It prefers a root to its cross-signed twin, and the served copy of an intermediate to one in the bundle, as an app does.

The nodes' own `tls` is not refused for this, since nodes do trust each certificate of their authority whatever its dates. The gauge counts those dates too.

The first fix also checked at a start, and checked what is not served. A second independent test, by a model, found that an ended cross-signature in the authority then kept gateways from starting, though apps were fine.
So a start and `nodes list` judge as in 0.6.0, and only the gauge tells of an intermediate in the authority that ends while it is in use.

## Test

`CertificateEndTest`, `faults/security/ended_cross_signature_stops_gateways.py` and `faults/security/ended_intermediate_in_the_authority_is_taken.py`.
