# E4: the web UI is green while dashboards fail (open)

**Found** by testers (models), at `1ef05d79`. No fix has been tried.

It also reports a user's quota as a lack of CPU, and its costs lose a departed node's queries.

**Cause.** `Symptoms::new` counts refusals and disconnects but no failures, and takes each `53000` for a lack of CPU.

**Test.** None yet.
