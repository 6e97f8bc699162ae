package dev.skald.testkit.storage;

/** Copies simulated stores, for {@link SimStorage#putStore}. */
public final class Exports {
  private Exports() {}

  public static byte[] of(SimStorage disk, int shard) {
    StoreContents contents = new StoreContents();
    contents.rows.putAll(disk.rows(shard));
    contents.position = disk.position(shard);
    return contents.encode();
  }
}
