package dev.skald.core.channel;

import dev.skald.core.state.Resident;
import dev.skald.core.state.WorkInvariant;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;

/**
 * The {@link Backlog} of each of a shard's outgoing channels. A batch has one record for each that
 * it changes, with its numbers and its new parcels. So a parcel that is confirmed or spilled in the
 * batch that made it is in no record.
 */
public final class Backlogs extends Resident {
  private static final int SPEC = 1;
  private static final int PROGRESS = 2;

  /** Roughly what a record takes beside its parcels. */
  private static final int NUMBERS_BYTES = 12;

  private final List<Backlog> all = new ArrayList<>();
  private final List<Backlog> changed = new ArrayList<>();
  private long residentBytes;

  List<Backlog> all() {
    return all;
  }

  long residentBytes() {
    return residentBytes;
  }

  /** Adds a channel whose parcels from {@code confirmed} up to {@code next} are rows. */
  public void add(ChannelSpec spec, long confirmed, long next, long bytes) {
    define(all.size(), spec);
    setNumbers(all.getLast(), confirmed, next, bytes, 0);
  }

  void define(int slot, ChannelSpec spec) {
    if (slot == all.size()) {
      all.add(new Backlog(slot, spec));
    }
    Backlog backlog = at(slot);
    backlog.spec = spec;
    recordSpec(backlog);
  }

  void startParcel(Backlog backlog) {
    backlog.resident.start();
    backlog.next++;
    noteChange(backlog);
  }

  /** Adds to the last parcel, which must have been started in the open batch. Gives the bytes. */
  int append(Backlog backlog, Envelope message) {
    int added = backlog.resident.append(message);
    backlog.bytes += added;
    residentBytes += added;
    defer(added);
    return added;
  }

  /** Lets go of the parcels before {@code number}, which hold so many bytes. */
  void confirm(Backlog backlog, long number, long bytes) {
    WorkInvariant.CONFIRMED_IN_ORDER.check(
        number > backlog.confirmed && number <= backlog.next,
        "%d would be confirmed after %d",
        number,
        backlog.confirmed);
    int kept = (int) Math.min(backlog.resident.count(), backlog.next - number);
    setNumbers(backlog, number, backlog.next, backlog.bytes - bytes, kept);
  }

  /** The open batch has made rows of all its resident parcels. */
  void spilled(Backlog backlog) {
    setNumbers(backlog, backlog.confirmed, backlog.next, backlog.bytes, 0);
  }

  /** Makes it the backlog of another channel, which has carried nothing. */
  void replace(Backlog backlog, ChannelSpec spec) {
    define(backlog.slot, spec);
    setNumbers(backlog, 0, 0, 0, 0);
    backlog.unlogged = 0;
  }

  /** Only the last {@code kept} parcels stay resident. */
  private void setNumbers(Backlog backlog, long confirmed, long next, long bytes, int kept) {
    residentBytes -= backlog.resident.bytes();
    backlog.resident.keepLast(kept);
    residentBytes += backlog.resident.bytes();
    backlog.confirmed = confirmed;
    backlog.next = next;
    backlog.bytes = bytes;
    noteChange(backlog);
  }

  private void noteChange(Backlog backlog) {
    if (!backlog.changed) {
      backlog.changed = true;
      changed.add(backlog);
      defer(NUMBERS_BYTES);
    }
  }

  @Override
  protected void recordDeferred() {
    for (int i = 0; i < changed.size(); i++) {
      Backlog backlog = changed.get(i);
      recordProgress(backlog, backlog.unlogged);
      backlog.unlogged = backlog.next;
      backlog.changed = false;
    }
    changed.clear();
  }

  @Override
  protected void recordImage() {
    for (Backlog backlog : all) {
      recordSpec(backlog);
      recordProgress(backlog, 0);
    }
  }

  private void recordSpec(Backlog backlog) {
    backlog.spec.writeTo(record(SPEC).varint(backlog.slot));
  }

  /** The record holds the resident parcels from number {@code first} on. */
  private void recordProgress(Backlog backlog, long first) {
    ParcelBuffer resident = backlog.resident;
    int added = (int) Math.min(resident.count(), backlog.next - first);
    Output out =
        record(PROGRESS)
            .varint(backlog.slot)
            .varint(backlog.confirmed)
            .varint(backlog.next - backlog.confirmed)
            .varint(backlog.bytes)
            .varint(resident.count())
            .varint(added);
    for (int i = resident.count() - added; i < resident.count(); i++) {
      Input parcel = resident.get(i);
      out.varint(parcel.remaining()).raw(parcel.array(), parcel.position(), parcel.remaining());
    }
  }

  @Override
  protected void replay(int tag, Input in) {
    switch (tag) {
      case SPEC -> define(in.varint(), ChannelSpec.read(in));
      case PROGRESS -> replayProgress(at(in.varint()), in);
      default -> throw new MalformedException("unknown kind of record " + tag);
    }
  }

  private void replayProgress(Backlog backlog, Input in) {
    long confirmed = in.varlong();
    long next = confirmed + in.varlong();
    long bytes = in.varlong();
    int kept = in.varint();
    for (int added = in.count(); added > 0; added--) {
      int length = in.varint();
      backlog.resident.start().raw(in.array(), in.skip(length), length);
      residentBytes += length;
    }
    if (kept > backlog.resident.count()) {
      throw new MalformedException("a channel lacks some of its parcels");
    }
    setNumbers(backlog, confirmed, next, bytes, kept);
  }

  private Backlog at(int slot) {
    if (slot >= all.size()) {
      throw new MalformedException("there is no channel " + slot);
    }
    return all.get(slot);
  }
}
