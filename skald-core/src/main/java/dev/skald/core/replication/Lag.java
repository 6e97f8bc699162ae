package dev.skald.core.replication;

/** How much longer a follower takes to answer its leader than the other followers do. */
public enum Lag {
  NONE,
  /** Clearly longer, as an ordinary difference between hosts or links may explain. */
  SOME,
  /** Over twice as long. */
  MUCH
}
