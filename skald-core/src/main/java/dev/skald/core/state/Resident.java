package dev.skald.core.state;

import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * One kind of running work, held as plain objects in a leader's memory.
 *
 * <p>Each transition is one method of a subclass, which writes its {@link #record} and makes its
 * change. {@link #replay} decodes a record and calls that same method. So a transition runs no
 * application code, touches no row, reads no clock and draws no random number. What need not
 * outlast the leader may hang beside the objects, and is left out of the records.
 */
public abstract class Resident {
  /** Holds a hash of the leader's image, which a replay that has come this far must have too. */
  private static final int CHECK = 0;

  /** Each has a stream of records to itself. Stored by position: add only at the end. */
  public enum Kind {
    CHANNELS,
    INBOX_MARKS,
    STEP_KEYS,
    SAGAS,
    CALLS
  }

  private Output records = new Output(256);
  private int deferredBytes;

  /** Starts a record in the open batch. Its {@code tag} is from 1 to 255. */
  protected final Output record(int tag) {
    return records.u8(tag);
  }

  /** Reads the rest of one record and makes its transition. It must not keep {@code in}'s array. */
  protected abstract void replay(int tag, Input in);

  /**
   * Writes the records that would rebuild all this work from nothing, and changes nothing. Equal
   * work must give equal bytes.
   */
  protected abstract void recordImage();

  /** Has {@link #recordDeferred} called before the batch is sealed, for about that many bytes. */
  protected final void defer(int bytes) {
    deferredBytes += bytes;
  }

  /** Writes the records that were put off, so that a batch has one for many changes, or none. */
  protected void recordDeferred() {}

  final int weight() {
    return records.size() + deferredBytes;
  }

  /** All of the open batch's records. The caller clears them. */
  final Output records() {
    if (deferredBytes > 0) {
      recordDeferred();
      deferredBytes = 0;
    }
    return records;
  }

  final void replayAll(Input in) {
    while (in.remaining() > 0) {
      int tag = in.u8();
      if (tag != CHECK) {
        replay(tag, in);
        records().clear();
      } else if (in.i64() != hash(image())) {
        throw new IllegalStateException(
            "A replay of " + getClass().getSimpleName() + " differs from its leader's state");
      }
    }
  }

  /** Has every replay compare itself with the present state, and returns the size of that. */
  final int recordCheck() {
    Output image = image();
    record(CHECK).i64(hash(image));
    return image.size();
  }

  private Output image() {
    Output open = records;
    Output image = new Output(256);
    records = image;
    recordImage();
    records = open;
    return image;
  }

  private static long hash(Output image) {
    return Bytes.hash(image.array(), 0, image.size());
  }
}
