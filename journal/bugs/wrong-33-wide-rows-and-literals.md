# WRONG-33: four small wrong answers

**Found by** a tester, which is a model.

| Symptom | Cause | Fix |
|---|---|---|
| Rows of over 32 fields, and `ROW(t.*)`, compared NULL as a value. | They were not expanded, and compared as structs. | A long row is expanded by halves, and the binder expands `ROW(t.*)` with the same function. |
| `char(3) IN ('DHL ', …)` with over 64 literals found nothing. | The packed list hid its literals from the check of padding. | The check reads them, and refuses the query as it does with a short list. |
| `row_to_json` had the key `sum#2`. | Only result columns got their names back. | In a subquery a control character precedes the number, and the JSON writers stop there. |
| `E'\v'` was `v`. | The tokenizer lacks that escape. | Such a literal is tokenized again with `\x0B`. |

**Test.** `tests/sql/rows.slt`, `tests/sql/special_syntax.slt` and `tests/sql/extensions/conversions.slt`.
