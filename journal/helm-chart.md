# The Helm chart

## The problem

An independent tester read 0.3.0's manifest as a new team would. It knew no zones, mounted every node's key in every pod, and left founding and
backups to the reader. Our own tests matched its text with regular expressions, and ran `roll-pods` against a stand-in for `kubectl`.

## One StatefulSet for each node

| option | verdict |
| --- | --- |
| One StatefulSet, with `subPathExpr` or an init container to pick a key. | Every key still reaches every host, and such files miss a Secret's updates, so revoking a token would take a restart. |
| Pods fetch their keys from the API server. | They share a service account, so each could fetch any. |
| A StatefulSet for each node. | Chosen. A node's zone is also known before it starts, which the runtime needs and a spread constraint can't give. |

The price is other host names, so the chart can't adopt a cluster from the old manifest. Only the chosen option was built.

## Stopping a pod only when that is safe

A disruption budget sees readiness. A pod stays ready for a while after its host dies, and a node is ready while one of its replicas lags.

| option | verdict |
| --- | --- |
| `maxUnavailable: 1` over the nodes. | Tried: with n3 frozen and its pod still marked ready, the API server evicted n1. |
| `/health/safe-to-stop` as the readiness probe. | One death would make its peers unready too, and empty the Service. |
| `maxUnavailable: 0`. | Safe, but every drain needs a person. |
| An admission webhook on evictions. | It needs rights over the whole cluster, a certificate, and a lock of its own. |
| One more pod in the budget, which is ready only while every node may stop. | Chosen: `skald guard`. It needs no token and no rights, and if it dies nothing is evicted. |

The API server takes evictions from a budget one at a time, which is the lock that `/health/safe-to-stop` lacks. So `roll-pods` now evicts, where it used to ask and
then delete, and can't race a drain. The guard's word is a probe old, which is a few seconds. If its own host dies, it stays ready until Kubernetes notices, and
for that time the budget is only as good as the first option. One budget covers the whole release, so hundreds of nodes would drain slowly.

## Waves

One eviction at a time would take hours for 600 nodes. Only the chosen option was built.

| option | verdict |
| --- | --- |
| A larger budget, or one for each zone. | A budget counts pods, and can't tell which of them share a shard. After `skald rebuild`, two in one zone do. |
| The guard names a wave. | It would need an operator's token, and a second copy of the roll's logic. |
| `skald restart -- kubectl delete pod`. | It knows the shards, but a drain could evict a wave's partner at the same moment. |
| The same, with the guard scaled to zero. | Chosen. The budget then allows nothing, and scaling from exactly one replica keeps a second roll out. A killed script leaves drains waiting, which is the safe side. |

## Zones

A node's zone is named twice, to the chart and to `init`, and our own test had left out `--zones` unnoticed. The chart's zone can't simply take over, since `init` has placed the shards by then. Nor can the chart read
the zone from the Secret, which Argo CD can't see. So the chart sets `SKALD_ZONE`, and a node that was made for another does not start.

## Founding once

A plain post-install hook runs again after an uninstall, and would found a cluster that had lost every volume as if nothing had happened. A mark on a volume is lost
with the others. So the mark is a ConfigMap, made as a later hook: Helm makes it only once the Job has succeeded, and never deletes it. `lookup` finds nothing under
`helm template`, which looks just like "never founded", so the chart first requires that it can see the node's Secret. `found` is off by default, since a
new namespace has no mark. If Helm is killed between the Job and the mark, there is none until the command is repeated.

## Testing with no container engine

An API server alone only warns of a StatefulSet that breaks the pod policy, and enforces it on pods. So the check runs the real controllers and scheduler too, and a
stand-in kubelet runs each pod's command on a loopback address of its own. That exercises the chart's arguments, variables, mounts, names and probes with real nodes.
It took 155 s on two cores. The guard used 140 MB, and 4% of a core at about two probes a second.
