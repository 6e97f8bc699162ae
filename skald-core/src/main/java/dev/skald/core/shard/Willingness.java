package dev.skald.core.shard;

/** Whether a node wants to lead. One that does not still leads a shard that nobody else can. */
public enum Willingness {
  WILLING,
  /** It is slow, or an operator has told it to lead nothing. It yields to any willing peer. */
  RELUCTANT,
  /** It is about to stop, or its disk is failing. It yields to any peer. */
  LEAVING
}
