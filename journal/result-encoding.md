# Encoding large results

## Problem

`python -m shoal_protocols` times each protocol on small and large inputs. Its first run showed
Flight SQL 30 times slower than the others on wide rows, and text formats three times slower than
Arrow on long results.

## Changes

Milliseconds, in alternating runs on an 8-core virtual machine.

| Change | Case | Before | After |
|---|---|---|---|
| Size Flight messages by their rows | 2,000 rows of 500 columns, Flight SQL | 2,776, 2,435, 2,851 | 121, 112, 133 |
| Encode text on four threads | 1,000,000 rows, JSON | 508, 470, 658 | 187, 290, 220 |
| | CSV | 556, 662, 631 | 331, 318, 328 |
| | PostgreSQL text | 551, 488, 523 | 457, 435, 437 |
| Decode saved chunks without a copy | 1,000,000 rows, Arrow | 175, 178, 176 | 175, 160, 158 |
| Start each chunk's task at once | 1,000,000 rows, JSON | 191, 198, 223 | 173, 175 |
| | PostgreSQL text | 312, 329, 311 | 329, 303 |

The first three changes were measured together (153e1b4 against a build that also had other work),
and each row is the case that its change dominates. The last pair ran on a later engine, and its
third run is missing.

arrow-flight splits a batch by the size of each column's allocation. All columns of a decoded IPC
batch share one, so it was counted once for each column.

## Wrong guesses

- That `buffered`, which does not poll a new future while it holds finished ones, was why PostgreSQL
  text gained so little. Starting tasks eagerly changed nothing there. The time fell from 437 to 312
  with other engine changes in between, which were not isolated.
- That spilling makes 10 million rows cost 18 times what 1 million do. With a 12 GiB limit instead of
  2 GiB, Arrow still takes 2,536 ms against 2,723. The cause is open.
- That the hashing in the `IN` list's profile was DataFusion's pruning. A point lookup shows the same
  symbols, next to the scan's vector encoding.

## Left

An `IN` list costs about 20 µs for each element, of which 59% is planning: every optimiser rule walks
each literal. One list-valued literal that pruning understands would remove that.
