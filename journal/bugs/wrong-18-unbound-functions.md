# WRONG-18: functions and `TRY_CAST` bypassed the binder

**Found by** a tester, which is a model. `nvl2` and `array_resize` were 9 hours off in Tokyo, `mean` was a float, and `TRY_CAST('{1,2}' AS int[])` was `{NULL}`.

**Cause.** DataFusion converted these arguments by Arrow's rules, and `TRY_CAST` had its own list of conversions, which ended in Arrow's cast.

**Fix.** `TRY_CAST` builds the conversion of `CAST`, and makes each of its steps return NULL on an error. A cast that does not exist is an error in both.
`binder/arguments.rs` converts what DataFusion's other functions get: besides the above, `make_map`, `map_extract`, `range` and text functions of
timestamps ignored the zone. An aggregate that is called by a synonym is bound like any other. `median` and `quantile_cont` no longer cut their result to the
scale of a decimal. `array_has` and `array_has_any` of NULL and an empty array were false or NULL, depending on which was a constant, and are NULL.

**Test.** `tests/sql/extensions/conversions.slt`.
