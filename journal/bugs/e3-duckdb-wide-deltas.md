# E3: DuckDB's `PARQUET_VERSION V2` files were `XX001` if an `integer` column spanned its range

**Found** by a tester (a model), at `1ef05d79`.

**Cause.** DuckDB computes the deltas of `DELTA_BINARY_PACKED` in 64 bits, so they can have 33. The `parquet` crate requires them to wrap around.

**Fix.** `wide_deltas.rs` converts such a page to `PLAIN`. Any other page, and a damaged one, reaches the crate unchanged.

**Cost.** One more pass over the block headers of each `INT32` page with that encoding.

**Test.** `test_duckdb_integers_with_deltas_of_33_bits`.
