package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;

import java.util.Arrays;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Writes a map's key as a text that its {@link KeyForm} reads back as that key. It fails if there
 * is none, or if another key of the map has had the same text.
 */
final class KeyWriter extends ValueSerializer<Object> {
  /** The texts so far of the map that the generator is in. */
  private record Texts(Set<String> met) {}

  /** The attribute of answers, where a record's own {@code toString()} counts as declared. */
  static final Object IN_ANSWER = new Object();

  private final JavaType type;

  /** Writes what annotations declare, or else {@code toString()}. */
  private final ValueSerializer<Object> standard;

  /** A declared text is never replaced, since it may be there to hide something. */
  private final boolean declared;

  /** Null unless it is a record of one string. */
  private final @Nullable String stringName;

  private final KeyForm form;
  private final ClientJson<Object> json;

  KeyWriter(
      JavaType type,
      ValueSerializer<Object> standard,
      boolean declared,
      @Nullable BeanProperty field) {
    this.type = type;
    this.standard = standard;
    this.declared = declared;
    stringName = KeyForm.isOneString(type.getRawClass()) ? KeyForm.nameOfString(type) : null;
    form = isChecked(type) ? KeyForm.of(type, field) : new KeyForm(null, true, null);
    json = ClientJson.of(type);
  }

  /** False for enums and the JDK's single values, which Jackson reads as it writes them. */
  static boolean isChecked(JavaType type) {
    return KeyForm.isComposite(type)
        || !(type.isEnumType() || Annotations.isJdk(type.getRawClass()));
  }

  @Override
  public ValueSerializer<?> createContextual(
      SerializationContext context, @Nullable BeanProperty field) {
    return new KeyWriter(
        type, context.handleSecondaryContextualization(standard, field), declared, field);
  }

  @Override
  public void serialize(Object key, JsonGenerator out, SerializationContext context) {
    boolean fixed =
        declared || (context.getAttribute(IN_ANSWER) != null && KeyForm.hasOwnToString(key));
    String text = fixed ? declaredText(key, context) : chosenText(key, context);
    if (text == null) {
      throw Problems.unwritable(
          out,
          "has a key that would not be read back as it is. Make its text and its reader agree");
    }
    Texts texts = out.currentValue() instanceof Texts known ? known : new Texts(new HashSet<>());
    out.assignCurrentValue(texts);
    if (!texts.met.add(text)) {
      throw Problems.unwritable(out, "has two keys that are written as the same text");
    }
    out.writeName(text);
  }

  /**
   * A text that nothing parses is only shown. That of a record of one string stands for its string,
   * as the mask of any string does.
   */
  private @Nullable String declaredText(Object key, SerializationContext context) {
    String text = standardText(key, context);
    return form.absent() != null || parsesBack(text, key) || form.parse(text) == null ? text : null;
  }

  private @Nullable String chosenText(Object key, SerializationContext context) {
    if (form.parser() == null) {
      return new String(json.write(key), UTF_8);
    }
    String own = standardText(key, context);
    // This only orders the tries: a lenient parser may accept what the compiler's toString gives.
    boolean generated = !KeyForm.hasOwnToString(key);
    if (!generated && parsesBack(own, key)) {
      return own;
    }
    String plain = plainText(key);
    if (form.readsAsJson(plain) || parsesBack(plain, key)) {
      return plain;
    }
    return generated && parsesBack(own, key) ? own : null;
  }

  private String plainText(Object key) {
    if (stringName == null) {
      return new String(json.write(key), UTF_8);
    }
    JsonNode shown = JsonMappers.TO_CLIENTS.valueToTree(key);
    JsonNode string =
        shown.isObject() ? shown.path(stringName) : shown.size() == 1 ? shown.path(0) : shown;
    return string.isValueNode() && !string.isNull()
        ? string.asString()
        : requireNonNullElse(form.absent(), "");
  }

  /** Keys of a class without {@code equals} are compared by their JSON. */
  private boolean parsesBack(String text, Object key) {
    Object read = form.parse(text);
    return read != null
        && (key.equals(read)
            || (key.getClass().isInstance(read)
                && !read.equals(form.parse(text))
                && Arrays.equals(json.write(key), json.write(read))));
  }

  private String standardText(Object key, SerializationContext context) {
    try (TokenBuffer buffer = context.bufferForValueConversion()) {
      buffer.writeStartObject();
      standard.serialize(key, buffer, context);
      try (JsonParser written = buffer.asParser()) {
        written.nextToken();
        return written.nextName();
      }
    }
  }
}
