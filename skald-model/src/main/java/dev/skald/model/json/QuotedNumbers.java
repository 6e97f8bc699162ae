package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.util.OptionalLong;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.BeanProperty;
import tools.jackson.databind.DeserializationConfig;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JacksonModule;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.deser.ValueDeserializerModifier;
import tools.jackson.databind.deser.std.DelegatingDeserializer;
import tools.jackson.databind.deser.std.StdConvertingDeserializer;
import tools.jackson.databind.ext.jdk8.OptionalLongDeserializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.databind.util.ClassUtil;
import tools.jackson.databind.util.StdConverter;

/**
 * Lets a client put a {@code long} in quotes, since JavaScript's numbers can't hold one. So it may
 * any number or boolean that is annotated to be written as a string. What is inside the quotes must
 * be what would be accepted without them.
 */
final class QuotedNumbers extends ValueDeserializerModifier {
  private static final long serialVersionUID = 1;

  private static final Set<Class<?>> LONGS = Set.of(long.class, Long.class, OptionalLong.class);
  private static final Pattern LITERAL =
      Pattern.compile("true|false|-?(0|[1-9][0-9]*)(\\.[0-9]+)?([eE][-+]?[0-9]+)?");

  private QuotedNumbers() {}

  static JacksonModule module() {
    // Jackson reads these two without asking for a reader of longs.
    return new SimpleModule("quoted")
        .addDeserializer(
            OptionalLong.class,
            OtherSpellings.ofWholeNumbers(
                new Reader<>(new OptionalLongDeserializer(), true).typed()))
        .addDeserializer(long[].class, new StdConvertingDeserializer<>(new Unboxing()))
        .setDeserializerModifier(new QuotedNumbers());
  }

  @Override
  public ValueDeserializer<?> modifyDeserializer(
      DeserializationConfig config, BeanDescription.Supplier bean, ValueDeserializer<?> standard) {
    Class<?> type = bean.getBeanClass();
    Class<?> boxed = type.isPrimitive() ? ClassUtil.wrapperType(type) : type;
    boolean literal =
        Annotations.isJdk(boxed)
            && (Number.class.isAssignableFrom(boxed) || boxed == Boolean.class);
    return literal ? new Reader<>(standard, LONGS.contains(type)) : standard;
  }

  private static boolean isWrittenAsString(@Nullable BeanProperty property) {
    JsonFormat format = property == null ? null : property.getAnnotation(JsonFormat.class);
    JsonSerialize write = property == null ? null : property.getAnnotation(JsonSerialize.class);
    return (format != null && format.shape() == JsonFormat.Shape.STRING)
        || (write != null
            && (write.using() == ToStringSerializer.class
                || write.contentUsing() == ToStringSerializer.class));
  }

  private static final class Unboxing extends StdConverter<Long[], long[]> {
    @Override
    public long[] convert(Long[] boxed) {
      return Stream.of(boxed).mapToLong(Long::longValue).toArray();
    }
  }

  private static final class Reader<T> extends DelegatingDeserializer {
    private final boolean mayBeQuoted;

    Reader(ValueDeserializer<T> standard, boolean mayBeQuoted) {
      super(standard);
      this.mayBeQuoted = mayBeQuoted;
    }

    @SuppressWarnings("unchecked") // It returns what its delegate does.
    ValueDeserializer<T> typed() {
      return (ValueDeserializer<T>) this;
    }

    @Override
    protected ValueDeserializer<?> newDelegatingInstance(ValueDeserializer<?> standard) {
      return new Reader<>(standard, mayBeQuoted);
    }

    @Override
    public ValueDeserializer<?> createContextual(
        DeserializationContext context, @Nullable BeanProperty property) {
      return new Reader<>(
          _delegatee.createContextual(context, property),
          mayBeQuoted || isWrittenAsString(property));
    }

    @Override
    public @Nullable Object deserialize(JsonParser parser, DeserializationContext context) {
      if (mayBeQuoted
          && parser.hasToken(JsonToken.VALUE_STRING)
          && LITERAL.matcher(parser.getString()).matches()) {
        try (JsonParser unquoted = context.createParser(parser.getString())) {
          unquoted.nextToken();
          return _delegatee.deserialize(unquoted, context);
        }
      }
      return _delegatee.deserialize(parser, context);
    }
  }
}
