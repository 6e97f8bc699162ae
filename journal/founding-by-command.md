# Founding a cluster in containers

## The problem

`init` founds a cluster by formatting its data folders, and a node with an empty folder takes itself for a lost disk. An orchestrator
makes the volumes itself, so three pods waited for each other for ever, and nothing said why.

## Options

| option | verdict |
| --- | --- |
| A setting such as etcd's `initial-cluster-state=new` | It stays in the manifest, so a pod whose volume is lost founds itself again. |
| Found when all peers turn out to be empty | Turns the loss of every volume, or a wrong mount path, into a healthy empty cluster. |
| An offline `format` for each volume, as Kafka has | Three jobs, with volumes that must exist before their pods. |
| One command to the running nodes, as CockroachDB has | Chosen. |

## Making it safe to repeat

The command can be cut off with one node founded and two empty. That looks just like a cluster that has run and lost two disks, which
must not be founded again. So each empty folder gets a random id, and the command hands out a ticket that lists the ids of all the founders. A
node saves the ticket and is founded only if its own id is listed. A repeat finds the saved ticket and hands out the same one, so a
replacement disk is never in it.

A listed node may have begun to catch up before its ticket arrives. Resetting it is then the same as giving it an old copy of its disk,
which replication already survives. Once it has been healthy, it drops its id.

A running node has already opened its log, so it restarts inside its process, and the formatting is done only at start-up. That is also
the path after a crash between the ticket and the format. We rejected exiting for the orchestrator to restart it, because plain `docker run` doesn't.

## What it can't know

If every volume is lost, or the living cluster can't reach its empty founders, the command founds a new cluster. The nodes are then exactly as they were before the first founding: empty volumes, and
read-only secrets. The command runs in a pod, so it has no folder of its own to remember in. A date in the secrets, after which founding is refused, would stop a late first founding and allow an early second one.
Run with `--dir`, the command [now remembers](bugs/found-again-after-total-loss.md).

## Spring Boot's jar

Unpacking `BOOT-INF` onto the class path would have let `skald upgrade` replace Skald by itself, but needs a writable folder and leaves two sets of
Netty and Jackson to choose between. We run the jar's own launcher with nothing else on the class path.
