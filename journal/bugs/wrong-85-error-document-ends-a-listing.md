# WRONG-85: an error document with status 200 ended a listing

**Found** by a tester (a model), whose proxy replaced the second page of a listing. `count(*)` was 1,000 instead of 1,500. No real store was seen to do that.

**Cause.** `object_store` ignores the name of the root element and has a default for each field, so any XML document is an empty last page.

**Fix.** The HTTP client that all stores share, the ledger's too, rejects a successful response to a listing that has no element of one. The request is then retried.

**Test.** `listing_repeats_a_page_that_is_another_document_with_status_200` in `crates/storage/tests/read.rs`.

**Cost.** Each page is checked for UTF-8 once more.
