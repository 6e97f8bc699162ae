package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonIgnoreType;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonUnwrapped;
import dev.skald.api.Unknown;
import java.lang.reflect.Type;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.AnnotationIntrospector;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.KeyDeserializer;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.annotation.JsonSerialize;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.AnnotatedField;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.jsontype.NamedType;
import tools.jackson.databind.util.IgnorePropertiesUtil;

/**
 * Refuses the types whose answers can't be read back as the value that a node had. It looks only at
 * declarations, so a client can ask before it sends anything.
 */
public final class ReadableTypes {
  /** A generic record may hold itself with ever longer arguments. */
  private static final int MAX_DEPTH = 64;

  private static final SerializationConfig CONFIG = JsonMappers.LENIENT.serializationConfig();
  private static final AnnotationIntrospector ANNOTATIONS = CONFIG.getAnnotationIntrospector();
  private static final Set<Type> READABLE = ConcurrentHashMap.newKeySet();

  private final JavaType root;
  private final Set<JavaType> seen = new HashSet<>();

  private ReadableTypes(JavaType root) {
    this.root = root;
  }

  /** Throws an IllegalArgumentException that names the part which can't be read back, if any. */
  public static void require(Type type) {
    if (!READABLE.contains(type)) {
      new ReadableTypes(Json.type(type)).check(Json.type(type), null, 0);
      READABLE.add(type);
    }
  }

  /** {@code holder} is the field that has the value, whose annotations apply to its items too. */
  private void check(JavaType type, @Nullable Annotated holder, int depth) {
    Class<?> raw = type.getRawClass();
    if (depth > MAX_DEPTH || raw.isEnum() || hasOwnWriter(holder)) {
      return;
    }
    List<NamedType> listed = holder == null ? null : ANNOTATIONS.findSubtypes(CONFIG, holder);
    if (listed != null) {
      listed.forEach(member -> check(Json.type(member.getType()), null, depth + 1));
    }
    if (type.getKeyType() != null) {
      checkKey(type.getKeyType(), holder);
      check(type.getKeyType(), null, depth + 1);
    }
    if (type.getContentType() != null) {
      check(type.getContentType(), holder, depth + 1);
    } else if (!TypeHash.isBuiltIn(raw)) {
      checkClass(type, holder, depth);
    }
  }

  private void checkClass(JavaType type, @Nullable Annotated holder, int depth) {
    BeanDescription bean = Annotations.describe(type);
    if (bean.findJsonValueAccessor() != null || hasOwnWriter(bean.getClassInfo())) {
      return;
    }
    List<BeanPropertyDefinition> shown =
        bean.findProperties().stream()
            .filter(property -> isShown(property, bean.getClassInfo(), holder))
            .filter(property -> !isNarrowedAway(property, type.getRawClass(), bean.getClassInfo()))
            .filter(property -> !isNarrowedAway(property, type.getRawClass(), holder))
            .toList();
    for (String field : fieldsOf(bean)) {
      if (shown.stream().noneMatch(property -> property.getInternalName().equals(field))) {
        throw refusal("answers may hide " + type.getRawClass().getSimpleName() + "." + field);
      }
    }
    if (!seen.add(type)) {
      return;
    }
    for (BeanPropertyDefinition property : shown) {
      JsonUnwrapped unwrapped = property.getAccessor().getAnnotation(JsonUnwrapped.class);
      if (unwrapped != null && unwrapped.enabled()) {
        throw refusal(
            "%s.%s is @JsonUnwrapped"
                .formatted(type.getRawClass().getSimpleName(), property.getInternalName()));
      }
      check(property.getAccessor().getType(), property.getAccessor(), depth + 1);
    }
    TypeHash.subtypes(type.getRawClass())
        .filter(member -> !member.hasRawClass(type.getRawClass()))
        .forEach(member -> check(member, holder, depth + 1));
  }

