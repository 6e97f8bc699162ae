package dev.skald.core.replication;

/** What a replica that has joined its group is doing or waiting for, in words for an operator. */
final class StatusText {
  private StatusText() {}

  static String of(
      ReplicaContext context, Raft raft, RestartGuard guard, SnapshotInstaller snapshots) {
    String receiving = snapshots.progress();
    if (receiving != null) {
      return receiving;
    }
    if (context.learner) {
      return "taking a copy, at entry " + raft.log.last().index();
    }
    if (!guard.caughtUp()) {
      return "catching up, at entry " + raft.log.last().index() + " of " + guard.bar().index();
    }
    var excluded = raft.log.inSync.excluded().stream().map(ReplicaContext::name).toList();
    String without =
        excluded.isEmpty() ? "" : ", with " + String.join(" and ", excluded) + " left out";
    if (raft.leader() == Replica.NOBODY) {
      return "waiting for an election after term " + raft.term() + without;
    }
    return (raft.leader() == context.node
            ? "leading"
            : "following " + ReplicaContext.name(raft.leader()))
        + " in term "
        + raft.term()
        + without;
  }
}
