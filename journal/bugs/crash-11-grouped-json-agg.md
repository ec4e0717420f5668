# CRASH-11: `json_agg` with many groups never finished

**Found by** a tester, which is a model. 500,000 groups gave no result in 60 s.

**Cause.** A slice of lists keeps the elements of all rows, and the JSON builders converted all of them for each slice. Each step then cost the same, so the
executor shrank its steps to one row.

**Fix.** Every kernel gets its lists without the elements of other rows (`trim_lists`), and the builders trim nested lists and maps too.

**Test.** `test_json_aggregate_of_many_groups_finishes`.
