# WRONG-41: rows that DuckDB deleted after a change of the partitioning came back

**Found** by a tester (a model), with DuckDB 1.5.5 as the writer. The last release has it too.

**Cause.** DuckDB puts the deletes of an old file into a manifest of the current spec, with the old partition values. It names the data file in the bounds of `_file`, not of `file_path`,
so the delete was matched by its partition. A filter could also prune that manifest by the wrong values, in format 3 too. If the specs had different numbers of fields, the table was refused.

**Fix.** Both bounds name the file. A delete manifest is not pruned while a data manifest of another spec is read, and needs no partition values if each entry names its file.

**Test.** `positions_apply_to_a_named_file_of_another_spec` in the catalog's tests.

**Cost.** A filtered scan of files of an earlier spec reads all delete manifests of the other specs.
