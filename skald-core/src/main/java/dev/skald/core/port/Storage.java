package dev.skald.core.port;

/** A node's data folder. What it opens is used on the given loop, and calls back there. */
public interface Storage {
  /** Opens a replica's share of the node's log, which is empty if the disk has none. */
  Log openLog(int shard, Loop loop);

  /** Opens a replica's store, which is empty if the disk has none or it is damaged. */
  Store openStore(int shard, Loop loop);
}
