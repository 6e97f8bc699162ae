package dev.skald.model.value;

import org.jspecify.annotations.Nullable;

/** Makes a client's text, such as a key or a message, fit to go into an error. */
public final class Excerpt {
  private Excerpt() {}

  /** Its first {@code limit} code points, with a question mark for any that can't be shown. */
  public static String of(@Nullable String given, int limit) {
    String text = String.valueOf(given);
    StringBuilder kept = new StringBuilder();
    text.codePoints()
        .limit(limit)
        .map(
            c -> Character.isISOControl(c) || Character.getType(c) == Character.SURROGATE ? '?' : c)
        .forEach(kept::appendCodePoint);
    return kept.length() < text.length() ? kept + "..." : kept.toString();
  }
}
