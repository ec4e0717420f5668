# The large statements together, under a watchdog

`python -m shoal_careless --scale N --at-once 15` runs the cases of commits, encodings, table loads, huge values and joins at once, beside dashboards. The watchdog kills a node
at its `--memory-limit`. These runs had three nodes of 1 GiB and two threads, a debug build, and a machine whose load was about twice its cores.

| Scale | Timeout | Peaks in MiB | Succeeded | Timed out | `53200` or `54000` |
|---|---|---|---|---|---|
| 1 | 240 s | 782, 806, 843 | 7 | 7 | 1 |
| 10, earlier build | 120 s | Killed, 901, 1,010 | 1 | 5 | 4. Four others lost their node, and one was busy |
| 10 | 90 s | 926, 916, 896 | 1 | 11 | 3 |

The earlier build lacked the fixes of commits and joins, and its index loads [ignored the node's free memory](m4-table-loads.md). Which of those ended the node was not determined.

**Not shown.** Many statements timed out, perhaps before their peak. Every run exited with status 1 for its bystanders: dashboards were refused as busy, and a query of
`system.queries` waited up to 45 s, for an unknown reason. After the last run 2.7 cores were still in use, probably by loads that continue after their query. Repeat both scales with a release build on an idle machine.
