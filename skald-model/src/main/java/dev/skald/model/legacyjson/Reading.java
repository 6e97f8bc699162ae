package dev.skald.model.legacyjson;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;

/** One old value as it was read, and whatever in its JSON the value does not hold. */
public final class Reading {
  /** A field that was passed over. */
  private record Skipped(@Nullable Object owner, String name) {}

  final OldHeader.Form form;
  final OldReader.Defaults defaults;
  final boolean hasEveryField;
  @Nullable Object value;

  private final byte[] json;
  private final JavaType type;
  private final List<Skipped> skipped = new ArrayList<>();
  private final IdentityHashMap<Object, String> firstMissing = new IdentityHashMap<>();
  private @Nullable Object initial;
  private @Nullable String altered;

  Reading(
      byte[] json,
      JavaType type,
      OldHeader.Form form,
      OldReader.Defaults defaults,
      boolean hasEveryField) {
    this.json = json;
    this.type = type;
    this.form = form;
    this.defaults = defaults;
    this.hasEveryField = hasEveryField;
  }

  static Reading of(DeserializationContext context) {
    return (Reading) requireNonNull(context.getAttribute(Reading.class));
  }

  public @Nullable Object value() {
    return value;
  }

  /** One copy serves a whole read, which takes no part of it twice. */
  @Nullable Object initial() {
    initial = initial == null ? defaults.initial().get() : initial;
    return initial;
  }

  /** Tells of a record that was made, and of a field of it that was not stored, if any. */
  void made(Object record, @Nullable String missing) {
    if (missing != null) {
      firstMissing.put(record, missing);
    }
  }

  void skipped(Object record, String name) {
    String missing = firstMissing.get(record);
    if (missing != null) {
      throw OldJsonException.renamed(missing, name);
    }
    skipped.add(new Skipped(record, name));
  }

  /** Also finds what the application's own readers have passed over, or replaced by a fallback. */
  public void compareWithRewritten() {
    altered =
        Rewriting.of(type).compare(json, value, name -> skipped.add(new Skipped(value, name)));
  }

  /**
   * Takes out the fields that were passed over at the top level, as the members of an object. One
   * that has a {@link ClassMarks mark}, or a name in {@code taken}, can't be kept that way.
   */
  @SuppressWarnings("ReferenceEquality") // The whole value is that very instance.
  public String takeTopLevel(List<String> taken) {
    StringJoiner kept = new StringJoiner(",");
    try (JsonParser parser = OldReader.MAPPER.createParser(json)) {
      if (skipped.isEmpty() || parser.nextToken() != JsonToken.START_OBJECT) {
        return "";
      }
      for (String name = parser.nextName(); name != null; ) {
        String field = name;
        int from = (int) parser.currentTokenLocation().getByteOffset();
        parser.nextToken();
        String member = member(field, parser);
        name = parser.nextName();
        int to = (int) parser.currentTokenLocation().getByteOffset();
        if (!taken.contains(field)
            && !field.equals("@type")
            && !ClassMarks.anyIn(Arrays.copyOfRange(json, from, to))
            && skipped.removeIf(each -> each.owner() == value && each.name().equals(field))) {
          kept.add(member);
        }
      }
    }
    return kept.toString();
  }

  /** The first thing that storing the value anew would erase, or null. */
  public @Nullable String loss() {
    if (skipped.isEmpty()) {
      return altered;
    }
    Skipped first = skipped.getFirst();
    Class<?> owner = first.owner() == null ? type.getRawClass() : first.owner().getClass();
    return owner.getSimpleName() + " lacks the stored field \"" + first.name() + "\"";
  }

  /** The value at the parser, after its name, without white space. Numbers keep their text. */
  private static String member(String name, JsonParser parser) {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (JsonGenerator out = OldReader.MAPPER.createGenerator(text)) {
      out.writeStartObject();
      out.writeName(name);
      int depth = 0;
      do {
        JsonToken token = parser.currentToken();
        if (token.isNumeric()) {
          out.writeNumber(parser.getString());
        } else {
          out.copyCurrentEvent(parser);
        }
        depth += token.isStructStart() ? 1 : token.isStructEnd() ? -1 : 0;
      } while (depth > 0 && parser.nextToken() != null);
      out.writeEndObject();
    }
    return new String(text.toByteArray(), 1, text.size() - 2, UTF_8);
  }
}
