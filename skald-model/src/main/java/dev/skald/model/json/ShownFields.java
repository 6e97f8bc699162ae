package dev.skald.model.json;

import com.fasterxml.jackson.annotation.JsonFormat;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Converted;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import java.lang.reflect.AnnotatedElement;
import java.lang.reflect.Member;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the stored fields of which clients see everything, so that their stored form is public. */
public final class ShownFields {
  /** Stands in a path for any item of a list, or value of a map. */
  public static final String ITEM = "/*";

  private final Map<String, Boolean> paths = new TreeMap<>();
  private final Set<StoredType> entered = new HashSet<>();

  private ShownFields() {}

  /** Whether each is such a field, by its path. A recursive type is entered once. */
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
        for (Field field : record.fields()) {
          boolean left = bare && leavesBare(record.type(), field);
          paths.put(path + "/" + field.name(), left && showsAll(field.type()));
          add(field.type(), path + "/" + field.name(), left);
        }
      }
      case Choice choice -> {
        boolean left = bare && hidesNothing(choice);
        choice.members().forEach((tag, each) -> add(each, path + "/" + tag, left));
      }
      case Maybe maybe -> add(maybe.content(), path, bare);
      case Sequence items -> add(items.item(), path + ITEM, bare);
      case Mapping map -> add(map.value(), path + ITEM, bare);
      default -> {}
    }
    entered.remove(type);
  }

  private static boolean leavesBare(Class<?> record, Field field) {
    String name = record.getRecordComponents()[field.index()].getName();
    return hidesNothing(
        record,
        element ->
            !(element instanceof Member member)
                || member.getName().equals(name)
                || element.isAnnotationPresent(JsonValue.class));
  }

  private static boolean showsAll(StoredType type) {
    return Stream.concat(Stream.of(type), type.descendants().stream())
        .allMatch(ShownFields::hidesNothing);
  }

  private static boolean hidesNothing(StoredType type) {
    return !(type instanceof Converted)
        && (Annotations.isJdk(type.type())
            || type instanceof StoredType.Raw
            || hidesNothing(type.type(), element -> true));
  }

  private static boolean hidesNothing(Class<?> type, Predicate<AnnotatedElement> counts) {
    return Annotations.elements(type)
        .filter(counts)
        .allMatch(
            element ->
                Annotations.on(element)
                    .allMatch(
                        found ->
                            found instanceof JsonFormat
                                || Annotations.isPlain(found, element, type)));
  }
}
