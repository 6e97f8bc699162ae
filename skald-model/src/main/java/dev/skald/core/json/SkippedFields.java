package dev.skald.core.json;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.deser.DeserializationProblemHandler;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Collects the stored fields that this build's records lack, during one read. A read that is not
 * given an instance, as the attribute under this class, fails at the first such field.
 */
@SuppressWarnings("IdentityHashMapUsage") // Records that are equal here may differ in such fields.
final class SkippedFields {
  private final Map<Object, Map<String, TokenBuffer>> byRecord = new IdentityHashMap<>();
  private final Map<Object, Map<String, TokenBuffer>> passedOver = new IdentityHashMap<>(0);
  private final Map<Object, String> firstMissing = new IdentityHashMap<>();
  private final List<Object> made = new ArrayList<>();
  private boolean marksLost;

  /** A field that its owner's class asks to have ignored. */
  private record Ignored(Object owner, String name) {
    List<Object> kind() {
      return List.of(owner.getClass(), name);
    }
  }

  private final List<Ignored> ignored = new ArrayList<>(0);

  private boolean sawRename;

  static @Nullable SkippedFields of(DeserializationContext context) {
    return (SkippedFields) context.getAttribute(SkippedFields.class);
  }

  /** Reads the value of such a field, to be written back as it is. */
  static TokenBuffer copy(JsonParser parser, DeserializationContext context) {
    return context.getAttribute(ClassMarks.class) instanceof ClassMarks marks
        ? marks.copy(parser, context)
        : context.bufferAsCopyOfValue(parser);
  }

  /** Notes that the copies may lack {@link ClassMarks} that the stored fields have. */
  void lostMarks() {
    marksLost = true;
  }

  boolean hasLostMarks() {
    return marksLost;
  }

  /** Tells of each record that the read makes, and of a field of it that was not stored, if any. */
  void made(Object record, @Nullable String missing) {
    made.add(record);
    if (missing != null) {
      firstMissing.put(record, missing);
    }
  }

  void add(Object record, String name, TokenBuffer value) {
    byRecord.computeIfAbsent(record, unused -> new LinkedHashMap<>()).put(name, value);
  }

  void addPassedOver(Object record, String name, TokenBuffer value) {
    passedOver.computeIfAbsent(record, unused -> new LinkedHashMap<>()).put(name, value);
  }

  /** The {@link PassedOverFields}, which are not in {@link #byRecord}. */
  Map<Object, Map<String, TokenBuffer>> passedOver() {
    return passedOver;
  }

  boolean has(@Nullable Object record, String name) {
    return byRecord.getOrDefault(record, Map.of()).containsKey(name);
  }

  boolean sawRename() {
    return sawRename;
  }

  int ignoredSoFar() {
    return ignored.size();
  }

  /** Gives {@code built} the fields that a builder has skipped since {@link #ignoredSoFar}. */
  void refile(int since, Class<?> builder, Object built) {
    for (int i = since; i < ignored.size(); i++) {
      Ignored field = ignored.get(i);
      if (builder.isInstance(field.owner())) {
        Map<String, TokenBuffer> fields = byRecord.remove(field.owner());
        if (fields != null) {
          fields.forEach((name, value) -> add(built, name, value));
        }
        ignored.set(i, new Ignored(built, field.name()));
      }
    }
  }

  /** Whether this build may have written some of them itself, as a helper's result or a tag. */
  boolean mayBeOwn() {
    return !ignored.isEmpty();
  }

  /**
   * Forgets what was also skipped as this build read its own JSON of the same value.
   *
   * @throws UnreadableException if the rest shows a rename
   */
  void forgetOwn(SkippedFields own) {
    Set<List<Object>> kinds = own.ignored.stream().map(Ignored::kind).collect(Collectors.toSet());
    forget(field -> kinds.contains(field.kind()));
    for (Ignored field : ignored) {
      String missing = firstMissing.get(field.owner());
      if (missing != null) {
        throw new UnreadableException("Field \"" + missing + "\" " + renaming(field.name()));
      }
    }
  }

  /** Forgets the ignored fields of classes that only served to make {@code value}. */
  void forgetOutside(@Nullable Object value) {
    ValueTree tree = ignored.isEmpty() ? null : ValueTree.of(value);
    if (tree != null) {
      Set<Class<?>> inside = new HashSet<>();
      tree.forEachRecord(record -> inside.add(record.value().getClass()));
      forget(field -> !inside.contains(field.owner().getClass()));
    }
  }

  private void forget(Predicate<Ignored> which) {
    for (Ignored field : ignored) {
      Map<String, TokenBuffer> fields = which.test(field) ? byRecord.get(field.owner()) : null;
      if (fields != null) {
        fields.remove(field.name());
      }
    }
    ignored.removeIf(which);
    byRecord.values().removeIf(Map::isEmpty);
  }

  /** By the identity of the record that was read. */
  Map<Object, Map<String, TokenBuffer>> byRecord() {
    return byRecord;
  }

  List<Object> records() {
    return made;
  }

  /** Builds that only add fields can't bring this about, and a default would hide a rename. */
  static JacksonException renamed(JsonParser parser, Object type, String missing, String unknown) {
    return Problems.field(parser, renaming(unknown)).prependPath(type, missing);
  }

  private static String renaming(String unknown) {
    return "is missing while " + unknown + " is unknown; a renamed field needs a migration";
  }

  /**
   * Takes the unknown fields of what Jackson reads itself. A rename in an ordinary class would go
   * unnoticed, so its fields are skipped only if the class asks for that.
   */
  static final class Collector extends DeserializationProblemHandler {
    @Override
    public boolean handleUnknownProperty(
        DeserializationContext context,
        JsonParser parser,
        ValueDeserializer<?> reader,
        Object owner,
        String name) {
      SkippedFields skipped = of(context);
      if (skipped == null) {
        return false;
      }
      String missing = skipped.firstMissing.get(owner);
      if (Annotations.ignoresUnknown(owner.getClass())) {
        skipped.ignored.add(new Ignored(owner, name));
      } else if (!(owner instanceof Record)) {
        return false;
      } else if (missing != null) {
        skipped.sawRename = true;
        throw renamed(parser, owner.getClass(), missing, name);
      }
      skipped.add(owner, name, copy(parser, context));
      return true;
    }
  }
}
