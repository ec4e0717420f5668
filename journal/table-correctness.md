# Right answers on other engines' tables

The first version refused deletes and format 3, had no plain directories, and had four known ways of
returning wrong rows. Nothing here was timed: the choices below rest on reasoning and on tests.

## Deletes

A Flink table can have hundreds of equality delete files that apply to each data file.

| Option | Split descriptor | Work per row | Outcome |
|---|---|---|---|
| Each split lists its delete files | Grows with the delete files | One probe per file | Not built |
| The scan lists them once, each split has a set of indexes | A few bytes | One probe per file | Not built |
| One group per partition and key, sorted by sequence number | 3 to 5 bytes per group | One probe | Chosen |

The files that apply to a data file are a suffix of its group, so a group becomes one table from key
to the index of the last file that has it, and a split carries the index of its first file. The price
is that a new delete file changes the group's cache key, and the group is decoded again. Deletion
vectors and position delete files for one data file stay in the split, so that the plan, which every
node receives, does not grow with them.

Delete files are read by the scan's own loader. Both sides of an equality comparison are therefore
converted to the table's type by the same code, which is all that renames and promotions need.

## Truncation at an Avro block boundary

The result is a valid Avro file, so only the parent can tell. One recorded number is not enough: the
corpus has tables with wrong manifest lengths. A manifest is refused if both its entry count and its
length disagree with the list, and a list if it has both fewer files and fewer rows than the
snapshot's summary. A snapshot without a summary, or with inline manifests, remains unchecked.

That rule refused valid tables. Java derives each summary from the parent's, and subtracts a file that
was listed twice only once (`deleted-duplicate-files`), so both totals then stay too high for good. A
shortfall now counts only if the parent's list has none. Dropping the check would have been simpler,
and would have let a truncated list give a partial answer. If the parent had expired, only an empty
list was refused, and a truncated one then gave 200 of 300 rows. Such a shortfall is now refused: the
shape of the last Avro block cannot settle it, because writers end blocks by different rules. In
return, a list that equals its parent's plus the commit's `added-*` and `deleted-*` counts is accepted
whatever the totals say, and the same comparison checks an append that has no totals.

## Cache keys and completeness

| Cache | Key | Published when |
|---|---|---|
| Footer, chunk | URL, size, entity tag, table UUID, adding commit | The response has the requested length |
| Column | That, the row group, partition constants, field, name mapping, defaults | Its rows equal the row group's count |
| Derived column | The columns' keys, the encoded expression, the segment | Computed on all rows of the segment |
| Deletes, masks | Each delete file with its UUID and commit, the key columns | All files, or all segments, are done |
| Manifest, manifest list | URL, table UUID, snapshot | Decoded and checked against the parent's counts |
| Metadata of Glue and SQL catalogs | URL, and entity tag unless the name has a UUID | Parsed |

Two were wrong. The column's limit was read anew for each segment, so a limit that fell and rose again
cached the tail of a column as the whole. And URL and size were taken to identify an Iceberg file, which
holds only until the table is dropped.

## Replaced tables

The index assumed that a field ID keeps its type, apart from promotions, and decoded all bounds with
the newest schema's types. `CREATE OR REPLACE TABLE` keeps the ID of a name whatever its type, and
reuses the ID of an equal schema. On a table that Trino 434 replaced twice (`bigint`, `varchar`,
`bigint`), `WHERE l = 7` found none of its one row. Not pruning by such columns would have lasted as
long as the old schema does, so each snapshot is decoded with its own schema's types instead.

Trino also wrote 53 other tables: identity partitions of 15 types, every transform, position deletes,
`MERGE`, evolved specs and an upgrade from format 1. Their rows, and those of 4,749 filters, were
right at commit `d8d5946`. Of 28 Parquet files with unusual types from PyArrow and DuckDB, two were
misread: the `parquet` crate drops the months of an `INTERVAL`, and marks a UUID only under a Cargo
feature that was off.

## A gap in the version numbers

With `v2` present, `v3` deleted, `v5` current and the hint at 2, probing stops at `v2`. Only a listing
is proof, and it cannot be made short: `v10` sorts before `v9`. Listing on every query would put a
request per 1,000 retained versions on each dashboard's path. So a lookup lists on first use, whenever
the hint disagrees, and after 20 s without an observation. The listing starts after the key `v`, which
skips the manifests, and on first use it replaces the round trip for the hint. What remains is a
writer that leaves the hint at N, and creates and deletes N + 1 between two polls while keeping N.

`object_store` lists a local directory by reading its names and then each file's metadata, and omits
the files that are gone by then. A writer that retains one or two versions could so make a table look
absent: `lookup_sees_every_commit_that_preceded_it` failed in 163 of 180 runs once it had such writers.
Listing twice and comparing the hint left 2 of 310. Reading only the names left 0 of 288.

## Parquet directories

