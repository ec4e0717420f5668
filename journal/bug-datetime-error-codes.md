# Invalid dates had the SQLSTATE `22P02`

**Found** by a developer (a model), who compared error codes with PostgreSQL. A client that catches `22007` or `22008` missed them.

**Cause.** The parsers of dates and times did not say why they failed.

**Fix.** They tell invalid syntax (`22007`) from a field that is out of range (`22008`), for literals, casts, parameters and `to_date`.

**Still different.** An unknown zone, an offset out of range and an interval's field out of range are `22007`, where PostgreSQL has `22023`, `22009` and `22015`.

**Test.** `tests/sql/error_codes.slt` and `python/tests/clients/test_text_parameters.py`. **Cost.** A client that tests for `22P02` must change.
