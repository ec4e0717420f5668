# `DESCRIBE` of an ungranted table was `42P01`, and `has_schema_privilege` was always true

**Found by** a tester (a model), as a lead. Nothing was revealed, but the manual promises `42501` for a table without a grant.

**Cause.** A catalog query sees only granted tables, so a cast to `regclass` took all others for absent. The privilege functions ignored their object.

**Fix.** A qualified name that is not found is checked against the grants, whether or not it exists. `has_schema_privilege` checks a schema's name.

**Test.** `python/tests/security/test_ungranted_objects.py` failed before. **Cost.** None.
