package dev.skald.core.openapi;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonProperty;
import dev.skald.model.json.Json;
import dev.skald.model.json.RecordField;
import dev.skald.model.json.SentForms;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.RecordComponent;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.OffsetDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.util.Arrays;
import java.util.Date;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** JSON Schemas of an application's types. Each record is described once, and referred to. */
final class Schemas {
  static final String PREFIX = "#/components/schemas/";

  private static final Set<Class<?>> FLOATING =
      Set.of(double.class, Double.class, float.class, Float.class);
  private static final Map<Class<?>, ObjectNode> SCALARS = new HashMap<>();

  static {
    scalar("boolean", "", boolean.class, Boolean.class);
    scalar("integer", "int32", int.class, Integer.class);
    scalar("integer", "int64", long.class, Long.class);
    scalar("integer", "int16", short.class, Short.class);
    scalar("integer", "int8", byte.class, Byte.class);
    scalar("integer", "", BigInteger.class);
    scalar("number", "double", double.class, Double.class);
    scalar("number", "float", float.class, Float.class);
    scalar("number", "", BigDecimal.class);
    scalar("string", "", String.class, char.class, Character.class, char[].class);
    scalar("string", "byte", byte[].class);
    scalar("string", "date-time", Instant.class, OffsetDateTime.class);
    scalar("string", "date-time-zoned", ZonedDateTime.class);
    scalar("string", "date-time-local", LocalDateTime.class);
    scalar("string", "date", LocalDate.class);
    scalar("string", "time-local", LocalTime.class);
    scalar("string", "duration", Duration.class);
    scalar("string", "time-zone", ZoneId.class);
    scalar("string", "uuid", UUID.class);
    scalar("string", "uri-reference", URI.class);
    scalar("null", "", Void.class);
  }

  private final ObjectNode components;
  private final Map<JavaType, String> names = new HashMap<>();

  private final Map<JavaType, String> formNames = new HashMap<>();

  private final boolean ofAnswers;

  /** Adds to {@code components}, and keeps clear of the names already there. */
  private Schemas(ObjectNode components, boolean ofAnswers) {
    this.components = components;
    this.ofAnswers = ofAnswers;
  }

  /** Types as they are declared, which is what a client must send. */
  static Schemas declared(ObjectNode components) {
    return new Schemas(components, false);
  }

  /** All that Java lets a type hold: any reference may be null, and a double need not be finite. */
  static Schemas answered(ObjectNode components) {
    return new Schemas(components, true);
  }

  ObjectNode of(Class<?> type) {
    return of(Json.mapper().constructType(type));
  }

  ObjectNode of(JavaType type) {
    ObjectNode schema = ofUsualValues(type);
    if (!ofAnswers) {
      return schema;
    }
    if (FLOATING.contains(type.getRawClass())) {
      ObjectNode notFinite = typed("string");
      notFinite.putArray("enum").add("NaN").add("Infinity").add("-Infinity");
      schema = either(schema, notFinite);
    }
    return type.isPrimitive() ? schema : orNull(schema);
  }

  /** A type whose form is not known gets the schema that allows anything. */
  private ObjectNode ofUsualValues(JavaType type) {
    Class<?> raw = type.getRawClass();
    ObjectNode scalar = SCALARS.get(raw);
    if (scalar != null) {
      return scalar.deepCopy();
    } else if (raw == Optional.class) {
      return orNull(of(type.containedTypeOrUnknown(0)));
    } else if (type.isArrayType() || type.isCollectionLikeType()) {
      return typed("array").set("items", of(type.getContentType()));
    } else if (type.isMapLikeType()) {
      return typed("object").set("additionalProperties", of(type.getContentType()));
    } else if (raw.isEnum()) {
      return object().set("enum", Json.tree(Json.write(raw.getEnumConstants())));
    } else if (raw.isRecord() && !hasOwnFormat(raw)) {
      return reference(type);
    }
    ObjectNode any =
        object().put("description", "A " + raw.getSimpleName() + ", in its own JSON form");
    ObjectNode form = ofAnswers ? null : formOf(type);
    return form == null ? any : any.set("x-form", form);
  }

  /** What is known of such a form's parts. It doesn't say which must or may be sent. */
  private @Nullable ObjectNode formOf(JavaType type) {
    if (type.hasRawClass(Date.class)) {
      return of(Instant.class);
    }
    String name = formNames.get(type);
    if (name == null) {
      SentForms.Variants variants = SentForms.variantsOf(type);
      if (variants == null && SentForms.fieldsOf(type) == null) {
        return null;
      }
      name = freeName(type.getRawClass(), "-form");
      formNames.put(type, name); // Before its parts, which may refer to it.
      if (variants == null) {
        listFields(type, components.putObject(name));
      } else {
        listVariants(variants, components.putObject(name));
      }
    }
    return object().put("$ref", PREFIX + name);
  }

