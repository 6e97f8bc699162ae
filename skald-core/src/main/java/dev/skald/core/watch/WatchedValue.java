package dev.skald.core.watch;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.util.HexFormat;

/**
 * What a read of one object or saga gives, and where in its life that is. Its version has two
 * halves: a digest of the answer, and one of that and the place. So any leader can compare a
 * version with the present, and none shows a hidden field.
 */
public final class WatchedValue {
  private static final int HALF_BYTES = 8;
  private static final String VERSION_FIELD = "\"version\":\"";

  /** More than all that {@link #answerAfter} adds to a read. */
  private static final int TAIL_BYTES = 128;

  private final Response read;
  private final long history;
  private final long began;
  private final long turns;
  private final boolean unseenChanges;
  private final String content;
  final String version;

  /**
   * @param began tells this journal of {@code turns} entries from others of the same key
   * @param unseenChanges whether it may have changed, with no entry, while nobody looked
   */
  WatchedValue(Response read, long history, long began, long turns, boolean unseenChanges) {
    this.unseenChanges = unseenChanges;
    this.read = read;
    this.history = history;
    this.began = began;
    this.turns = turns;
    content = digest(read.body());
    version = versionAt(turns, content);
  }

  /** Whether whoever has seen that version would learn nothing from this. */
  boolean repeats(String seen) {
    return seen.startsWith(content) && follows(seen);
  }

  /** Whether no other value can lie between that version and this. */
  private boolean follows(String seen) {
    return seen.equals(version) || (!unseenChanges && isAt(turns - 1, seen));
  }

  /** Whether no turn does, whatever that version showed. */
  boolean hasPlaceOf(String seen) {
    return isAt(turns, seen);
  }

  private boolean isAt(long turn, String seen) {
    return seen.length() == version.length()
        && seen.equals(versionAt(turn, seen.substring(0, content.length())));
  }

  Response answerAfter(String seen) {
    if (!read.code().succeeded()) {
      return read;
    }
    JsonObject answer = JsonObject.of(read.body()).text("version", version);
    boolean skipped = !seen.isEmpty() && !follows(seen);
    return Response.ok((skipped ? answer.json("skipped", Json.write(true)) : answer).toBytes());
  }

  /** The version at the end of such an answer. The application's value before it is not parsed. */
  public static String versionIn(byte[] answer) {
    int length = Math.min(answer.length, TAIL_BYTES);
    String tail = new String(answer, answer.length - length, length, ISO_8859_1);
    int field = tail.lastIndexOf(VERSION_FIELD);
    if (field < 0) {
      throw new IllegalArgumentException("a watch's answer has no version");
    }
    int from = field + VERSION_FIELD.length();
    return tail.substring(from, tail.indexOf('"', from));
  }

  private String versionAt(long turn, String shown) {
    Output place = new Output(64).string(shown).i64(history).i64(turn == 0 ? 0 : began).i64(turn);
    return shown + digest(place.finish());
  }

  private static String digest(byte[] bytes) {
    return HexFormat.of().formatHex(Sha256.of(bytes), 0, HALF_BYTES);
  }
}
