# Where the time goes

## The question before the run

Where does a dashboard query's time go on the target cluster at `1ef05d79`, and how far is it from the hardware's limit: when healthy, with 5% of the
nodes slowed, and past saturation? One machine holds a quarter of the nodes and has no links between zones, so it cannot show the fan-out, the traffic
or the imbalance of 24 nodes. The smallest cluster that answers the question is the target's own.
