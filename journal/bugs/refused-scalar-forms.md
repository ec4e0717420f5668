# Valid intervals, zones, casts of rows and session commands were refused

**Found by** a tester (a model). Each failed with an error.

| Case | Cause | Fix |
|---|---|---|
| `interval '1 month - 1 day'`, `'1-2'`, `'5 msecs'` | The parser needed a sign beside its number, and lacked the others | It reads them. |
| `AT TIME ZONE INTERVAL '-08:00'` | A zone had to be text | An interval is an offset. |
| `extract(timezone_hour …)`, `timezone_minute`, `timezone` | `extract` saw only the local time | It reads the offset of the session's zone. |
| `row(…)::text`, `'a' \|\| row(…)` | A row had no text form | Each field is converted and quoted. A field that is an array is still refused. |
| `SET SCHEMA`, `COMMIT AND CHAIN`, `ROLLBACK AND CHAIN` | They were not among the accepted statements | They are. |

**Test.** The last records of `tests/sql/intervals.slt`, `time_zones.slt` and `rows.slt`, and `python/tests/clients/test_session_state.py`.
