# The Helm chart

One manifest could not express zones or pools. The chart has a Deployment for each pool and zone.

| Question | Chosen | Rejected |
|---|---|---|
| How a node learns its zone | From its Deployment, which selects that zone | One Deployment with a spread constraint: in Kubernetes 1.30 a pod cannot read its machine's labels without an init container and a role |
| The workload | A Deployment, whose disk lasts as long as the pod | A StatefulSet keeps the disk cache, but cannot start new nodes beside the old, and two versions share no work |
| The autoscaler's metric | The average demand of a Deployment's pods, so the survivors of a lost zone grow | The cluster's sum, divided by a fixed number of zones |
| `replicas` beside an autoscaler | The live value, by `lookup` | Omitting it, since Kubernetes resets a removed field to 1 |
| The pods' name label | `shoal-node` | `shoal`: the old manifest's Service would send clients to both versions during the upgrade |

These were decided by reasoning, and none was measured. `test_helm_chart.py` takes 11 s. Its first autoscaling case expected five nodes for
20 threads at 4 each, and never saw five: the API rounds each pod's 6.667 up.

## Checks of the other deployment files

Only earlier builds were started by `deploy/shoal.service`, under systemd 252: the nodes returned after SIGKILL and after a reboot.
The same holds for drains behind `deploy/haproxy.cfg`, and for pauses and kills with clients of any protocol but Trino's.
