package dev.skald.model.legacyjson;

import com.fasterxml.jackson.annotation.JsonAlias;
import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonPropertyOrder;
import com.fasterxml.jackson.annotation.JsonSubTypes;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonTypeName;
import java.lang.annotation.Annotation;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.annotation.JsonNaming;
import tools.jackson.databind.cfg.MapperConfig;
import tools.jackson.databind.introspect.Annotated;
import tools.jackson.databind.introspect.BeanPropertyDefinition;
import tools.jackson.databind.introspect.JacksonAnnotationIntrospector;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/**
 * Checks that Jackson writes back everything that was stored. Only a type with annotations that let
 * its reader drop or replace something without telling needs that.
 */
final class Rewriting {
  private static final Set<Class<?>> HARMLESS =
      Set.of(
          JsonInclude.class,
          JsonNaming.class,
          JsonPropertyOrder.class,
          JsonSubTypes.class,
          JsonTypeName.class);

  private static final JsonMapper IN_FULL =
      OldReader.MAPPER.rebuild().annotationIntrospector(new NoOmissions()).build();

  private static final Map<JavaType, Rewriting> BY_TYPE = new ConcurrentHashMap<>();

  private final Set<Class<?>> seen = new HashSet<>();

  /** Fields' former names, and fields that a method derives, perhaps from the clock. */
  private final Set<String> exempt = new HashSet<>();

  private boolean needed;

  private Rewriting(JavaType type) {
    visit(type);
  }

  static Rewriting of(JavaType type) {
    return BY_TYPE.computeIfAbsent(type, Rewriting::new);
  }

  private void visit(JavaType type) {
    Class<?> raw = type.getRawClass();
    if (type.isArrayType()) {
      visit(type.getContentType());
      return;
    }
    boolean own = !Annotations.isJdk(raw) && !JsonNode.class.isAssignableFrom(raw) && seen.add(raw);
    for (JavaType argument : type.getBindings().getTypeParameters()) {
      if (!seen.contains(argument.getRawClass()) || argument.hasGenericTypes()) {
        visit(argument);
      }
    }
    if (own) {
      visitOwn(raw);
    }
  }

  private void visitOwn(Class<?> raw) {
    Annotations.all(raw).forEach(this::note);
    if (raw.isEnum()) {
      return;
    }
    for (BeanPropertyDefinition property : Annotations.describe(raw).findProperties()) {
      if (!property.hasField() && !property.hasSetter() && !property.hasConstructorParameter()) {
        exempt.add(property.getName());
      }
    }
    Fields.stored(raw)
        .forEach(field -> visit(OldReader.MAPPER.constructType(field.getGenericType())));
    if (raw.isSealed()) {
      Stream.of(raw.getPermittedSubclasses())
          .map(OldReader.MAPPER::constructType)
          .forEach(this::visit);
    }
  }

  private void note(Annotation annotation) {
    switch (annotation) {
      case JsonAlias alias -> exempt.addAll(List.of(alias.value()));
      case JsonTypeInfo tag -> needed |= tag.defaultImpl() != JsonTypeInfo.class;
      case JsonProperty property -> needed |= property.access() != JsonProperty.Access.AUTO;
      case JsonSubTypes listed ->
          Stream.of(listed.value())
              .forEach(each -> visit(OldReader.MAPPER.constructType(each.value())));
      default -> needed |= !HARMLESS.contains(annotation.annotationType());
    }
  }

  /**
   * Gives {@code lostAtTop} the stored fields of the value itself that it would not write.
   *
   * @return any other difference, or null
   */
  @Nullable String compare(byte[] json, @Nullable Object value, Consumer<String> lostAtTop) {
    if (!needed) {
      return null;
    }
    JsonNode stored = OldReader.MAPPER.readTree(json);
    JsonNode back;
    try {
      back = OldReader.MAPPER.readTree(IN_FULL.writeValueAsBytes(value));
    } catch (JacksonException unwritable) {
      return "an earlier release of Skald stored something that this build's classes may not hold";
    }
    if (stored instanceof ObjectNode fields && back.isObject()) {
      List<String> lost =
          fields.propertyNames().stream()
              .filter(name -> !back.has(name) && !exempt.contains(name))
              .toList();
      lost.forEach(lostAtTop);
      fields.remove(lost);
    }
    String path = difference(stored, back);
    return path == null
        ? null
        : "this build's classes don't hold what an earlier release of Skald stored at \"%s\""
            .formatted(path);
  }

  /** The path of something in {@code stored} that {@code back} lacks, or null. */
  private @Nullable String difference(JsonNode stored, JsonNode back) {
    if (stored.isObject() && back.isObject()) {
      for (Map.Entry<String, JsonNode> field : stored.properties()) {
        String name = field.getKey();
        String path = exempt.contains(name) ? null : difference(field.getValue(), back.path(name));
        if (path != null) {
          return "/" + name + path;
        }
      }
      return null;
    } else if (stored.isArray() && back.isArray() && stored.size() <= back.size()) {
      Set<JsonNode> anyOrder = back.valueStream().collect(Collectors.toSet()); // It may be a set.
      for (int i = 0; i < stored.size(); i++) {
        JsonNode item = stored.get(i);
        String path = anyOrder.contains(item) ? null : difference(item, back.get(i));
        if (path != null && back.valueStream().allMatch(other -> difference(item, other) != null)) {
          return "/" + i + path;
        }
      }
      return null;
    } else if (stored.isNumber() && back.isNumber()) {
      return stored.decimalValue().compareTo(back.decimalValue()) == 0 ? null : "";
    }
    return stored.equals(back) || (stored.isNull() && !back.isMissingNode()) ? null : "";
  }

  private static final class NoOmissions extends JacksonAnnotationIntrospector {
    private static final long serialVersionUID = 1;

    @Override
    public JsonInclude.Value findPropertyInclusion(MapperConfig<?> config, Annotated annotated) {
      return JsonInclude.Value.empty();
    }
  }
}
