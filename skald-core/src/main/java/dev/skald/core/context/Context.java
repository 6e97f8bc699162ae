package dev.skald.core.context;

import dev.skald.core.cluster.Moment;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.environment.Environment;
import dev.skald.core.metrics.Counters;
import dev.skald.core.port.Loop;
import dev.skald.core.state.CommittedState;
import dev.skald.core.time.ShardClock;

/**
 * A {@link TurnContext} with the node's view of the cluster added. It is for the code that
 * assembles a leader, and for what must talk to other nodes by itself.
 */
public final class Context extends TurnContext {
  public final Environment env;

  public Context(
      Environment env,
      ShardSpec shard,
      Loop loop,
      CommittedState state,
      ShardClock clock,
      Counters counters) {
    super(
        new Replica(
            shard,
            loop,
            state,
            clock,
            env.settings(),
            env.shares().budgets(),
            () -> env.clusterMap().history(),
            () -> env.clusterMap().agreement().format(),
            () -> env.clusterMap().agreement().retentionOr(env.settings().retention())),
        env.catalog(),
        () -> env.clusterMap().agreement(),
        env.slowCode(),
        env.observer(),
        counters);
    this.env = env;
  }

  @Override
  public boolean mayHaveMissedRaise() {
    return !env.clusterMap().agreementIsCurrent(new Moment(loop.millis(), loop.wallMillis()));
  }
}
