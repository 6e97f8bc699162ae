package dev.skald.core.port;

/** A place in a shard's log. The order is Raft's: the greater log is the more up to date. */
public record Position(int term, long index) implements Comparable<Position> {
  /** Before the first entry. */
  public static final Position NONE = new Position(0, 0);

  @Override
  public int compareTo(Position other) {
    return term != other.term
        ? Integer.compare(term, other.term)
        : Long.compare(index, other.index);
  }

  public Position least(Position other) {
    return compareTo(other) <= 0 ? this : other;
  }

  public Position greatest(Position other) {
    return compareTo(other) >= 0 ? this : other;
  }
}
