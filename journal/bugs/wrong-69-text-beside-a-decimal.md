# WRONG-69: text was rounded to the scale of a decimal beside it

**Found by** a tester (a model). On the partition column `vat=0.19`, `vat = 0.2` was true. Spark views had it too.

**Cause.** The common type of text and a decimal was that decimal's own type.

**Fix.** The text converts as in a cast to plain `numeric`, also in arrays (`widen_type`).

**Test.** `python/tests/sql/test_text_comparisons.py`. **Cost.** A decimal of 10¹⁹ or more overflowed beside such text, until PROM-65.
