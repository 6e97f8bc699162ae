package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
   * Gives the JSON object that shows the state, with the fields that were kept at its end. No
   * stored value may stand for a name that it has, or for one of those that are {@code derived}.
   */
  public byte[] addKeptTo(byte[] shown, List<String> derived) {
    if (shown[0] != '{') {
      return shown;
    }
    Map<String, String> added = members(("{" + kept + "}").getBytes(UTF_8));
    added.keySet().removeAll(members(shown).keySet());
    derived.forEach(added::remove);
    StringBuilder json = new StringBuilder(new String(shown, 0, shown.length - 1, UTF_8));
    for (String member : added.values()) {
      json.append(json.length() > 1 ? "," : "");
      member.chars().filter(c -> !Marker.is(c)).forEach(c -> json.append((char) c));
    }
    return json.append('}').toString().getBytes(UTF_8);
  }

  /** Each member's text, by its name. Values are not parsed, since a parser may reject them. */
  private static Map<String, String> members(byte[] object) {
    Map<String, String> members = new LinkedHashMap<>();
    ValueReader in = new ValueReader(object, 1, object.length, null);
    for (boolean first = true; in.hasMember(first, '}'); first = false) {
      int from = in.position();
      String name = in.name();
      for (int depth = 0; depth > 0 || (in.peek() != ',' && in.peek() != '}'); ) {
        switch (in.next()) {
          case '{', '[' -> depth++;
          case '}', ']' -> depth--;
          case '"' -> skipString(in);
          default -> {}
        }
      }
      members.put(name, in.textSince(from));
    }
    return members;
  }

  private static void skipString(ValueReader in) {
    for (int next = in.next(); next != '"'; next = in.next()) {
      if (next == '\\') {
        in.next();
      }
    }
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
