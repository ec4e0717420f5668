# PROM-73: a condition on a join key failed on a value of the other table

**Found** by a developer (a model) who was testing PROM-70: `a JOIN b ON a.code = b.code WHERE a.code::int > 10` failed on an `'N/A'` in `b`. So did `e546c42`.

**Cause.** DataFusion copies each condition on a join key to the other key.

**Fix.** `workarounds/inferred_conditions.rs` prevents that for a key that a condition converts from text or divides by.
Other conditions are still copied, because they prune scans, so an overflow or a domain error such as `ln(0)` can still come from the other table.

**Test.** `tests/sql/optimizer.slt`. **Cost.** The conditions on such a key no longer prune the other table. It was not timed.

**Outcome.** One rule in `fallibility.rs` later replaced the list: only a condition that cannot fail is copied, which also covers `ln(0)` and overflow.
