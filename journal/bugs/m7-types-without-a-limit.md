# M7: a query of 1.7 KB ignored its timeout

**Found** by a tester (a model). 40 chained `WITH` queries of `ROW(x, x)` kept a core busy for over 120 s, under `statement_timeout=2s`. 32 levels of `ROW(x)` gave `XX000`, and 64 took 25 s before that. `1ef05d79` has it too.

**Cause.** Each level doubles a type, whose parts are shared. Hashing or comparing it walks the whole tree, in one step without a check of the deadline. The decoder of a plan accepts about 32 levels.

**Fix.** The binder limits each computed type to 30 levels and 50,000 fields (`types/size_limits.rs`). A table's column is exempt. Adding checks to each walk was rejected: most are in Arrow and DataFusion.

**Cost.** One walk of each nested type. A type just below the limit on fields can still take seconds to plan.

**Test.** `type_that_grows_with_each_with_query_is_limited`.
