# M3: encoding a result and decoding an upload exceeded the memory limit

**Found** by testers (models), at `1ef05d79`. Trino pages of booleans, one large row, Parquet downloads of wide results and `COPY` of arrays each took a
node to two or more times its limit.

**Cause.** Each was bounded and charged by its Arrow bytes or by a constant. A boolean has one bit in Arrow, and as JSON five bytes and its field's name.

**Fix.**

| Part | Now |
|---|---|
| All text and binary formats | Writers append to an `Output`, which is full at 1 MiB. A chunk ends before the row that does not fit. A row that fits no buffer gets a thread, which drains the buffer to the client. A length or a quote precedes its value, so such a value is measured first |
| Read-ahead | It takes a share of a quota. Without one, a chunk is encoded when its client asks for it |
| Trino | A page ends at 8 MiB of text, and the token then has a row offset. It is charged at its size, and no longer copied |
| Parquet | The column writers exist only while one row group is built, which never waits for the client. So they can queue for memory without a timeout |
| Flight | A batch is divided by the lengths of its strings before its views are expanded, and an ingest by its values at all levels |
| `COPY` | A batch has 131,072 values at most. Arrays are built 1,024 at a time, and their elements 4,096 at a time. A batch that needs over 8 MiB queues like a row group |

**Rejected.** An estimate of each row's text: it needs a rule for every type and format, and an overflow is exact. Holding Parquet's memory for a whole
download: one stalled client would block all others.

**Cost.** A row of over 1 MiB is encoded twice in JSON, and up to four times in PostgreSQL's formats, though all but one or two attempts end after 1 MiB. A Trino part whose
text exceeds 8 MiB is read again for each page, and a node of an earlier build rejects the `nextUri` within such a part. A Parquet download has no page index, and its
row groups can be smaller. A PostgreSQL client's cancel takes effect only between rows. A row of 2 GiB, whose length used to wrap around, is `54000`.

**Open.** Flight copies one large row about three times, because a row must be one message. The quota of transfers charges two to three times a result's largest file for it.
A quota for the remaining copies was considered and not built: its holder waits for its client, so one stalled reader would make other large rows fail as busy.

**Tests.** `python/tests/memory/test_encoding_memory.py`.
