package dev.skald.model.wire;

import static java.util.stream.Collectors.toUnmodifiableMap;

import java.util.Arrays;
import java.util.Map;

/**
 * Every field that has been added to an encoding with {@link Fields}. A tag is stored, so never
 * change or reuse one that has been released. Each constant names its encoding and its value.
 */
public enum Field {
  /** On no encoding. Tests of {@link Fields} use it. */
  FIRST_PROBE(0),

  // 1 to 19: objects, schedules and their turns.

  /** On an index's entry: what it adds to its term's sum. It then also counts. */
  INDEX_AMOUNT(18, Format.V6),

  /** On the terms that an owner has posted: the rank and the amount of each. */
  INDEX_TERMS(19, Format.V6),

  // 20 to 39: sagas.

  /** On the fallback that a saga keeps for a webhook's signal: the offer to that fallback. */
  FALLBACK_OFFER(20),

  // 40 to 59: outside calls.

  /** On a call's trail: a hash of the account that its blocking call was made under. */
  BLOCKING_ACCOUNT(40, Format.V6),

  /** On a node's account of permits: those whose attempts had arrived by its last report. */
  PERMITS_ARRIVED(45, Format.V6),

  // 60 to 79: requests, answers and webhooks.

  /** On the answer that a replica does not lead: for how many milliseconds it has known of none. */
  LEADERLESS(61, Format.V6),

  /** On a feed's cursor: how many of its type's entries in its batch have been read. Format 7. */
  FEED_WITHIN(62),

  /** On a feed's cursor, with no value: its reader has been offered states. Format 7. */
  FEED_STATES(63),

  /** On a feed's cursor: one more than its shard's era when it was made. */
  FEED_ERA(64),

  // 80 to 99: replication, channels and the directory.

  /** On a node, with no value: it is a router. */
  ROUTER(80, Format.V6),

  /** On an exclusion in a group of five: the members that are out besides the one that it names. */
  ALSO_OUT(90, Format.V6),

  /** On a node: its zone's place among those in which leaders are at home. */
  HOME(91, Format.V6),

  /** On a node: what the directory has done about its being too slow for its load. */
  RELIEF(92, Format.V6),

  /** On a node's speed: the hundredths of a loop's time that went to the application's code. */
  CODE_SHARE(93),

  /** On an agreement: since when a running build has lacked a stored state's field. */
  HIDDEN_SINCE(97),

  // 100 to 119: backups and recovery.

  /** On a shard's account: the cut that its last split came after. */
  SPLIT_CUT(100, Format.V6),

  /** On a feed's cursor: the time from which it was asked to begin. */
  FEED_SINCE(101, Format.V6),

  /** On how far a shard is archived: a hash of the place that the archive is in. */
  ARCHIVE_DESTINATION(102),

  /** On a segment's link, with no value: its cut may not keep clients' writes in order. */
  CUT_IN_DOUBT(103),

  /** On a backup's request to arm a shard: when to cut, by its leader's monotonic clock. */
  CUT_WINDOW(104),

  /** On an object of the archive: a hash of the settings that its node ran with. */
  SHIPPED_SETTINGS(105),

  /** On a single time's schedule: the key of the step that set it, if that could be undone. */
  SET_BY_STEP(106),

  /** On no encoding. Tests of {@link Fields} use it. */
  SECOND_PROBE(127);

  /** The class fails to load if two fields share a tag. */
  private static final Map<Integer, Field> BY_TAG =
      Arrays.stream(values()).collect(toUnmodifiableMap(field -> field.tag, field -> field));

  final int tag;

  /** The format that added it. */
  final int format;

  /** A field of the format that has yet to be released. */
  Field(int tag) {
    this(tag, Format.newest());
  }

  Field(int tag, int format) {
    this.tag = tag;
    this.format = format;
  }

  static Field withTag(int tag) {
    Field field = BY_TAG.get(tag);
    if (field == null) {
      throw new MalformedException("the field with tag " + tag + " needs a newer release of Skald");
    }
    return field;
  }
}
