package dev.skald.core.replication;

/** How much longer a follower takes to answer its leader than the other followers do. */
public enum Lag {
  NONE,
  /** Clearly longer, as an ordinary difference between hosts or links may explain. */
  SOME,
  /** Over twice as long. */
  MUCH,
  /** The same, by a leader that is too busy to take the follower's shards. */
  MUCH_BESIDE_BUSY
}
