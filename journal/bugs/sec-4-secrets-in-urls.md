# SEC-4: secrets in URLs reach errors and logs

**Found by** a tester (a model): the password of a JDBC URL given as `--catalog`, and one in `AWS_ENDPOINT_URL`.

**Cause.** The storage layer quoted any URL that it could not parse, and `object_store`'s errors quote the request's URL.

**Fix.** A URL with an unknown scheme is reported by its scheme alone, and another invalid one without its query string. The one
function that converts the store's errors removes `user:password@` from HTTP URLs.

**Test.** `test_secrets_in_urls_reach_no_error_or_log`.

**Cost.** None measured.
