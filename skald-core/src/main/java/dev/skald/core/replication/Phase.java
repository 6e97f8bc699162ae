package dev.skald.core.replication;

/** Where a replica is in its life. Once it has joined its group, it also has a {@link Role}. */
enum Phase {
  NEW,

  /** It is reading its log, and applying what that knows to have committed. */
  REPLAYING,

  /** It waits until its {@link RestartGuard} has heard enough. */
  PROBING,

  JOINED,

  /** A snapshot is replacing its store. It votes, but takes no entries and does not campaign. */
  INSTALLING,

  /** It has met a broken {@link Invariant}. It sends, writes and deletes nothing more. */
  HALTED,

  CLOSED;

  Phase become(Phase next) {
    boolean allowed =
        switch (next) {
          case NEW -> false;
          case REPLAYING -> this == NEW;
          case PROBING -> this == REPLAYING;
          case JOINED -> this == PROBING || this == INSTALLING;
          case INSTALLING -> this == JOINED;
          case HALTED -> !over();
          case CLOSED -> true;
        };
    return Invariant.transition(this, next, allowed);
  }

  boolean over() {
    return this == HALTED || this == CLOSED;
  }
}
