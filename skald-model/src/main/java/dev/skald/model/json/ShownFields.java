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
import dev.skald.model.value.StoredType.Scalar;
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

  /** What a build has at a path. A stored value is given only by the form that is known for it. */
  public enum Form {
    SCALAR,
    RAW,
    LIST,
    MAP,
    RECORD,
    CHOICE;

    /** The path that says so. */
    public String at(String path) {
      return path + "//" + name();
    }
  }

  private final Map<String, Boolean> paths = new TreeMap<>();
  private final Set<StoredType> entered = new HashSet<>();

  private ShownFields() {}

  /**
   * Whether each is such a field, by its path, and whether each list's items are shown in their
   * stored order, with each value's {@link Form}. A recursive type is entered once. A path that
   * ends in a slash voids what other builds have said of the paths that begin with it.
   */
  public static Map<String, Boolean> of(StoredType type, String path) {
    ShownFields fields = new ShownFields();
    fields.add(type, path, true);
    return fields.paths;
  }

  /** {@code bare} is whether all that holds this value leaves it as it is. */
  private void add(StoredType type, String path, boolean bare) {
    if ((type instanceof Struct || type instanceof Choice) && !entered.add(type)) {
      mark(path + "/", false);
      return;
    }
    mark(path + "//", false);
    switch (type) {
      case Struct record -> {
        mark(Form.RECORD.at(path), true);
        for (Field field : record.fields()) {
          boolean left = bare && leavesBare(record.type(), field, Annotations::isPlain);
          mark(path + "/" + field.name(), left && showsAsStored(field.type()));
          add(field.type(), path + "/" + field.name(), left);
        }
      }
      case Choice choice -> {
        mark(Form.CHOICE.at(path), true);
        boolean left = bare && isBare(choice, Annotations::isPlain);
        choice.members().forEach((tag, each) -> add(each, path + "/" + tag, left));
      }
      case Maybe maybe -> add(maybe.content(), path, bare);
      case Sequence items -> {
        mark(Form.LIST.at(path), true);
        mark(path + ITEM, bare);
        add(items.item(), path + ITEM, bare);
      }
      case Mapping map -> {
        mark(Form.MAP.at(path), true);
        add(map.value(), path + ITEM, bare);
      }
      case Scalar scalar -> mark(Form.SCALAR.at(path), true);
      case Constants constants -> mark(Form.SCALAR.at(path), true);
      case Raw raw -> mark(Form.RAW.at(path), true);
      case Converted converted -> {}
    }
    entered.remove(type);
  }

  /** Two fields share a path if a name has a slash in it. */
  private void mark(String path, boolean shown) {
    paths.merge(path, shown, Boolean::logicalAnd);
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

  private static boolean showsAsStored(StoredType type) {
    List<StoredType> all = Stream.concat(Stream.of(type), type.descendants().stream()).toList();
    return isTaggedAsStored(type)
        && all.stream()
            .allMatch(part -> tagsPartsAsStored(part) && isBare(part, ShownFields::isPlainOrHides));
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
        && !DisplacedFields.of(record).contains(name)
        && allows(record, Stream.concat(members, parameters), rule);
  }

  private static boolean allows(Class<?> type, Stream<AnnotatedElement> elements, Rule rule) {
    return elements.allMatch(
        element -> Annotations.on(element).allMatch(found -> rule.allows(found, element, type)));
  }
}
