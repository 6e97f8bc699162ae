package dev.skald.core.saga;

import dev.skald.core.digest.RequestDigest;
import dev.skald.core.journal.Head;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/** A saga's outcome, which is all that is stored of it from its end until it expires. */
final class EndedSaga extends SagaRow {
  /** The most in the row of a saga that has ended with no result, reason or signal. */
  private static final int BARE_OUTCOME_BYTES = 64 + RequestDigest.MAX_BYTES;

  long expiresAt;

  /** Its plan's version, or 0 if it ended before format 3. */
  int version;

  SagaResult result = SagaResult.NONE;
  boolean purged;

  /** Null unless an index reads the saga's input. It comes last in the row. */
  @Nullable KeptInput keptInput;

  /** The row keeps the flags that the saga had while it ran, though no reader needs them. */
  int flags = NO_RARITIES;

  EndedSaga(Address address) {
    super(address);
  }

  EndedSaga(RunningSaga saga, SagaResult result, long now, long expiresAt) {
    super(saga);
    this.result = result;
    this.expiresAt = expiresAt;
    phaseAt = Math.max(startedAt, now); // Clocks can step back.
    version = saga.terms.version();
  }

  @Override
  EndedSaga current() {
    return this;
  }

  @Override
  long expiresAt() {
    return expiresAt;
  }

  @Override
  SagaResult result() {
    return result;
  }

  @Override
  boolean isPurged() {
    return purged;
  }

  /** Whether it completed with a result that was too large to keep. Since format 5. */
  boolean lacksResult() {
    return status == Status.COMPLETED && !reason.isEmpty();
  }

  /** Removes all but what tells a repeat from a new start. */
  void purge() {
    purged = true;
    keptInput = null;
    reason = "";
    result = SagaResult.NONE;
    journal = Head.NONE;
  }

  @Override
  void readRest(Input in, int flags) {
    this.flags = NO_RARITIES | (flags & BEFORE_STEPS_LANE);
    version = in.varint();
  }

  @Override
  public void writeTo(Output out) {
    writeShared(out.i64(expiresAt), flags);
    out.varint(version);
    if (keptInput != null) {
      keptInput.writeTo(out);
    }
  }

  @Override
  public int encodedSize(Output scratch) {
    int kept = keptInput == null ? 0 : PART_NUMBER_BYTES + keptInput.stored().length;
    return hasOutcome() ? super.encodedSize(scratch) : BARE_OUTCOME_BYTES + kept;
  }
}
