package dev.skald.core.channel;

import dev.skald.core.cluster.Topology;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;

/**
 * Which of its receiver's channels a parcel is on.
 *
 * @param end where the hashes that the channel carries end, or {@link #UNSTATED}. It shows a
 *     receiver that it has lost a split, since each half's parcels are numbered apart.
 * @param patient whether its receipt may {@linkplain PiggybackWaits linger}
 */
public record Addressee(Lane lane, int end, boolean patient) {
  /** No range ends later. */
  static final int UNSTATED = Topology.HASHES;

  /** Set in the lane's byte if an end follows. */
  private static final int HAS_END = 0x80;

  /** Set in the lane's byte, from format 6 on. */
  private static final int PATIENT = 0x40;

  private static final Lane[] LANES = Lane.values();

  public static Addressee read(Input in) {
    int first = in.u8();
    int lane = first & ~(HAS_END | PATIENT);
    if (lane >= LANES.length) {
      throw new MalformedException("a parcel is in no lane");
    }
    return new Addressee(
        LANES[lane], (first & HAS_END) == 0 ? UNSTATED : in.i32(), (first & PATIENT) != 0);
  }

  Output writeTo(Output out) {
    int first = lane.ordinal() | (patient ? PATIENT : 0);
    return end == UNSTATED ? out.u8(first) : out.u8(first | HAS_END).i32(end);
  }
}
