package dev.skald.core.state;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Puts one {@link Resident}'s records into a leader's batches. Now and then it logs an image in
 * their place, which lets every replica forget the records before it.
 */
public final class Recorder<T extends Resident> {
  /** An image is due after this many times its own size in records. */
  private static final int RECORDS_FOR_AN_IMAGE = 4;

  /** Records hold users' data, so those of work that has ended are kept no longer than this. */
  private static final long OLDEST_RECORD_MILLIS = 4000;

  /** A check is due after this part of an image's size in records. */
  private static final int CHECKS_FOR_AN_IMAGE = 32;

  private static final long NONE = Long.MAX_VALUE;

  private final Resident.Kind kind;
  private final Supplier<T> empty;
  private final T work;
  private final int leastBytes;

  /** Replays each batch as it is sealed, if replays are checked. */
  private @Nullable T shadow;

  private int imageBytes;
  private long bytesSinceImage;
  private long bytesUntilCheck;
  private long imageDueAt = NONE;
  private boolean imageDue;

  /** Starts from the committed work. It logs no image for under {@code leastBytes} of records. */
  Recorder(Rows rows, Resident.Kind kind, Supplier<T> empty, int leastBytes, boolean checked) {
    this.kind = kind;
    this.empty = empty;
    this.leastBytes = leastBytes;
    work = rows.replay(kind, empty);
    shadow = checked ? rows.replay(kind, empty) : null;
    bytesSinceImage = rows.streams().bytesSinceImage(kind);
  }

  public T work() {
    return work;
  }

  public void tick(long millis) {
    if (bytesSinceImage > 0) {
      imageDueAt = Math.min(imageDueAt, millis + OLDEST_RECORD_MILLIS);
      imageDue |= millis >= imageDueAt;
    }
  }

  int weight() {
    return work.weight() + (imageDue ? 1 : 0);
  }

  /** Adds its section to the batch, and returns its size if that is an image, or else 0. */
  int seal(Output batch, boolean roomForImage) {
    if (weight() == 0) {
      return 0;
    }
    Output records = work.records();
    bytesSinceImage += records.size();
    imageDue |= bytesSinceImage > Math.max(leastBytes, (long) RECORDS_FOR_AN_IMAGE * imageBytes);
    boolean image = imageDue && roomForImage;
    check(records, image);
    if (image) {
      records.clear();
      work.recordImage();
      imageBytes = records.size();
      bytesSinceImage = 0;
      imageDueAt = NONE;
      imageDue = false;
      shadow = shadow == null ? null : empty.get();
      check(records, true);
    }
    RecordStreams.write(batch, kind, image, records);
    records.release();
    return image ? imageBytes : 0;
  }

  private void check(Output records, boolean now) {
    if (shadow != null) {
      bytesUntilCheck -= records.size();
      if (now || bytesUntilCheck <= 0) {
        bytesUntilCheck = work.recordCheck() / CHECKS_FOR_AN_IMAGE;
      }
      shadow.replayAll(new Input(records.array(), 0, records.size()));
    }
  }
}
