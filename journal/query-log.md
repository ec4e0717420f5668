# The query log: each row once

**Problem.** At `7cca302` a row had four possible writers: the collector, a replica's holder, a spool's reader and the recovery from manifests.
Claims, fences, lookups by time and markers of live nodes kept them apart, and two ways to repeat a row were still known. A crash lost a second of
rejected statements. Recovery listed all results: 43 minutes at 20,000 queries a minute.

| Option | Cost at 20,000 queries a minute | Verdict |
|---|---|---|
| Put the row in the manifest, and compact manifests | 20,000 reads a minute, of up to 1 MiB | Rejected. A manifest also cannot hold the duration of its own commit |
| One deterministic file for each minute | None | Rejected: a minute's queries end over a whole retention |
| Numbered files for each day, as recovery had | A writer reads the whole day | Rejected, and midnight splits a row's writers |
| Numbered files for each minute, selected by the row's ID | A writer reads two or three files | Chosen |

An append reads the series and creates the next number with the rows that it lacks. That is idempotent and depends on no clock, so claims, fences, markers
and "uncertain" rows are gone: any node writes any row that it has.

The manifests define what must be there. A period's listing is compared with the log 30 s after its end, and again page by page before its deletion.
That is 20 listings a minute, and a read only for a missing row. The ID holds `--query-log-days`, because otherwise every manifest of a node without a log,
or older than the log, would look like a missing row and be read. So the client's node alone decides the days; it was the greater of two nodes'.

A rejected statement is sent to both successors, and after 10 ms, or at once without peers, also to an immutable spool. Its error waits for the first copy, at most 100 ms.

**What failed.** A timeout of 10 s sent a collector's rows to a spool when one slow write lost a race and needed a second. It is 20 s.

**A full store.** Collection first deleted manifests without a row when the store was full or the log had failed for 24 h, and a starting node never asked the log. Both lost rows.
Now it deletes the logged manifests and the files of all expired queries, which needs only reads, and then spends the reserved space on the missing rows.
Holding the rows in memory across the deletion would need no space, but loses them in a crash. A log that never works keeps manifests until its own retention ends.

**Limits.** A query that expires without an outcome has none.
A node that crashes without peers loses the task figures of up to 30 s; it was 1 s.
