package dev.skald.model.catalog;

import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The W3C trace context of a sampled request, which its work passes on.
 *
 * @param parent the value of {@code traceparent}, or empty if the request is not traced
 * @param state the value of {@code tracestate}, or empty
 */
public record TraceContext(String parent, String state) {
  public static final String PARENT = "traceparent";
  public static final String STATE = "tracestate";
  public static final TraceContext NONE = new TraceContext("", "");

  /** As much as the W3C asks every system to pass on. */
  private static final int MOST_STATE_CHARS = 512;

  private static final Pattern SAMPLED =
      Pattern.compile("00-(?!0{32})[0-9a-f]{32}-(?!0{16})[0-9a-f]{16}-[0-9a-f][13579bdf]");
  private static final Pattern PRINTABLE = Pattern.compile("[\\t -~]*");

  /**
   * From a caller's headers. As the W3C says, what is not valid is ignored, and a long state loses
   * whole entries from its end.
   */
  public static TraceContext of(@Nullable String parent, @Nullable String state) {
    if (parent == null || !SAMPLED.matcher(parent).matches()) {
      return NONE;
    }
    String kept = state == null ? "" : state;
    if (kept.length() > MOST_STATE_CHARS) {
      kept = kept.substring(0, Math.max(0, kept.lastIndexOf(',', MOST_STATE_CHARS)));
    }
    return new TraceContext(parent, PRINTABLE.matcher(kept).matches() ? kept.strip() : "");
  }

  /** Reads what {@link #text} gave. */
  public static TraceContext fromText(String text) {
    int space = text.indexOf(' ');
    return space < 0
        ? new TraceContext(text, "")
        : new TraceContext(text.substring(0, space), text.substring(space + 1));
  }

  /** Both values as one text, as requests and rows hold them. It is empty for {@link #NONE}. */
  public String text() {
    return state.isEmpty() ? parent : parent + " " + state;
  }

  /** Gives the name and the value of each header that it has. */
  public void forEachHeader(BiConsumer<String, String> header) {
    if (!parent.isEmpty()) {
      header.accept(PARENT, parent);
    }
    if (!state.isEmpty()) {
      header.accept(STATE, state);
    }
  }
}
