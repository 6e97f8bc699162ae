package dev.skald.model.catalog;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.util.List;

/**
 * What an index files an object or a saga under: the index's id, and 128 bits of the SHA-256 of its
 * values. The values themselves are not stored.
 */
public record Term(long index, long high, long low) {
  /** A term's entries lie at this many hashes, evenly spaced, so that no shard has them all. */
  public static final int BUCKETS = 8;

  static Term of(long index, List<String> values) {
    Output out = new Output(64).i64(index);
    values.forEach(out::string);
    byte[] digest = Sha256.of(out.toBytes());
    return new Term(index, Bytes.getLong(digest, 0), Bytes.getLong(digest, Long.BYTES));
  }

  public static Term read(Input in) {
    return new Term(in.i64(), in.i64(), in.i64());
  }

  public Output writeTo(Output out) {
    return out.i64(index).i64(high).i64(low);
  }

  public int hashOf(int bucket) {
    return ((int) high + bucket * (Address.HASHES / BUCKETS)) & (Address.HASHES - 1);
  }

  /** Where its entry for that object or saga lies. */
  public int hashFor(Address owner) {
    return hashOf(owner.hash() % BUCKETS);
  }
}
