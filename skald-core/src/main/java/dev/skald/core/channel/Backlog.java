package dev.skald.core.channel;

import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Input;

/**
 * What outlasts a channel's leader: its numbers, and its unconfirmed parcels. The latest parcels
 * are resident, and any before them have spilled to rows. Only {@link Backlogs} changes it.
 */
final class Backlog {
  /** Names it in records. */
  final int slot;

  final ParcelBuffer resident = new ParcelBuffer();
  ChannelSpec spec;

  // Parcels before `confirmed` are gone, and `next` is unused. Those in between hold `bytes`.
  long confirmed;
  long next;
  long bytes;

  /** The first parcel that no record holds. */
  long unlogged;

  /** Whether the open batch has changed it. */
  boolean changed;

  Backlog(int slot, ChannelSpec spec) {
    this.slot = slot;
    this.spec = spec;
  }

  long firstResident() {
    return next - resident.count();
  }

  /** Its messages, which are valid until the next change. */
  Input parcel(long number, Rows rows) {
    return number >= firstResident()
        ? resident.get((int) (number - firstResident()))
        : new Input(rows.require(spec.rowOf(number), Row.Raw::read).bytes());
  }

  /** Whether it shares that spilled parcel with {@code other}, and has yet to have it confirmed. */
  boolean needs(long number, Backlog other) {
    return number >= confirmed
        && spec.lane() == other.spec.lane()
        && spec.shared().contains(number)
        && spec.ownerOf(number) == other.spec.ownerOf(number);
  }
}
