package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.annotation.JsonTypeInfo;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Constants;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Raw;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import java.lang.annotation.Annotation;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Member;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Finds the stored fields that clients see as they are stored, but for any {@code WRITE_ONLY}
 * fields inside them. A build that lacks such a field can show it with none of its code.
 */
public final class ShownFields {
  /** Stands in a path for any item of a list, or value of a map. */
  public static final String ITEM = "/*";

  /** Ends a path at which there is a record, of which only the shown fields may be given. */
  public static final String RECORD = "/";

  private final Map<String, Boolean> paths = new TreeMap<>();
  private final Set<StoredType> entered = new HashSet<>();

  private ShownFields() {}

  /**
   * Whether each is such a field, by its path, and whether each list's items are shown in their
   * stored order. A recursive type is entered once.
   */
  public static Map<String, Boolean> of(StoredType type, String path) {
    ShownFields fields = new ShownFields();
    fields.add(type, path, true);
    return fields.paths;
  }

  /** {@code bare} is whether all that holds this value leaves it as it is. */
  private void add(StoredType type, String path, boolean bare) {
    if (!entered.add(type)) {
      return;
    }
    switch (type) {
      case Struct record -> {
        paths.put(path + RECORD, true);
        for (Field field : record.fields()) {
          boolean left = bare && leavesBare(record.type(), field, Annotations::isPlain);
          paths.put(path + "/" + field.name(), left && showsAsStored(field.type()));
          add(field.type(), path + "/" + field.name(), left);
        }
      }
      case Choice choice -> {
        boolean left = bare && isBare(choice, Annotations::isPlain);
        choice.members().forEach((tag, each) -> add(each, path + "/" + tag, left));
      }
      case Maybe maybe -> add(maybe.content(), path, bare);
      case Sequence items -> {
        paths.put(path + ITEM, bare);
        add(items.item(), path + ITEM, bare);
      }
      case Mapping map -> add(map.value(), path + ITEM, bare);
      default -> {}
    }
    entered.remove(type);
  }

  /** Tells the annotations that are allowed on a part of a class. */
  private interface Rule {
    boolean allows(Annotation found, AnnotatedElement element, Class<?> type);
  }

  private static boolean isPlainOrHides(Annotation found, AnnotatedElement element, Class<?> type) {
    return Annotations.isPlain(found, element, type)
        || (found instanceof JsonProperty property
            && property.access() == JsonProperty.Access.WRITE_ONLY);
  }

  /** Paths don't reach the depths of a recursive type, so that may hide nothing. */
  private static boolean showsAsStored(StoredType type) {
    List<StoredType> all = Stream.concat(Stream.of(type), type.descendants().stream()).toList();
    if (!isTaggedAsStored(type) || !all.stream().allMatch(ShownFields::tagsPartsAsStored)) {
      return false;
    }
    return all.stream().allMatch(part -> isBare(part, Annotations::isPlain))
        || all.stream()
            .allMatch(
                part ->
                    isBare(part, ShownFields::isPlainOrHides)
                        && !part.descendants().contains(part));
  }

  private static boolean tagsPartsAsStored(StoredType type) {
    return type.parts().stream()
        .allMatch(part -> type instanceof Choice ? part instanceof Struct : isTaggedAsStored(part));
  }

  /** Storage tags a value only where a choice is declared, and then as SIMPLE_NAME does. */
  private static boolean isTaggedAsStored(StoredType type) {
    JsonTypeInfo tag = Annotations.ofClass(type.type(), JsonTypeInfo.class);
    return tag == null
        ? !(type instanceof Choice)
        : type instanceof Choice
            && tag.use() == JsonTypeInfo.Id.SIMPLE_NAME
            && tag.include() == JsonTypeInfo.As.PROPERTY
            && tag.property().isEmpty();
  }

  private static boolean isBare(StoredType type, Rule rule) {
    return switch (type) {
      case Converted converted -> false;
      case Raw raw -> true;
      case Sequence items -> items.type() != char[].class; // Clients see that as a string.
      case Constants constants when Annotations.isJdk(type.type()) ->
          Arrays.equals(Json.write(type.type().getEnumConstants()), Json.write(constants.names()));
      case Mapping map -> map.hasTextKeys();
      case Struct record ->
          allows(record.type(), Annotations.elements(record.type()), rule)
              && record.fields().stream().allMatch(field -> leavesBare(record.type(), field, rule));
      default ->
          Annotations.isJdk(type.type())
              || allows(type.type(), Annotations.elements(type.type()), rule);
    };
  }

  private static boolean leavesBare(Class<?> record, Field field, Rule rule) {
    String name = record.getRecordComponents()[field.index()].getName();
    Stream<AnnotatedElement> members =
        Annotations.elements(record)
            .filter(
                element ->
                    !(element instanceof Member member)
                        || member.getName().equals(name)
                        || element.isAnnotationPresent(JsonValue.class));
    Stream<AnnotatedElement> parameters =
        Stream.of(record.getDeclaredConstructors())
            .filter(made -> made.getParameterCount() == record.getRecordComponents().length)
            .map(made -> made.getParameters()[field.index()]);
    return PlainAccessors.returnsField(record, name)
        && allows(record, Stream.concat(members, parameters), rule);
  }

  private static boolean allows(Class<?> type, Stream<AnnotatedElement> elements, Rule rule) {
    return elements.allMatch(
        element -> Annotations.on(element).allMatch(found -> rule.allows(found, element, type)));
  }
}
