package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import java.time.Instant;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.jsontype.TypeSerializer;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.ValueSerializerModifier;
import tools.jackson.databind.ser.std.DelegatingSerializer;

/**
 * Writes a saga's input without the time that its turn was given, which no repeat after a restore
 * can have. That time is known by identity, since a client's may be equal to it. Idempotency keys
 * rest on what it writes, so that must never change.
 */
public final class DatedInput {
  /** Written in place of the turn's time. Not null, which is another input. */
  private static final Instant BLANK = Instant.ofEpochMilli(1);

  private static final JsonMapper MAPPER =
      Mappers.STORE
          .rebuild()
          .addModule(new SimpleModule("times").setSerializerModifier(new Times()))
          .build();

  private final Instant now;
  private boolean found;

  private DatedInput(Instant now) {
    this.now = now;
  }

  /**
   * Gives null unless {@code input} holds that very instance. It does so too on a whole minute:
   * {@link Instant#truncatedTo} may then return the instance, as a day or an hour that a repeat
   * does have.
   */
  public static byte @Nullable [] withoutTime(Codec<?> codec, Object input, Instant now) {
    if (now.toEpochMilli() % 60_000 == 0) {
      return null;
    }
    DatedInput search = new DatedInput(now);
    byte[] json =
        new RootWriter(MAPPER, codec.type())
            .write(
                input,
                (writer, root) ->
                    ReusedGenerator.write(writer.withAttribute(DatedInput.class, search), root));
    return search.found ? json : null;
  }

  @SuppressWarnings("ReferenceEquality")
  private static Object blanked(Object time, SerializationContext context) {
    if (context.getAttribute(DatedInput.class) instanceof DatedInput search && time == search.now) {
      search.found = true;
      return BLANK;
    }
    return time;
  }

  private static final class Times extends ValueSerializerModifier {
    private static final long serialVersionUID = 1;

    @Override
    public ValueSerializer<?> modifySerializer(
        SerializationConfig config, BeanDescription.Supplier bean, ValueSerializer<?> standard) {
      return bean.getBeanClass() == Instant.class ? new Blanking(standard) : standard;
    }

    @Override
    public ValueSerializer<?> modifyKeySerializer(
        SerializationConfig config,
        JavaType type,
        BeanDescription.Supplier bean,
        ValueSerializer<?> standard) {
      return modifySerializer(config, bean, standard);
    }
  }

  private static final class Blanking extends DelegatingSerializer {
    Blanking(ValueSerializer<?> standard) {
      super(standard);
    }

    @Override
    protected ValueSerializer<Object> newDelegatingInstance(ValueSerializer<?> standard) {
      return new Blanking(standard);
    }

    /** Null asks for a new serializer, and Jackson's own method would try to delegate to it. */
    @Override
    public @Nullable ValueSerializer<?> withFormatOverrides(
        SerializationConfig config, JsonFormat.Value format) {
      ValueSerializer<?> formatted = getDelegatee().withFormatOverrides(config, format);
      return formatted == null ? null : new Blanking(formatted);
    }

    @Override
    public void serialize(Object time, JsonGenerator out, SerializationContext context) {
      super.serialize(blanked(time, context), out, context);
    }

    @Override
    public void serializeWithType(
        Object time, JsonGenerator out, SerializationContext context, TypeSerializer tag) {
      super.serializeWithType(blanked(time, context), out, context, tag);
    }
  }
}