- `month=03` stays text. Spark makes it 3, which also turns the postal code `00123` into 123.
- A file that is not Parquet is an error. Choosing files by extension would skip Hive's `000000_0`,
  and would return part of a table that has ORC partitions.
- Every footer is read, not a sample, because otherwise the columns depend on the sample.
- The entity tag of each response is compared with the listing's. `If-Match` would do the same, but
  stores differ in whether a listing quotes the tag.

## Known wrong results and their tests

`scan::` is `crates/scan/tests/scan`, `catalog::` is `crates/catalog/tests/catalog`, and `python::` is
`python/tests/tables/test_tables.py`. Each defect was put back into the code, and made a test in its row fail.
Shoal skipped no pages then, so that defect was planted as lists that are shifted by one page. The first test
of promotion did not notice a literal that wraps to 32 bits, because its only value was 7.

| Wrong result | Test |
|---|---|
| Position deletes shift after skipped row groups | `catalog::deletes::positions_count_from_the_start_of_the_file_after_skipped_row_groups` |
| Equality deletes remove NULL rows | `catalog::deletes::null_key_matches_only_null` |
| Key-only delete files fail | `catalog::deletes::delete_file_needs_its_key_columns_and_no_others` |
| Equality deletes cost rows × keys | `comparisons_grow_with_rows_plus_keys_and_not_their_product` in `crates/scan/src/deletes/key_table.rs` |
| Equality deletes cost rows × files | `catalog::deletes::many_equality_delete_files_are_one_cached_hash_table_and_one_reference` |
| Deletion vectors are unreadable | `catalog::deletes::deletion_vector_replaces_position_deletes_and_is_checksummed` |
| Serialisation drops a task's deletes, or fails | `scan::serialisation`, `python::test_deletes_apply_on_every_node` |
| Splits duplicate rows | `scan::loading::reads_each_row_group_once_for_any_boundaries_and_recorded_size` |
| Schema evolution breaks reads | `scan::schema_evolution::resolves_by_id_then_constant_then_default_then_null`, `resolves_nested_fields_by_id` |
| Statistics are matched by name | `scan::pruning::skips_row_groups_of_promoted_renamed_and_missing_columns_correctly` |
| Predicates treat a column with an initial default as NULL | `catalog::formats::filters_see_the_defaults_of_primitive_and_nested_columns` |
| `k < 5000000000` on a promoted column returns nothing | `catalog::scans::filter_beyond_the_old_type_keeps_the_files_of_a_promoted_column` |
| A promoted column keeps its old type | `scan::schema_evolution::resolves_by_id_then_constant_then_default_then_null` |
| A promoted column's old bounds lose their sign | `catalog::pruning::random_filters_never_drop_a_matching_file` |
| Pruning drops NaN | `scan::pruning::keeps_nan_and_signed_zeros`, `catalog::pruning::random_filters_never_drop_a_matching_file` |
| Truncated or missing bounds answer MIN or MAX | `catalog::scans::statistics_are_estimates_and_answer_no_query` |
| Absent null counts become zero | `scan::pruning::uses_null_counts_only_where_they_exist`, `catalog::pruning::random_filters_never_drop_a_matching_file` |
| Pushdown strips casts | `catalog::formats::filter_on_a_cast_is_not_pruned_as_a_filter_on_the_column` |
| `IN` with 21 values prunes nothing | `catalog::formats::long_in_list_prunes_files` |
| INT96 wraps outside 1677 to 2262 | `scan::corpus::reads_the_files_that_other_readers_misread`, `python::test_int96_timestamps_do_not_wrap` |
| Page skipping misaligns lists | `scan::pruning::keeps_lists_aligned_with_the_rows_of_skipped_pages` |
| Hive partition values stay raw | `catalog::directories::partition_values_are_decoded` |
| A manifest list or manifest loses whole blocks | `catalog::formats::manifest_list_that_ends_at_an_earlier_block_is_an_error`, `manifest_that_ends_at_an_earlier_block_is_an_error` |
| A replaced table is pruned with another schema's types | `catalog::formats::replaced_table_is_pruned_with_the_types_of_each_snapshot` |
| An interval loses its months | `catalog::directories::enum_is_text_and_interval_keeps_its_months` |
| A recreated table goes unnoticed | `catalog::s3::table_that_is_recreated_with_the_same_version_and_size_is_noticed` |
| A lookup stops at a gap | `catalog::pinning::stale_hint_does_not_stop_a_lookup_at_a_gap` |
| A damaged page gives other values | `python::test_page_with_a_wrong_checksum_is_an_error` |
| A date that became a timestamp is pruned in days | `catalog::formats::date_that_becomes_a_timestamp_is_not_pruned_by_its_old_bounds` |
| `LIMIT` stops at a file whose rows are deleted | `catalog::deletes::limit_does_not_count_on_files_that_have_deletes` |
| A cache serves an overwritten Parquet file | `catalog::directories::query_reads_the_listed_versions_or_fails` |
