package dev.skald.core.saga;

import dev.skald.core.legacyjson.OldHeader;
import dev.skald.core.value.Stored;
import dev.skald.core.wire.Bytes;

/**
 * The result of a saga that ended in an earlier format, whose JSON may begin with {@code
 * "@version"}. In format 1 that is the application's own key. In format 3 it counts a record's
 * migrations, since the application's key was escaped. In format 2 it may be either.
 *
 * @param stored in today's format
 * @param ambiguous whether it is unknown if its first key belongs to it
 */
record OldResult(byte[] stored, boolean ambiguous) {
  static OldResult of(byte[] json, int format) {
    if (json.length == 0) {
      return new OldResult(json, false);
    }
    // A record with no migrations had no count, so a 0 is the application's in any format.
    boolean counted = format > 1 && OldHeader.versionOf(json, OldHeader.Form.MESSAGE) > 0;
    return new OldResult(
        Stored.shownAs(Bytes.EMPTY, counted && format == 3 ? OldHeader.untagged(json) : json),
        counted && format == 2);
  }
}
