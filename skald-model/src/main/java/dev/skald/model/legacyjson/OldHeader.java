package dev.skald.model.legacyjson;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.util.Arrays;

/**
 * What earlier formats said of a value without a header.
 *
 * <ul>
 *   <li>A record that had had migrations began with their number, as the field {@code "@version"}.
 *   <li>From format 3, a space after the JSON, the seal, said that every field was written. For a
 *       command's result, each further space counted a migration.
 *   <li>A carriage return before the seal, or a line feed in its place, took that back.
 * </ul>
 */
public final class OldHeader {
  /** The ways in which values were stored. */
  public enum Form {
    STATE,
    /** A collection's value of one of the JDK's classes, or a tree. */
    DOCUMENT,
    /** Any other value of a collection. */
    ENTRY,
    MESSAGE,
    /** As a message. One with a seal was returned while its handler was still a command. */
    STEP_RESULT,
    /** Of a record. Before format 3 it had no version. */
    COMMAND_RESULT;

    /** What looks like a version in one of these is the application's own field. */
    public boolean isDocument() {
      return this == STATE || this == DOCUMENT;
    }

    boolean isRewritten() {
      return isDocument() || this == ENTRY;
    }
  }

  private static final byte[] TAG = "{\"@version\":".getBytes(US_ASCII);
  private static final int MAX_DIGITS = 9;

  private OldHeader() {}

  /** The number of migrations that a value has had, or -1 if that was not stored. */
  public static int versionOf(byte[] stored, Form form) {
    if (form.isDocument()) {
      return 0;
    } else if ((form == Form.COMMAND_RESULT || form == Form.STEP_RESULT) && spaces(stored) > 0) {
      return spaces(stored) - 1;
    } else if (isTagged(stored)) {
      return Integer.parseInt(
          new String(stored, TAG.length, tagEnd(stored) - TAG.length, US_ASCII));
    }
    return form == Form.COMMAND_RESULT ? -1 : 0;
  }

  static boolean hasEveryField(byte[] stored, Form form) {
    int spaces = spaces(stored);
    return form != Form.MESSAGE
        && spaces > 0
        && spaces < stored.length
        && stored[stored.length - spaces - 1] != '\r';
  }

  private static int spaces(byte[] stored) {
    int end = stored.length;
    while (end > 0 && stored[end - 1] == ' ') {
      end--;
    }
    return stored.length - end;
  }

  /** The JSON without its version. */
  public static byte[] untagged(byte[] stored) {
    if (!isTagged(stored)) {
      return stored;
    }
    int end = tagEnd(stored);
    byte[] json = Arrays.copyOfRange(stored, stored[end] == ',' ? end : end - 1, stored.length);
    json[0] = '{';
    return json;
  }

  public static boolean isNull(byte[] json) {
    return json.length > 0 && json[0] == 'n';
  }

  private static boolean isTagged(byte[] json) {
    if (json.length <= TAG.length || !Arrays.equals(json, 0, TAG.length, TAG, 0, TAG.length)) {
      return false;
    }
    int end = tagEnd(json);
    return end > TAG.length && (json[end] == ',' || json[end] == '}');
  }

  private static int tagEnd(byte[] json) {
    int end = TAG.length;
    int limit = Math.min(json.length - 1, TAG.length + MAX_DIGITS);
    while (end < limit && json[end] >= '0' && json[end] <= '9') {
      end++;
    }
    return end;
  }
}
