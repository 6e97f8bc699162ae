package dev.skald.core.log;

import dev.skald.core.port.Log;
import dev.skald.model.wire.Bytes;

/**
 * One record of the log.
 *
 * @param detail an entry's previous term, a term's vote, a mark's value or an opening's layout
 */
record Write(
    Kind kind, int shard, int term, int detail, long index, long committed, byte[] payload) {
  /** Stored by position. */
  enum Kind {
    OPENING,
    ENTRY,
    TERM,
    /** Drops every entry. The log goes on after the index. */
    CLEAR,
    /** A new place for an entry. Unlike {@link #ENTRY}, it replaces no later one. */
    COPY,
    REBUILDING,
    /** A snapshot that ends at the index is about to replace the store. */
    SNAPSHOT
  }

  static Write opening(byte[] payload) {
    return new Write(Kind.OPENING, 0, 0, ShardIndex.LAYOUT, 0, 0, payload);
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

  static Write copy(int shard, Log.Entry entry) {
    return new Write(
        Kind.COPY, shard, entry.term(), entry.previousTerm(), entry.index(), 0, entry.payload());
  }

  static Write term(int shard, int term, int vote) {
    return new Write(Kind.TERM, shard, term, vote, 0, 0, Bytes.EMPTY);
  }

  static Write clear(int shard, long index) {
    return new Write(Kind.CLEAR, shard, 0, 0, index, 0, Bytes.EMPTY);
  }

  static Write rebuilding(int shard, boolean rebuilding) {
    return new Write(Kind.REBUILDING, shard, 0, rebuilding ? 1 : 0, 0, 0, Bytes.EMPTY);
  }

  static Write snapshot(int shard, long index) {
    return new Write(Kind.SNAPSHOT, shard, 0, 0, index, 0, Bytes.EMPTY);
  }

  /** The bytes that it takes in a frame. */
  int size() {
    return LogFormat.RECORD_HEADER + payload.length;
  }
}
