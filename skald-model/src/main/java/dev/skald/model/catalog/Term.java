package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What an index files an object or a saga under: the index's id, and 128 bits of the SHA-256 of its
 * values. The values themselves are not stored.
 *
 * @param rank the owner's place in an ordered index, as {@link Ranks} spells it, or empty
 * @param amount what the owner adds to the sum, or null if the index keeps no totals
 */
public record Term(long index, long high, long low, String rank, @Nullable Long amount) {
  /** A term's entries lie at this many hashes, evenly spaced, so that no shard has them all. */
  public static final int BUCKETS = 8;

  public Term(long index, long high, long low) {
    this(index, high, low, "", null);
  }

  static Term of(long index, List<String> values) {
    Output out = new Output(64).i64(index);
    values.forEach(out::string);
    byte[] digest = Sha256.of(out.toBytes());
    return new Term(index, Bytes.getLong(digest, 0), Bytes.getLong(digest, Long.BYTES));
  }

  public static Term read(Input in) {
    return new Term(in.i64(), in.i64(), in.i64());
  }

  public Term with(String rank, @Nullable Long amount) {
    return new Term(index, high, low, rank, amount);
  }

  /** Whether it has neither a rank nor an amount. */
  public boolean isPlain() {
    return rank.isEmpty() && amount == null;
  }

  /** Whether they differ in nothing but their amounts. */
  public boolean hasPlaceOf(Term other) {
    return index == other.index
        && high == other.high
        && low == other.low
        && rank.equals(other.rank);
  }

  /** What an ordered index files its reversed entries under. */
  public Term reversed() {
    return new Term(index, high, ~low);
  }

  /** A plain term that differs for each rank, by which an owner confirms an entry. */
  public Term claim() {
    byte[] spelt = rank.getBytes(US_ASCII);
    return new Term(index, high, rank.isEmpty() ? low : low ^ Bytes.hash(spelt, 0, spelt.length));
  }

  /** Writes neither its rank nor its amount. */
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
