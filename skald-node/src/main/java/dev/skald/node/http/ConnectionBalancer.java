package dev.skald.node.http;

import dev.skald.node.loop.Reactor;
import java.util.List;
import java.util.function.Predicate;

/**
 * Chooses the loop for each new connection. Loops take turns, but one that holds shards takes only
 * a few while a loop without any has room. So it has time left to lead a dead node's shard.
 */
final class ConnectionBalancer {
  /**
   * With quick requests, this many keep a loop busy, so those still use every core. Sagas hold
   * their connections for long, and need thousands.
   */
  static final int FEW = 32;

  private final List<Connections> shares;

  /** Who may take a connection, in order of preference. */
  private final List<Predicate<Connections>> choices;

  private int turn;

  ConnectionBalancer(List<Connections> shares, Predicate<Reactor> dedicated) {
    this.shares = shares;
    choices =
        List.of(
            share ->
                share.hasFewerThan(dedicated.test(share.loop) ? Integer.MAX_VALUE : FEW)
                    && share.hasMemoryToSpare(),
            share -> share.hasFewerThan(Integer.MAX_VALUE) && share.hasMemoryToSpare(),
            share -> share.hasFewerThan(Integer.MAX_VALUE));
  }

  Connections next() {
    for (Predicate<Connections> choice : choices) {
      for (int i = 0; i < shares.size(); i++) {
        Connections share = nextInTurn();
        if (choice.test(share)) {
          return share;
        }
      }
    }
    return nextInTurn();
  }

  private Connections nextInTurn() {
    turn = (turn + 1) % shares.size();
    return shares.get(turn);
  }
}
