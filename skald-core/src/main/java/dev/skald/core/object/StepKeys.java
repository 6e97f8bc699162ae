package dev.skald.core.object;

import dev.skald.core.context.BatchContext;
import dev.skald.core.object.ResidentKeys.ResidentKey;
import dev.skald.core.object.StepRecord.StepId;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Resident;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * What each step did to its object, kept under the step's key until its saga frees the key. A key
 * is resident at first. One that grows old, or finds memory short, spills to a row and stays one.
 */
final class StepKeys {
  private static final long RESIDENT_MILLIS = 5000;
  private static final int MOST_SPILLED_AT_A_TICK = 1024;

  final ResidentKeys resident;

  private final BatchContext context;
  private final SpilledKeys spilled;
  private final long electedAt;
  private final Output scratch = new Output(256);

  StepKeys(BatchContext context) {
    this.context = context;
    resident = context.resident(Resident.Kind.STEP_KEYS, ResidentKeys::new);
    spilled = new SpilledKeys(context.rows, Math.max(64, context.mostResidentBytes / 4));
    electedAt = context.passed();
    context.beforeSplit(() -> spillDownTo(0));
  }

  @Nullable StepRecord find(StepId id) {
    ResidentKey key = resident.find(id);
    return key != null ? StepRecord.read(key.encoded()) : spilled.find(id);
  }

  boolean mayHaveRow(StepId id) {
    return resident.find(id) == null && spilled.mayHave(id);
  }

  /** The key must be new. */
  void add(StepId id, StepRecord step) {
    resident.add(id, encode(step), context.passed());
    spillDownTo(context.mostResidentBytes);
  }

  /** The key must have been found. */
  void replace(StepId id, StepRecord step) {
    byte[] encoded = encode(step);
    if (!resident.change(id, encoded)) {
      spilled.replace(id, encoded);
    }
  }

  private byte[] encode(StepRecord step) {
    byte[] bytes = step.writeTo(scratch.clear()).toBytes();
    scratch.release();
    return bytes;
  }

  void remove(StepId id) {
    if (!resident.drop(id)) {
      spilled.remove(id);
    }
  }

  /** Whether any step on {@code object} may still be undone. It fails if it can't yet tell. */
  boolean anyUndoable(Address object) throws Failure {
    for (ResidentKey key : resident.at(object.hash())) {
      if (object.equals(StepRecord.read(key.encoded()).object())) {
        return true;
      }
    }
    return spilled.anyUndoable(object);
  }

  void tick() {
    spilled.countSome();
    for (int n = 0; n < MOST_SPILLED_AT_A_TICK && oldestIsDue(); n++) {
      spillOldest();
    }
  }

  private boolean oldestIsDue() {
    return resident.bytes() > 0
        && context.passed() - Math.max(electedAt, resident.oldest().since) >= RESIDENT_MILLIS
        && context.batch.hasRoomFor(WorkClass.NEW);
  }

  private void spillDownTo(int bytes) {
    while (resident.bytes() > bytes) {
      spillOldest();
    }
  }

  private void spillOldest() {
    ResidentKey oldest = resident.oldest();
    resident.drop(oldest.id());
    spilled.add(oldest.id(), oldest.encoded());
  }
}
