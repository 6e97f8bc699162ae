package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.core.state.LinkedTable;
import dev.skald.core.state.Resident;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A shard's calls that are new, or on their first attempt. A call is usually asked for and marked
 * in one batch, so each is logged whole, once for every batch that changes it.
 */
final class ResidentCalls extends Resident {
  private static final int KEPT = 1;
  private static final int GONE = 2;

  /** What a record has beside its call's {@link Call#weight}, roughly. */
  private static final int RECORD_BYTES = 96;

  private static final CallQueue[] QUEUES = CallQueue.values();

  private final LinkedTable<Slot> slots = new LinkedTable<>();
  private final List<Slot> changed = new ArrayList<>();
  private long lastNumber;
  private long bytes;

  /** The oldest first, which is in order of number. */
  Iterable<Slot> all() {
    return slots;
  }

  boolean isEmpty() {
    return slots.isEmpty();
  }

  Slot oldest() {
    return slots.oldest();
  }

  @Nullable Slot get(long number) {
    Slot slot = slots.firstInBucket((int) number);
    while (slot != null && slot.number != number) {
      slot = slot.nextInBucket();
    }
    return slot;
  }

  long lastNumber() {
    return lastNumber;
  }

  /** The size of an image, roughly. */
  long bytes() {
    return bytes;
  }

  Slot add(String service, CallQueue queue, long due, Call call) {
    return add(new Slot(service, lastNumber + 1, queue, due, call));
  }

  private Slot add(Slot slot) {
    lastNumber = slot.number;
    slots.add(slot);
    noteChange(slot);
    return slot;
  }

  void change(Slot slot, CallQueue queue, long due, Call call) {
    slot.queue = queue;
    slot.due = due;
    slot.call = call;
    noteChange(slot);
  }

  void remove(Slot slot) {
    slots.remove(slot);
    bytes -= slot.bytes;
    slot.changed = false;
    if (slot.logged) {
      record(GONE).varint(slot.number);
    }
  }

  private void noteChange(Slot slot) {
    int bytesBefore = slot.bytes;
    int after = bytesOf(slot);
    slot.bytes = after;
    bytes += after - bytesBefore;
    defer(slot.changed ? Math.max(0, after - bytesBefore) : after);
    if (!slot.changed) {
      slot.changed = true;
      changed.add(slot);
    }
  }

  private static int bytesOf(Slot slot) {
    return RECORD_BYTES + slot.call.weight() + slot.call.trace().length();
  }

  @Override
  protected void recordDeferred() {
    for (Slot slot : changed) {
      if (slot.changed) {
        recordWhole(slot);
        slot.changed = false;
        slot.logged = true;
      }
    }
    changed.clear();
  }

  @Override
  protected void recordImage() {
    all().forEach(this::recordWhole);
  }

  private void recordWhole(Slot slot) {
    slot.call.writeTo(
        record(KEPT)
            .varint(slot.number)
            .string(slot.service)
            .u8(slot.queue.ordinal())
            .varint(slot.due));
  }

  @Override
  protected void replay(int tag, Input in) {
    long number = in.varlong();
    Slot known = get(number);
    switch (tag) {
      case KEPT -> {
        Slot slot = new Slot(in.name(), number, in.oneOf(QUEUES), in.varlong(), Call.read(in));
        if (known == null) {
          add(slot);
        } else {
          change(known, slot.queue, slot.due, slot.call);
        }
      }
      case GONE -> remove(requireNonNull(known));
      default -> throw new MalformedException("no record of a call has the tag " + tag);
    }
  }
}
