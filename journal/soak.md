# The soak and the overload scripts on idle cores

## The questions before the run

The soak has run only on shared cores, where its latency followed the machine's load. Does the engine slow down within an hour of commits and faults, and if so why?
And do the scripts of L1 to L4 pass three times, with their controls, where nothing else runs? The local machine is compiling, so neither can be measured there.
The smallest cluster that answers both has the soak's two machines, of 8 and 4 cores, and three of 8 cores for the scripts.
