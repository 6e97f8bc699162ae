package dev.skald.core.replication;

/** What a follower tells its leader that it is ready for. Sent by position. */
enum Readiness {
  /** It takes no entries for now. */
  FULL,

  /** It takes entries, but would not campaign. */
  FOLLOWING,

  /** It would campaign if asked, but would rather not. */
  RELUCTANT,

  WILLING;

  boolean electable() {
    return this == RELUCTANT || this == WILLING;
  }
}
