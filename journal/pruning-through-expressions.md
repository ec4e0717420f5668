# Pruning through expressions

**Problem.** `date(created_at) = …`, `date_trunc`, `extract` and `AT TIME ZONE` made a task of every file. Only casts in UTC pruned,
each by a formula for its inverse, and the binder's conversion to local time hid even those.

| Option | Outcome |
|---|---|
| An inverse for each function | Not built. Each is a second implementation whose rounding must agree with the first, for every unit and zone |
| Map each file's bounds forwards | Not built. It costs an evaluation for each file, 1.5 million in the largest benchmark, and row groups and pages would need it again |
| Search for the boundary with the function itself | Chosen. Its result is a plain range, which manifests, files, row groups, pages and the filter on codes already use. The cost does not depend on the files |
| Replace the filter by that range in the optimiser | Not built. A mistake would then add rows as well as lose them, and a plan template would depend on the literal |

**The search** goes one step at a time, from the comparison down to the column. A single search over the whole expression is wrong
once a step is monotonic only up to some distance: `date_trunc` can bring two distant inputs within that distance of each other.
Each round evaluates 33 values, so a timestamp takes 12 rounds.

**What is not quite monotonic.** Local time steps back at a transition, and in St. John's until 2011 that crossed midnight, so even a
date goes backwards. 30 January 23:00 plus a month is later than 31 January 01:00 plus a month. A quotient's scale depends on its
operands. Each of these widens the bound, and only where it applies: a day without a nearby transition reads exactly its own files.
The same table of functions now decides which group keys are evaluated on interval ends instead of rows.

**Partition values** need no order: a filter is evaluated once for each distinct tuple. An error keeps the file.

**Scalar subqueries and calendars.** Workers restricted their scans by a join's small input, but every file still became a task.

| Option | Outcome |
|---|---|
| A stage whose tasks are chosen when an earlier stage ends | Not built. The graph would still list every file, 1.5 million of them, and a takeover would have to repeat the choice |
| Evaluate the input while planning, and replace it by its rows | Not built. Its errors would move into planning, and each change of the calendar would change the key of every cached result |
| Evaluate it while planning, and prune only files | Chosen. The plan is otherwise unchanged, so the input is read twice. It must have the same rows both times, which excludes `LIMIT` and sums of floats |

A row of parameters was pruned in this way, but still cost 3.2 times a range of constants: DataFusion inlines such a row only in the physical plan, where nothing folds `day + 1`, and the scan
gets no predicate. A logical rule now makes it a filter. That rule did nothing at first, because an earlier rule of each pass lifts a join's condition into a filter above it.

**A wrong guess.** The first test of struct fields pruned nothing, because pyiceberg records only counts for them. Java records bounds.
The property test found that an Iceberg partition of NaN also holds NaNs of the other sign, so floats' partition values are not evaluated.

**`min`, `max` and `ORDER BY … LIMIT`.** Answering `max` from the upper bounds was rejected: Iceberg promises bounds, not values, and
some writers round them. The *lower* bound of the newest files is safe instead. Once files wholly above a value hold enough rows, that value
is one more filter, and the few remaining files are read. Eight manifests supply it, so planning does not grow with the table.
`count(*)` still reads footers, since a file whose row count differs from its manifest's must be noticed.
