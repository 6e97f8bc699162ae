package dev.skald.core.saga;

import dev.skald.core.digest.RequestDigest;
import dev.skald.core.identity.OldKeys;
import dev.skald.core.journal.Head;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.legacyjson.OldHeader;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * Translates a saga's row from formats 1 to 3 into today's, as it is read. A migration would
 * lengthen the upgrade's stop by rewriting a day of outcomes, nearly all of which expire unread.
 */
final class OldSagaRow {
  /** Added to the status in the rows of later formats. */
  static final int LATER_FORMAT = 0x80;

  private static final int FIRST_ENDED_STATUS = 3;

  // What format 3 added to a running saga's row.
  private static final int HAS_MEANINGS = 2;
  private static final int HAS_TIME_OUTS = 4;
  private static final int MARKED = 8;

  private record Signal(int step, String name, long fingerprint) {}

  private final Input in;
  private final long fingerprint;
  private final Head journal;
  private final String failedStep;
  private final String reason;
  private final byte[] result;
  private final List<Signal> signals;

  /** The second halves of the digests: the start's, and then each signal's. */
  private final long[] meanings;

  private OldSagaRow(Input in) {
    this.in = in;
    fingerprint = in.i64();
    journal = Head.read(in);
    failedStep = in.string();
    reason = in.string();
    result = in.bytes();
    signals = in.list(each -> new Signal(each.varint(), each.string(), each.i64()));
    meanings = new long[1 + signals.size()];
  }

  /** Takes what follows the status, and gives the same in today's form, with no part left out. */
  static Input translate(int status, Input in) {
    OldSagaRow old = new OldSagaRow(in);
    return new Input((status >= FIRST_ENDED_STATUS ? old.ended() : old.running()).toBytes());
  }

  private Output ended() {
    boolean hasTimes = in.remaining() > 0; // From format 2.
    long startedAt = hasTimes ? in.varlong() : 0;
    long took = hasTimes ? in.varlong() : 0;
    boolean purged = in.remaining() > 0 && in.bool();
    if (in.remaining() > 0) {
      readMeanings();
    }
    int version = in.remaining() > 0 ? in.varint() : 0; // From format 3.
    return begin(startedAt, took, version != 0 ? 3 : hasTimes ? 2 : 1, purged).varint(version);
  }

  private Output running() {
    long nonce = in.i64();
    SagaModel.Terms terms = SagaModel.Terms.read(in);
    long startedAt = in.varlong();
    long phaseAt = in.varlong();
    byte[] progress = readProgress();
    int flags = in.remaining() > 0 ? in.u8() : 0;
    if ((flags & HAS_MEANINGS) != 0) {
      readMeanings();
    }
    in.skip((flags & HAS_TIME_OUTS) != 0 ? Long.BYTES : 0);
    int epoch = (flags & MARKED) != 0 ? OldKeys.readMark(in) : 0;
    byte[] deferred = in.raw(in.remaining());

    Output out = begin(startedAt, phaseAt - startedAt, 0, false);
    terms.writeTo(out.i64(nonce));
    return out.raw(progress).varint(0).varint(epoch).bool(deferred.length > 0).raw(deferred);
  }

  /** The fields from the timer's time to the trace, which have not changed. */
  private byte[] readProgress() {
    int start = in.position();
    skipNumbers(3);
    for (int branches = in.count(); branches > 0; branches--) {
      skipNumbers(3);
      Address.read(in);
      skipNumbers(4);
      in.string();
    }
    in.string();
    skipNumbers(4);
    in.string();
    return in.since(start);
  }

  private void skipNumbers(int count) {
    for (int i = 0; i < count; i++) {
      in.varlong();
    }
  }

  private void readMeanings() {
    for (int i = 0; i < meanings.length; i++) {
      meanings[i] = in.i64();
    }
  }

  /** {@code endedIn} is the format in which it ended, or 0. */
  private Output begin(long startedAt, long untilPhase, int endedIn, boolean purged) {
    Output out = new Output(256);
    journal.writeTo(RequestDigest.ofEarlierRelease(fingerprint, meanings[0]).writeTo(out));
    out.varint(startedAt).varint(untilPhase).string(failedStep).string(reason);
    writeResult(out, endedIn);
    out.bool(purged).varint(signals.size());
    for (int i = 0; i < signals.size(); i++) {
      Signal signal = signals.get(i);
      out.varint(signal.step).string(signal.name);
      RequestDigest.ofEarlierRelease(signal.fingerprint, meanings[1 + i]).writeTo(out);
    }
    return out;
  }

  /**
   * A result may begin with {@code "@version"}. In format 1 that is the application's own key. In
   * format 3 it counts a record's migrations, since the application's key was escaped. In format 2
   * it may be either.
   */
  private void writeResult(Output out, int format) {
    if (result.length == 0) {
      out.bytes(result);
      return;
    }
    // A record with no migrations had no count, so a 0 is the application's in any format.
    int count = OldHeader.versionOf(result, OldHeader.Form.MESSAGE);
    out.bytes(
        count > 0 && format == 3
            ? Stored.withVersion(Stored.shownAs(Bytes.EMPTY, OldHeader.untagged(result)), count)
            : Stored.shownAs(Bytes.EMPTY, result));
    out.varint(0).bool(count > 0 && format == 2);
  }
}
