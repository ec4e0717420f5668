# M4: Delta and Hive metadata exceed the memory limit, and a table never loads under a short timeout (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

**Cause.** Only Iceberg's metadata is charged. A first load belongs to its query's future, so a timeout discards it while its thread runs on.

**Test.** None yet.
