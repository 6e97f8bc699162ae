package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.HashSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.UUID;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * Lists the places in a type's JSON, so that two builds' types can be compared without their code.
 * Each line is a kind and a path, such as {@code TEXT /address/zip}.
 */
public final class Shape {
  /** What is at a place. The names are stored. */
  public enum Kind {
    TEXT,
    WHOLE,
    NUMBER,
    BOOLEAN,
    LIST,
    MAP,
    RECORD,
    ENUM,
    /** One of an enum's constants. */
    CONSTANT,
    /** A sealed interface, whose records come under their tags. */
    CHOICE,
    /** Only the application's code can say what it reads. */
    ANY
  }

  /** Keeps a manifest small, whatever the type. */
  private static final int MAX_LINES = 1000;

  private static final Set<Class<?>> TEXTS =
      Set.of(String.class, UUID.class, Instant.class, LocalDate.class, LocalDateTime.class);
  private static final Set<Class<?>> WHOLES =
      Set.of(int.class, long.class, Integer.class, Long.class);
  private static final Set<Class<?>> NUMBERS = Set.of(double.class, Double.class, BigDecimal.class);

  /** With these alone, a record's components are still all that it reads. */
  private static final Set<Class<?>> PLAIN =
      Set.of(JsonInclude.class, JsonNaming.class, JsonPropertyOrder.class, JsonTypeName.class);

  private final SortedSet<String> lines = new TreeSet<>();
  private final Set<Class<?>> enclosing = new HashSet<>();

  private final int maxLines;

  private Shape(int maxLines) {
    this.maxLines = maxLines;
  }

  public static SortedSet<String> of(JavaType type) {
    return of(type, MAX_LINES);
  }

  /**
   * Whatever comes after about {@code maxLines}, or has too many constants to fit, is {@link
   * Kind#ANY}.
   */
  public static SortedSet<String> of(JavaType type, int maxLines) {
    Shape shape = new Shape(maxLines);
    shape.add(type, "");
    return shape.lines;
  }

  /** The path of what is called {@code name} under {@code parent}. */
  public static String path(String parent, String name) {
    return parent + "/" + name.replace("~", "~0").replace("/", "~1");
  }

  private void add(JavaType type, String path) {
    if (type.isReferenceType()) {
      add(type.getContentType(), path);
      return;
    }
    Class<?> raw = type.getRawClass();
    int constants = raw.isEnum() ? raw.getEnumConstants().length : 0;
    Kind kind =
        lines.size() + constants > maxLines || enclosing.contains(raw) ? Kind.ANY : kindOf(type);
    lines.add(kind + " " + path);
    switch (kind) {
      case LIST, MAP -> add(type.getContentType(), path(path, "*"));
      case ENUM -> {
        for (Object constant : raw.getEnumConstants()) {
          lines.add(Kind.CONSTANT + " " + path(path, ((Enum<?>) constant).name()));
        }
      }
      case RECORD -> {
        enclosing.add(raw);
        RecordField.of(type).forEach(field -> add(field.type(), path(path, field.name())));
        enclosing.remove(raw);
      }
      case CHOICE -> {
        for (Class<?> record : raw.getPermittedSubclasses()) {
          JsonTypeName name = record.getAnnotation(JsonTypeName.class);
          String tag =
              name == null || name.value().isEmpty() ? record.getSimpleName() : name.value();
          add(Json.type(record), path(path, tag));
        }
      }
      default -> {}
    }
  }

  private static Kind kindOf(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (TEXTS.contains(raw)) {
      return Kind.TEXT;
    } else if (WHOLES.contains(raw)) {
      return Kind.WHOLE;
    } else if (NUMBERS.contains(raw)) {
      return Kind.NUMBER;
    } else if (raw == boolean.class || raw == Boolean.class) {
      return Kind.BOOLEAN;
    } else if (raw.isEnum()) {
      return Annotations.isJdk(raw) || Annotations.any(raw) ? Kind.ANY : Kind.ENUM;
    } else if (Annotations.isJdk(raw)) {
      return type.isMapLikeType() ? Kind.MAP : type.isCollectionLikeType() ? Kind.LIST : Kind.ANY;
    } else if (!Annotations.all(raw).allMatch(Shape::isPlain)) {
      return Kind.ANY;
    }
    return raw.isRecord() ? Kind.RECORD : isFlatChoice(raw) ? Kind.CHOICE : Kind.ANY;
  }

  private static boolean isFlatChoice(Class<?> type) {
    return type.isInterface()
        && type.isSealed()
        && Set.of(type.getPermittedSubclasses()).stream().allMatch(Class::isRecord);
  }

  private static boolean isPlain(Annotation annotation) {
    return switch (annotation) {
      case JsonProperty property -> property.access() == JsonProperty.Access.AUTO;
      case JsonIgnoreProperties ignored -> ignored.value().length == 0;
      case JsonTypeInfo tag ->
          tag.use() == JsonTypeInfo.Id.SIMPLE_NAME && tag.defaultImpl() == JsonTypeInfo.class;
      default -> PLAIN.contains(annotation.annotationType());
    };
  }
}
