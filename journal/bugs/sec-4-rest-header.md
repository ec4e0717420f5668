# SEC-4: a REST catalog's error repeated a secret header

**Found** by a tester (a model), with a catalog that quotes a `"header.<name>"` value in its error.

**Cause.** Only the bearer token was removed from the message.

**Fix.** All header values are, and the last word of each, which is the secret of `Basic <secret>`.

**Test.** `error_repeats_no_header_value` in `metastore/rest/client.rs`.

**Cost.** A harmless value, such as a realm, is hidden too.
