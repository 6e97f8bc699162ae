package dev.skald.model.deploy;

import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import java.util.List;
import java.util.SortedSet;

/**
 * What one build of an application has. It is stored and sent as JSON.
 *
 * @param format the newest format version of the build's release of Skald
 * @param parts its handlers, actions and plans, as {@link Parts} names them
 */
public record Manifest(int format, SortedSet<String> parts, Schema schema) {
  public byte[] toJson() {
    return Json.write(this);
  }

  /**
   * Whether this build reads all that {@code next} may have stored. If that has run {@code
   * everywhere}, the cluster may have moved to its format.
   */
  public boolean readsAllOf(Manifest next, boolean everywhere) {
    return (!everywhere || next.format <= format)
        && Schema.empty().union(schema).union(next.schema).unreadableBy(schema).isEmpty();
  }

  /** The plans that take no input in this build, and take one in {@code next}. */
  public List<String> gainingInputIn(Manifest next) {
    return parts.stream().filter(part -> !hasInput(part) && next.hasInput(part)).toList();
  }

  /**
   * The handlers and actions that may have been steps with no result, and have one in {@code next}.
   */
  public List<String> gainingResultIn(Manifest next) {
    boolean hasSagas = parts.stream().anyMatch(Parts::isPlan);
    return parts.stream()
        .filter(part -> hasSagas && !hasResult(part))
        .filter(
            part ->
                Parts.isAction(part)
                    ? next.hasResult(part)
                    : next.isStepWithResult(part) && !isQuery(part))
        .toList();
  }

  /** Whether it is a command or a step that has a result. A callback only takes one. */
  boolean isStepWithResult(String part) {
    Schema.Value result = schema.values().get(Schema.resultOf(part));
    return result != null
        && Parts.isHandler(part)
        && (result.use() == Schema.Use.COMMAND_RESULT || parts.contains(Parts.undoOf(part)));
  }

  private boolean isQuery(String handler) {
    return !schema.values().containsKey(Schema.messageOf(handler));
  }

  private boolean hasResult(String part) {
    return schema.values().containsKey(Schema.resultOf(part));
  }

  private boolean hasInput(String part) {
    return schema.values().containsKey(Schema.inputOf(part));
  }

  /** Whether this build has what stored work has named. */
  public boolean meets(String need) {
    return need.startsWith(Parts.NO_RESULT)
        ? !hasResult(need.substring(Parts.NO_RESULT.length()))
        : need.startsWith(Parts.UNNAMED) || Parts.include(parts, need);
  }

  /**
   * Why {@code next} would give other values than this build to the fields that have been added
   * since some of what is {@code written} was stored, a sentence each.
   */
  public List<String> defaultsChangedIn(Manifest next, Schema written) {
    return defaultsChangedIn(next, written, Schema.empty());
  }

  /** The same, given the states that a shard {@linkplain Schema#addAsRead reads otherwise}. */
  public List<String> defaultsChangedIn(Manifest next, Schema written, Schema asRead) {
    // Earlier releases do not describe their defaults.
    return Math.min(format, next.format) < Format.V7
        ? List.of()
        : written.defaultsChangedBy(schema, asRead, next.schema);
  }

  /**
   * Equal on all the nodes of a build, even if its initial states come of settings or the clock.
   */
  public long identity() {
    return new Manifest(format, parts, schema.withoutDefaults()).digest();
  }

  /** Equal for builds that differ in nothing that a manifest lists. */
  public long digest() {
    byte[] json = toJson();
    return Bytes.hash(json, 0, json.length);
  }
}