  /**
   * A node checks that a key's own text parses back, unless it stands for a record's one string.
   */
  private void checkKey(JavaType key, @Nullable Annotated holder) {
    JsonSerialize writer = holder == null ? null : holder.getAnnotation(JsonSerialize.class);
    JsonDeserialize reader = holder == null ? null : holder.getAnnotation(JsonDeserialize.class);
    if (!KeyForm.isComposite(key)
        || (reader != null && reader.keyUsing() != KeyDeserializer.None.class)) {
      return;
    }
    boolean ownText =
        (writer != null && writer.keyUsing() != ValueSerializer.None.class)
            || Stream.concat(Stream.of(key), TypeHash.subtypes(key.getRawClass()))
                .anyMatch(each -> KeyForm.hasOwnText(each.getRawClass()));
    KeyForm form = KeyForm.of(key, null);
    if (ownText && (form.parser() == null || form.absent() != null)) {
      throw refusal(
          "a map's key, %s, has a text of its own, which may be a mask"
              .formatted(key.getRawClass().getSimpleName()));
    }
  }

  /** The names in Java of the fields that a reader would have to fill. */
  private static List<String> fieldsOf(BeanDescription bean) {
    Set<String> named = bean.isRecordType() ? null : Annotations.namesReadOrIgnored(bean.getType());
    return StreamSupport.stream(bean.getClassInfo().fields().spliterator(), false)
        .filter(field -> !field.isTransient() && !field.isStatic())
        .filter(field -> !field.getType().hasRawClass(Unknown.class))
        .filter(field -> bean.findAnyGetter() == null || !field.getType().isMapLikeType())
        .map(AnnotatedField::getName)
        .filter(name -> named == null || named.contains(name))
        .toList();
  }

  private static boolean isShown(
      BeanPropertyDefinition property, Annotated owner, @Nullable Annotated holder) {
    return property.couldSerialize()
        && !hides(owner, property)
        && (holder == null || !hides(holder, property))
        && !isFiltered(owner)
        && !isFiltered(property.getAccessor())
        && !property.getRawPrimaryType().isAnnotationPresent(JsonIgnoreType.class);
  }

  private static boolean hides(Annotated place, BeanPropertyDefinition property) {
    return IgnorePropertiesUtil.shouldIgnore(
        property.getName(),
        ANNOTATIONS.findPropertyIgnoralByName(CONFIG, place).findIgnoredForSerialization(),
        ANNOTATIONS.findPropertyInclusionByName(CONFIG, place).getIncluded());
  }

  private static boolean isFiltered(Annotated place) {
    JsonInclude include = place.getAnnotation(JsonInclude.class);
    return include != null && include.value() == JsonInclude.Include.CUSTOM;
  }

  /** Whether {@code @JsonSerialize} has its owner written as a supertype that lacks it. */
  private static boolean isNarrowedAway(
      BeanPropertyDefinition property, Class<?> owner, @Nullable Annotated place) {
    JsonSerialize writer = place == null ? null : place.getAnnotation(JsonSerialize.class);
    return writer != null
        && Stream.of(writer.as(), writer.contentAs())
            .filter(view -> view != owner && view.isAssignableFrom(owner))
            .anyMatch(
                view ->
                    Annotations.describe(Json.type(view)).findProperties().stream()
                        .noneMatch(shown -> shown.getName().equals(property.getName())));
  }

  /** The application then answers for what its JSON holds. */
  private static boolean hasOwnWriter(@Nullable Annotated place) {
    return place != null
        && (ANNOTATIONS.findSerializer(CONFIG, place) != null
            || ANNOTATIONS.findSerializationConverter(CONFIG, place) != null);
  }

  private IllegalArgumentException refusal(String why) {
    return new IllegalArgumentException(
        "%s can't be read back from an answer, since %s. Ask for its JSON, as with callJson, stateJson or resultJson, or have a query return a plain record"
            .formatted(root.toCanonical(), why));
  }
}
