# SEC-2: saved results and errors outlast a withdrawn right

**Found by** two testers (models). A former admin read saved results of `system.query_log`. Saved listings, and error messages
that quote a value, outlasted a revoked grant.

**Cause.** The header recorded only the lake's tables, and only the result route checked them.

**Fix.** A query that reads a listing or a system table records its user's grants in the header, as the optional field
`listing_grants`. `Grants::check_required` is the one check. It guards results, and through `redact_error` the message in the
status, the progress and profile routes, the web UI and `system.queries`. The SQLSTATE stays visible.

**Tests.** The first three of `test_access_changes.py`.

**Cost.** Narrowing a user's grants in any way withholds all of their saved listings. Results that an earlier version saved have
no such field, and keep the old rule until they expire.
