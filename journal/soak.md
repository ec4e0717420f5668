# The soak and the overload scripts on idle cores

## The questions before the run

The soak has run only on shared cores, where its latency followed the machine's load. Does the engine slow down within an hour of commits and faults, and if so why?
And do the scripts of L1 to L4 pass three times, with their controls, where nothing else runs? The local machine is compiling, so neither can be measured there.
The smallest cluster that answers both has the soak's two machines, of 8 and 4 cores, and three of 8 cores for the scripts.

## The soak

[The figures](../docs/measurements/faults.md#the-soak) are of `0c65275e`. The earlier run, on four shared cores, refused 1,787 of 60,037 queries and reached a p99 of 4,321 ms.
This one refused 111 of 120,683, and no period's p99 exceeded 2 s. It still fails its check.

- **The refusals** came in the ten minutes with the most stolen time, up to two of the eight cores in a minute. That is a likely cause, and was not confirmed.
- **CPU use rose by 6% in 40 minutes,** and then by another 11%. The last period had the least stolen time, so that does not explain its median. No profile was taken, and K111 stays unexplained.

## The scripts

Each ran on a virtual machine of eight cores that did nothing else, and checked a sample of its answers.

| Build | Scripts that pass, of 8 | Stolen share of the cores |
|---|---|---|
| `0c65275e`, on three machines | 8, 8 and 8 | 1.3%, 0.0% and 1.7% |
| The same without the triggers | 8 | 0.1% |
| `1ef05d79` | 0 | 1.5% |

`slow_evaluator_raises_p99` needs 14 cores, and was not run.