  private void listVariants(SentForms.Variants variants, ObjectNode form) {
    if (variants.tagField() != null) {
      form.put("x-tag", variants.tagField());
    }
    ObjectNode byTag = form.putObject(variants.wrapped() ? "x-fields" : "x-variants");
    variants.byTag().forEach((tag, type) -> listFields(type, byTag.putObject(tag)));
  }

  private void listFields(JavaType type, ObjectNode form) {
    Map<String, SentForms.Field> fields = SentForms.fieldsOf(type);
    if (fields != null) {
      ObjectNode byName = form.putObject("x-fields");
      fields.forEach((name, field) -> byName.set(name, ofField(field)));
    }
  }

  private ObjectNode ofField(SentForms.Field field) {
    return switch (field.reading()) {
      case AS_ITS_TYPE -> of(field.type());
      case AS_SECONDS -> ofNumbers(field.type(), "unixtime");
      case AS_MILLIS -> ofNumbers(field.type(), "unixtime-millis");
      case OTHERWISE -> object();
    };
  }

  private static ObjectNode ofNumbers(JavaType type, String format) {
    if (type.getContentType() == null) {
      return typed("number").put("format", format);
    }
    ObjectNode item = ofNumbers(type.getContentType(), format);
    if (type.isMapLikeType()) {
      return typed("object").set("additionalProperties", item);
    }
    return type.isReferenceType() ? orNull(item) : typed("array").set("items", item);
  }

  private ObjectNode reference(JavaType type) {
    String name = names.get(type);
    if (name == null) {
      name = freeName(type.getRawClass(), ofAnswers ? "-answer" : "");
      names.put(type, name); // Before its fields, which may refer to it.
      describe(type, components.putObject(name));
    }
    return object().put("$ref", PREFIX + name);
  }

  private void describe(JavaType type, ObjectNode schema) {
    ObjectNode properties = schema.put("type", "object").putObject("properties");
    for (RecordField field : RecordField.of(type)) {
      ObjectNode value = of(field.type());
      properties.set(field.name(), field.nullable() ? orNull(value) : value);
      if (!field.optional()) {
        schema.withArrayProperty("required").add(field.name());
      }
    }
    // A node passes over these in a request, and a kept result may be older than they are.
    for (RecordField field : RecordField.derivedOf(type)) {
      ObjectNode value = of(field.type());
      properties.set(
          field.name(), (field.nullable() ? orNull(value) : value).put("readOnly", true));
    }
    schema.put("additionalProperties", false);
  }

  /** Such as {@code Wallet.Deposit}, numbered if another type has that name. */
  private String freeName(Class<?> type, String suffix) {
    String qualified = type.getName();
    String plain =
        qualified
                .substring(qualified.lastIndexOf('.') + 1)
                .replace('$', '.')
                .replaceAll("[^A-Za-z0-9._]", "_")
            + suffix;
    String name = plain;
    for (int n = 2; components.has(name); n++) {
      name = plain + "-" + n;
    }
    return name;
  }

  /** Whether Jackson's annotations, on it or on an interface of it, do more than rename fields. */
  private boolean hasOwnFormat(Class<?> type) {
    Object[] components =
        Arrays.stream(type.getRecordComponents()).map(RecordComponent::getType).toArray();
    AnnotatedElement[] otherConstructors =
        Arrays.stream(type.getDeclaredConstructors())
            .filter(constructor -> !ofAnswers) // None changes how the record is written.
            .filter(constructor -> !Arrays.equals(constructor.getParameterTypes(), components))
            .toArray(AnnotatedElement[]::new);
    return jacksonAnnotations(
            new Class<?>[] {type},
            type.getInterfaces(),
            type.getDeclaredMethods(),
            otherConstructors)
        .anyMatch(
            annotation ->
                !(annotation instanceof JsonProperty name)
                    || name.access() == JsonProperty.Access.WRITE_ONLY);
  }

  private static Stream<Annotation> jacksonAnnotations(AnnotatedElement[]... elements) {
    return Arrays.stream(elements)
        .flatMap(Arrays::stream)
        .flatMap(element -> Arrays.stream(element.getDeclaredAnnotations()))
        .filter(a -> a.annotationType().isAnnotationPresent(JacksonAnnotation.class));
  }

  private static ObjectNode orNull(ObjectNode schema) {
    ObjectNode none = typed("null");
    boolean allowed = schema.equals(none) || schema.path("anyOf").path(1).equals(none);
    return allowed ? schema : either(schema, none);
  }

  private static ObjectNode either(ObjectNode usual, ObjectNode other) {
    ObjectNode either = object();
    either.putArray("anyOf").add(usual).add(other);
    return either;
  }

  private static void scalar(String type, String format, Class<?>... classes) {
    for (Class<?> each : classes) {
      SCALARS.put(each, format.isEmpty() ? typed(type) : typed(type).put("format", format));
    }
  }

  static ObjectNode typed(String type) {
    return object().put("type", type);
  }

  private static ObjectNode object() {
    return JsonNodeFactory.instance.objectNode();
  }

  static ObjectNode reference(String kind, String name) {
    return JsonNodeFactory.instance.objectNode().put("$ref", "#/components/" + kind + "/" + name);
  }
}
