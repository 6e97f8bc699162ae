package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one turn has read, from its state and its collections, that this build has no field for. */
public final class UnknownFields {
  static final int MAX_SHOWN = 300;

  /** The unknown fields at the state's top level, which are written back with it. */
  String kept = "";

  private @Nullable String lost;

  /** Notes something that has nowhere to be kept, unless {@code what} is null. */
  void lose(@Nullable String what) {
    lost = lost == null ? what : lost;
  }

  public boolean anyLost() {
    return lost != null;
  }

  public boolean anyKept() {
    return !kept.isEmpty();
  }

  /**
   * Gives the JSON object that shows the state, with the fields that were kept at its end.
   *
   * @param taken names that have a meaning in this build, which no stored value may stand for
   */
  public byte[] addKeptTo(byte[] shown, Predicate<String> taken) {
    if (shown[0] != '{') {
      return shown;
    }
    StringBuilder json = new StringBuilder(new String(shown, 0, shown.length - 1, UTF_8));
    byte[] members = (kept + "}").getBytes(UTF_8);
    ValueReader in = new ValueReader(members, 0, members.length, null);
    for (boolean first = true; in.hasMember(first, '}'); first = false) {
      int from = in.position();
      String name = in.name();
      RawCoder.ANY.read(in);
      if (!taken.test(name)) {
        json.append(json.length() > 1 ? "," : "");
        in.textSince(from).chars().filter(c -> !Marker.is(c)).forEach(c -> json.append((char) c));
      }
    }
    return json.append('}').toString().getBytes(UTF_8);
  }

  /** Stops a turn whose write could erase something, or whose refusal may come of its absence. */
  public void requireNoneLost() {
    if (lost != null) {
      throw new UnreadableException(
          Excerpt.of(lost, MAX_SHOWN)
              + ", which a write would erase. Deploy a build that has it, or add a migration");
    }
  }

  /** Stops a migration from dropping a field unseen. */
  void requireNone() {
    if (lost != null) {
      throw new UnreadableException(Excerpt.of(lost, MAX_SHOWN));
    } else if (!kept.isEmpty()) {
      String first = kept.substring(0, kept.indexOf("\":") + 1);
      throw new UnreadableException(
          "the state lacks the stored field " + Excerpt.of(first, MAX_SHOWN));
    }
  }
}
