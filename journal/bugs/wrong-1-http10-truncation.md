# WRONG-1: a broken HTTP/1.0 transfer looked complete

**Found** by three testers (models). A node was killed during a CSV download through a default nginx, and curl
exited with 0 after 49,152 of 2,000,000 rows.

**Cause.** The only end marker was the last chunk of chunked encoding. HTTP/1.0 has none, so the end of the
connection ended the body.

**Fix.** An HTTP/1.0 response has `Content-Length`. The node encodes the saved result once to count its bytes and
again to send them. Up to 64 KiB are sent from the first pass. A failure in the first pass is an error response.

Rejected: a reset instead of a close, which a relay may turn into a normal end; refusing HTTP/1.0, which breaks
a default nginx; a spool file, which needs up to 16 GiB of disk for each transfer.

**Test.** `python/tests/clients/test_http_framing.py`, in all three formats, also after SIGKILL.

**Cost.** Over HTTP/1.0 a result above 64 KiB is read and encoded twice, and its first byte follows the first pass.
