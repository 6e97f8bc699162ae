package dev.skald.core.openapi;

import com.fasterxml.jackson.annotation.JacksonAnnotation;
import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonIgnore;
import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import dev.skald.model.json.Json;
import dev.skald.model.json.RecordField;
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
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** JSON Schemas of an application's types. Each record is described once, and referred to. */
final class Schemas {
  static final String PREFIX = "#/components/schemas/";

  private static final Set<Class<?>> FLOATING =
      Set.of(double.class, Double.class, float.class, Float.class);
  private static final Map<Class<?>, ObjectNode> SCALARS = new HashMap<>();

  /** The annotations that leave each field's value to be read as its type is. */
  private static final Set<Class<?>> KEEP_VALUES =
      Set.of(
          JsonAlias.class,
          JsonIgnore.class,
          JsonIgnoreProperties.class,
          JsonInclude.class,
          JsonNaming.class,
          JsonProperty.class,
          JsonPropertyOrder.class);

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

  /** The records whose fields are being listed, since one may contain itself. */
  private final Set<Class<?>> listing = new HashSet<>();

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
    if (!ofAnswers && raw.isRecord() && keepsValues(raw) && listing.add(raw)) {
      listFields(type, any.putObject("x-fields"));
      listing.remove(raw);
    }
    return any;
  }

  /** Gives each field's schema under all its names, and doesn't say which must or may be sent. */
  private void listFields(JavaType record, ObjectNode fields) {
    for (RecordField field : RecordField.of(record)) {
      ObjectNode value = of(field.type());
      fields.set(field.name(), value);
      field.aliasesIn(record.getRawClass()).forEach(alias -> fields.putIfAbsent(alias, value));
    }
  }

  private static boolean keepsValues(Class<?> record) {
    return jacksonAnnotations(
            new Class<?>[] {record},
            record.getInterfaces(),
            record.getDeclaredMethods(),
            record.getDeclaredConstructors())
        .allMatch(annotation -> KEEP_VALUES.contains(annotation.annotationType()));
  }

  private ObjectNode reference(JavaType type) {
    String name = names.get(type);
    if (name == null) {
      name = freeName(type.getRawClass());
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
  private String freeName(Class<?> type) {
    String qualified = type.getName();
    String plain =
        qualified
                .substring(qualified.lastIndexOf('.') + 1)
                .replace('$', '.')
                .replaceAll("[^A-Za-z0-9._]", "_")
            + (ofAnswers ? "-answer" : "");
    String name = plain;
    for (int n = 2; components.has(name); n++) {
      name = plain + "-" + n;
    }
    return name;
  }

  /** Whether Jackson's annotations, on it or on an interface of it, do more than rename fields. */
  private static boolean hasOwnFormat(Class<?> type) {
    Object[] components =
        Arrays.stream(type.getRecordComponents()).map(RecordComponent::getType).toArray();
    AnnotatedElement[] otherConstructors =
        Arrays.stream(type.getDeclaredConstructors())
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
