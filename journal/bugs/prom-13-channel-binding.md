# PROM-13: with some certificates no libpq client could log in

**Found** by a tester (a model), with certificates signed with SHA-224, SHA-3, or RSA-PSS and SHA-384.

**Cause.** pgwire hashes the certificate with SHA-256 for every signature algorithm that it does not list, while libpq uses
the signature's hash. Channel binding was withheld only for Ed25519.

**Fix.** It is offered only for the algorithms for which both choose the same hash.

**Test.** `test_other_key_types` in `python/tests/security/test_security.py`.

**Cost.** With other certificates `channel_binding=require` fails, as it did before.
