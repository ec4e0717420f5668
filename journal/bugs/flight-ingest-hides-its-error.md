# A refused Flight ingest could report `EOF` instead of its cause

**Found** by a model, as a rare failure of `test_flight_ingests_in_every_mode` on a busy machine.

**Cause.** `DoPut` replied before it had read the client's stream. ADBC then reports its own failed write.

**Fix.** After an error the node discards the rest of the stream, as for `COPY`, until that ends or pauses for 5 s.

**Cost.** A client learns of the error only once it has sent all its rows.

**Test.** `test_refused_ingest_reports_its_cause_to_a_client_that_is_still_sending`.
