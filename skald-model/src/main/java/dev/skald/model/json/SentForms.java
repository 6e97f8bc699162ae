package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.lang.reflect.Modifier;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZonedDateTime;
import java.time.temporal.TemporalAccessor;
import java.util.ArrayList;
import java.util.Calendar;
import java.util.Date;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.deser.SettableBeanProperty;
import tools.jackson.databind.deser.bean.BeanDeserializerBase;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.jsontype.TypeDeserializer;
import tools.jackson.databind.util.NameTransformer;

/** Asks Jackson how a node reads a class that annotations give a JSON form of its own. */
public final class SentForms {
  /** How a field's value is read, or each of its items if it is a container. */
  public enum Reading {
    AS_ITS_TYPE,
    /** A time, as a number of seconds. */
    AS_SECONDS,
    /** A time, as a number of milliseconds. */
    AS_MILLIS,
    OTHERWISE
  }

  /** A field of a client's JSON. */
  public record Field(JavaType type, Reading reading) {}

  /**
   * The classes that a type's tag chooses among.
   *
   * @param tagField null unless the tag is a field
   * @param wrapped whether the tag is the name of a field around the value
   */
  public record Variants(Map<String, JavaType> byTag, @Nullable String tagField, boolean wrapped) {}

  private static final Set<Class<?>> INSTANTS =
      Set.of(Instant.class, OffsetDateTime.class, ZonedDateTime.class);

  private SentForms() {}

  /** Its fields under all their names, or null if it is not read field by field. */
  public static @Nullable Map<String, Field> fieldsOf(JavaType type) {
    if (Annotations.isJdk(type.getRawClass())) {
      return null;
    }
    Map<String, Field> fields = new TreeMap<>();
    return ask(
        context -> {
          Object reader = context.findContextualValueDeserializer(type, null);
          if (reader instanceof StrictRecordReader) {
            RecordField.of(type)
                .forEach(
                    field ->
                        fields.put(field.name(), new Field(field.type(), Reading.AS_ITS_TYPE)));
          } else if (reader instanceof BeanDeserializerBase bean
              && !bean.getValueInstantiator().canCreateUsingDelegate()) {
            for (Iterator<SettableBeanProperty> each :
                List.of(bean.properties(), bean.creatorProperties())) {
              each.forEachRemaining(property -> add(property, fields, context));
            }
            addUnwrapped(type, fields, context);
          } else {
            return null;
          }
          return fields;
        });
  }

  private static void add(
      SettableBeanProperty property, Map<String, Field> fields, DeserializationContext context) {
    Field field = new Field(property.getType(), readingOf(property));
    fields.put(property.getName(), field);
    property
        .findAliases(context.getConfig())
        .forEach(alias -> fields.putIfAbsent(alias.getSimpleName(), field));
  }

  private static void addUnwrapped(
      JavaType type, Map<String, Field> fields, DeserializationContext context) {
    for (var property : Annotations.describe(type).findProperties()) {
      if (!property.couldSerialize()) {
        continue;
      }
      NameTransformer names =
          context
              .getAnnotationIntrospector()
              .findUnwrappingNameTransformer(context.getConfig(), property.getPrimaryMember());
      Map<String, Field> inner = names == null ? null : fieldsOf(property.getPrimaryType());
      if (names != null && inner != null) {
        inner.forEach((name, field) -> fields.putIfAbsent(names.transform(name), field));
      }
    }
  }

  /** Several annotations and features decide a number's unit, so it tries Jackson's reader. */
  private static Reading readingOf(SettableBeanProperty property) {
    if (property.getAnnotation(JsonDeserialize.class) != null) {
      return Reading.OTHERWISE;
    }
    JavaType item = property.getType();
    while (item.getContentType() != null && Annotations.isJdk(item.getRawClass())) {
      item = item.getContentType();
    }
    if (!StrictScalars.isTimeType(item.getRawClass())) {
      return Reading.AS_ITS_TYPE;
    }
    try (JsonParser one = JsonMappers.FROM_CLIENTS.createParser("1")) {
      one.nextToken();
      DeserializationContext context = (DeserializationContext) one.objectReadContext();
      Object time =
          context.findContextualValueDeserializer(item, property).deserialize(one, context);
      Duration unit = sinceZero(time);
      if (unit == null) {
        return Reading.OTHERWISE;
      } else if (unit.equals(Duration.ofSeconds(1))) {
        return Reading.AS_SECONDS;
      }
      return unit.equals(Duration.ofMillis(1)) ? Reading.AS_MILLIS : Reading.AS_ITS_TYPE;
    } catch (JacksonException takesOnlyText) {
      return Reading.AS_ITS_TYPE;
    }
  }

  /** Null unless it is an instant or a duration. */
  @SuppressWarnings("JavaUtilDate") // The subclasses in java.sql refuse toInstant.
  private static @Nullable Duration sinceZero(@Nullable Object time) {
    return switch (time) {
      case Duration span -> span;
      case Date date -> Duration.ofMillis(date.getTime());
      case Calendar calendar -> Duration.ofMillis(calendar.getTimeInMillis());
      case TemporalAccessor at when INSTANTS.contains(at.getClass()) ->
          Duration.between(Instant.EPOCH, Instant.from(at));
      case null, default -> null;
    };
  }

  /** Null unless the type has a tag, or is deduced. */
  public static @Nullable Variants variantsOf(JavaType type) {
    return ask(
        context -> {
          TypeDeserializer tags = context.findTypeDeserializer(type);
          if (tags == null) {
            return null;
          }
          Map<String, JavaType> byTag = new TreeMap<>();
          for (NamedType member : membersOf(type, context)) {
            String tag =
                member.hasName()
                    ? member.getName()
                    : tags.getTypeIdResolver().idFromValueAndType(context, null, member.getType());
            byTag.put(
                tag == null ? member.getType().getName() : tag,
                context.constructSpecializedType(type, member.getType()));
          }
          boolean wrapped = tags.getTypeInclusion() == JsonTypeInfo.As.WRAPPER_OBJECT;
          return new Variants(byTag, wrapped ? null : tags.getPropertyName(), wrapped);
        });
  }

  private static List<NamedType> membersOf(JavaType type, DeserializationContext context) {
    List<NamedType> members =
        new ArrayList<>(
            context
                .getConfig()
                .getSubtypeResolver()
                .collectAndResolveSubtypesByTypeId(
                    context.getConfig(), context.introspectClassAnnotations(type)));
    members.removeIf(
        member ->
            Modifier.isAbstract(member.getType().getModifiers())
                || !type.isTypeOrSuperTypeOf(member.getType()));
    return members;
  }

  /** A class that can't be read must not spoil the description of the others. */
  private static <T> @Nullable T ask(Function<DeserializationContext, @Nullable T> question) {
    try (JsonParser empty = JsonMappers.FROM_CLIENTS.createParser("")) {
      return question.apply((DeserializationContext) empty.objectReadContext());
    } catch (RuntimeException unreadable) {
      return null;
    }
  }
}
