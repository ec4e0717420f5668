# SEC-3: the PostgreSQL catalog's password went out in plaintext

**Found** by a tester (a model), with a server that declines TLS and a URL that has `sslmode=prefer` or `hostaddr`.

**Cause.** TLS was required only if the text `sslmode=` was absent from the URL and a `host` was remote. `prefer` falls
back to plaintext, and `hostaddr` replaces the host as the address.

**Fix.** The parsed configuration decides: any mode but `disable` requires TLS unless every address is loopback.

**Test.** `remote_server_requires_tls_unless_it_is_disabled` in `metastore/sql/postgres.rs`. The tester's script fails
on the release and passes now.

**Cost.** A remote server without TLS needs `sslmode=disable`, and `hostaddr` needs a `host` to verify.
