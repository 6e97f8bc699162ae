package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonInclude.Include;
import com.fasterxml.jackson.annotation.JsonProperty;
import java.lang.reflect.Array;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedMember;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;

/**
 * Narrows {@code @JsonInclude} so that it leaves out only one value of each field. Jackson would
 * omit both a null and an empty list, or a null and a zero, and no reader could tell which it was.
 * What the application's own filter or serializer hides stays hidden.
 */
final class Inclusion extends JacksonAnnotationIntrospector {
  private static final long serialVersionUID = 1;

  /** The one value of a field that is left out, and so the one that its absence stands for. */
  enum Omitted {
    NOTHING,
    /** Or an empty {@code Optional}. */
    NULL,
    /** An empty string, collection or map, or a primitive's zero. */
    EMPTY
  }

  /** By the class alone, since a writer does not know a generic record's type arguments. */
  private static final ClassValue<Map<String, Omitted>> OMITTED =
      new ClassValue<>() {
        @Override
        protected Map<String, Omitted> computeValue(Class<?> record) {
          Map<String, JsonInclude> own = new HashMap<>();
          for (BeanPropertyDefinition property :
              Annotations.describe(Json.type(record)).findProperties()) {
            if (property.couldSerialize()) {
              own.put(property.getName(), property.getAccessor().getAnnotation(JsonInclude.class));
            }
          }
          Map<String, Omitted> omitted = new HashMap<>();
          for (RecordField field : RecordField.of(Json.type(record))) {
            if (own.containsKey(
                field.name())) { // The absence of a hidden field stands for nothing.
              omitted.put(field.name(), omitted(record, field, own.get(field.name())));
            }
          }
          return omitted;
        }
      };

  /** A request must have its empty values. */
  private final boolean inAnswers;

  private final boolean hidesWriteOnly;

  private Inclusion(boolean inAnswers, boolean hidesWriteOnly) {
    this.inAnswers = inAnswers;
    this.hidesWriteOnly = hidesWriteOnly;
  }

  static Inclusion inAnswers() {
    return new Inclusion(true, true);
  }

  static Inclusion inRequests() {
    return new Inclusion(false, false);
  }

  static Inclusion inEventsOfFormat4() {
    return new Inclusion(false, true);
  }

  /** What an answer leaves out of the record's field that has that name in JSON. */
  static Omitted omitted(Class<?> record, String name) {
    return OMITTED.get(record).getOrDefault(name, Omitted.NOTHING);
  }

  private static Omitted omitted(Class<?> record, RecordField field, @Nullable JsonInclude own) {
    Include asked = asked(record, own);
    JavaType type = field.type();
    if (asked == Include.ALWAYS || field.added() != null) {
      return Omitted.NOTHING;
    } else if (type.isPrimitive()) {
      return asked == Include.NON_DEFAULT ? Omitted.EMPTY : Omitted.NOTHING;
    }
    boolean hasEmptyValue =
        type.hasRawClass(String.class)
            || (type.isContainerType() && Annotations.isJdk(type.getRawClass()));
    return (asked == Include.NON_EMPTY || asked == Include.NON_DEFAULT)
            && hasEmptyValue
            && !field.optional()
        ? Omitted.EMPTY
        : Omitted.NULL;
  }

  private static Include asked(Class<?> owner, @Nullable JsonInclude own) {
    JsonInclude include =
        own != null && own.value() != Include.USE_DEFAULTS
            ? own
            : Annotations.ofClass(owner, JsonInclude.class);
    return include == null || include.value() == Include.USE_DEFAULTS
        ? Include.ALWAYS
        : include.value();
  }

  @Override
  public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
    JsonInclude.Value declared = super.findPropertyInclusion(config, annotated);
    if (!(annotated instanceof AnnotatedMember member) || hasOwnSerializer(member)) {
      return declared;
    }
    Class<?> owner = member.getDeclaringClass();
    JsonInclude own = member.getAnnotation(JsonInclude.class);
    Include asked = asked(owner, own);
    if (asked == Include.CUSTOM) {
      return declared;
    } else if (!owner.isRecord()) {
      // An ordinary class would keep the value that its constructor gives the field.
      return declared.withValueInclusion(Include.ALWAYS);
    }
    String name = RecordField.jsonNames(owner).get(member.getName());
    for (RecordField field : RecordField.of(config.constructType(owner))) {
      if (field.name().equals(name)) {
        return switch (omitted(owner, field.name())) {
          case NOTHING -> declared.withValueInclusion(Include.ALWAYS);
          case NULL ->
              declared.withValueInclusion(
                  asked != Include.NON_NULL && field.isOptionalClass()
                      ? Include.NON_ABSENT
                      : Include.NON_NULL);
          case EMPTY ->
              inAnswers
                  ? declared.withValueFilter(Empty.class)
                  : declared.withValueInclusion(Include.ALWAYS);
        };
      }
    }
    return declared; // It is derived, and never read.
  }

  @Override
  public JsonProperty.@Nullable Access findPropertyAccess(
      MapperConfig<?> config, Annotated annotated) {
    JsonProperty.Access access = super.findPropertyAccess(config, annotated);
    return !hidesWriteOnly && access == JsonProperty.Access.WRITE_ONLY
        ? JsonProperty.Access.AUTO
        : access;
  }

  private static boolean hasOwnSerializer(AnnotatedMember member) {
    return isOwn(member.getAnnotation(JsonSerialize.class))
        || isOwn(Annotations.ofClass(member.getRawType(), JsonSerialize.class));
  }

  private static boolean isOwn(@Nullable JsonSerialize write) {
    return write != null
        && !write.using().getPackageName().startsWith(ValueSerializer.class.getPackageName());
  }

  /** Jackson omits the values that a filter says it equals. */
  static final class Empty {
    @Override
    public boolean equals(@Nullable Object value) {
      return switch (value) {
        case null -> false;
        case String text -> text.isEmpty();
        case Collection<?> items -> items.isEmpty();
        case Map<?, ?> map -> map.isEmpty();
        case Boolean flag -> !flag;
        case Character letter -> letter == 0;
        case Number number -> Double.compare(number.doubleValue(), 0) == 0;
        default -> value.getClass().isArray() && Array.getLength(value) == 0;
      };
    }

    @Override
    public int hashCode() {
      return 0;
    }
  }
}
