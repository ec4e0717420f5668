# CRASH-3: a query held several copies of its parameters

**Found by** a model that repeated `test_large_parameters_take_turns`. The node grew by 228 to 251 MiB in eight runs, and the bound is 250.

**Cause.** A request is cloned for forwarding and for each attempt at planning, and each clone copied the values. Three statements with a value of 12 MB run at once.

**Fix.** The clones of a `QueryRequest` share its parameters. The growth is now 157 to 162 MiB in 16 runs of a debug build. The test is unchanged.

**What failed.** Omitting large values from the ledger's header gained nothing, since it has only the first ten bytes of a `bytea`. Without query sharing the growth was 216 to 235 MiB.

**Cost.** None.
