# Invalid dates had the SQLSTATE `22P02`

**Found** by a developer (a model), who compared error codes with PostgreSQL. A client that catches `22007` or `22008` missed them.

**Cause.** The parsers of dates and times did not say why they failed.

**Fix.** They tell invalid syntax (`22007`) from a field that is out of range (`22008`), for literals, casts, parameters and `to_date`.

An unknown zone is `22023`. An offset or an interval that would be valid with zeros for its digits is out of range: `22009` or `22015`.
That change was reverted once, because `corrupt_parameter_is_decoded_or_refused` did not accept `22009`, which PostgreSQL also gives for an offset such as `+92`.
The test now lists the codes of each type, and so no longer accepts a date's error for a number.

**Test.** `tests/sql/error_codes.slt` and `python/tests/clients/test_text_parameters.py`. **Cost.** A client that tests for `22P02` must change.
