package dev.skald.core.port;

import java.nio.LongBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node's data folder. What it opens is used on the given loop, and calls back there. */
public interface Storage {
  int RUNNING_WORK_LONGS = 512;

  /**
   * Memory of {@link #RUNNING_WORK_LONGS} that the next process finds as this one left it, though
   * perhaps not after a loss of power. Call it once. Any thread may use the result.
   */
  LongBuffer runningWork();

  /** Opens a replica's share of the node's log, which is empty if the disk has none. */
  Log openLog(int shard, Loop loop);

  /** Opens a replica's store, which is empty if the disk has none or it is damaged. */
  Store openStore(int shard, Loop loop);

  /** The shards that had a store, or anything in the log, when the disk was opened. */
  List<Integer> found();

  /**
   * Whether the disk has been opened without a log, by this process or an earlier one, and has not
   * been {@link #refilled} since. A replica with nothing may then have lost what it acknowledged.
   */
  boolean refilling();

  /** Says that the node holds all that it should. A crash soon afterwards may undo that. */
  void refilled();

  /** Whether the disk may lack the room for the log to go on. It asks the file system. */
  boolean full();

  /** Closes and deletes an open store, once its work is done. It may be opened after that. */
  void dropStore(int shard, Loop loop, Runnable done);

  /** What {@link #saveMap} last saved, or null if there is nothing. */
  byte @Nullable [] loadMap();

  /** Replaces the node's copy of the map atomically and durably, trying until it can. */
  void saveMap(byte[] map, Loop loop, Runnable done);

  /** What {@link #saveHistory} or {@link #setAside} last saved, or null if there is nothing. */
  byte @Nullable [] loadHistory();

  /** As {@link #saveMap}, for the name of the history that the disk's data belongs to. */
  void saveHistory(byte[] history, Loop loop, Runnable done);

  /**
   * Durably arranges that the disk has nothing but {@code history} when it is next opened. Its
   * logs, stores and map are kept out of the way.
   */
  void setAside(byte[] history, Loop loop, Runnable done);
}
