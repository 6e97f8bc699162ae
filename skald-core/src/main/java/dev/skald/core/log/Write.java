package dev.skald.core.log;

import dev.skald.core.port.Log;
import dev.skald.core.wire.Bytes;

/**
 * One record of the log.
 *
 * @param detail an entry's previous term, or the vote that goes with a term
 */
record Write(
    Kind kind, int shard, int term, int detail, long index, long committed, byte[] payload) {
  /** Stored by position. */
  enum Kind {
    OPENING,
    ENTRY,
    TERM,
    CLEAR
  }

  static Write opening(byte[] payload) {
    return new Write(Kind.OPENING, 0, 0, 0, 0, 0, payload);
  }

  static Write entry(int shard, Log.Entry entry, long committed) {
    return new Write(
        Kind.ENTRY,
        shard,
        entry.term(),
        entry.previousTerm(),
        entry.index(),
        committed,
        entry.payload());
  }

  static Write term(int shard, int term, int vote) {
    return new Write(Kind.TERM, shard, term, vote, 0, 0, Bytes.EMPTY);
  }

  static Write clear(int shard) {
    return new Write(Kind.CLEAR, shard, 0, 0, 0, 0, Bytes.EMPTY);
  }

  /** The bytes that it takes in a frame. */
  int size() {
    return LogFormat.RECORD_HEADER + payload.length;
  }
}
