package dev.skald.core.json;

import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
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
  private final Map<Object, String> firstMissing = new IdentityHashMap<>();
  private final List<Object> made = new ArrayList<>();
  private boolean marksLost;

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

  /** By the identity of the record that was read. */
  Map<Object, Map<String, TokenBuffer>> byRecord() {
    return byRecord;
  }

  List<Object> records() {
    return made;
  }

  /** Builds that only add fields can't bring this about, and a default would hide a rename. */
  static JacksonException renamed(JsonParser parser, Object type, String missing, String unknown) {
    return Problems.field(
            parser,
            "is missing while " + unknown + " is unknown; a renamed field needs a migration")
        .prependPath(type, missing);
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
      if (skipped == null
          || !(owner instanceof Record || Annotations.ignoresUnknown(owner.getClass()))) {
        return false;
      }
      String missing = skipped.firstMissing.get(owner);
      if (missing != null) {
        throw renamed(parser, owner.getClass(), missing, name);
      }
      skipped.add(owner, name, copy(parser, context));
      return true;
    }
  }
}
