package dev.skald.core.json;

import com.fasterxml.jackson.annotation.JsonAnySetter;
import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.lang.reflect.Executable;
import java.lang.reflect.Field;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.annotation.JsonDeserialize;
import tools.jackson.databind.util.Converter;
import tools.jackson.databind.util.TokenBuffer;

/**
 * Finds the stored fields that a read has passed over without telling, by comparing the stored JSON
 * with what this build writes for the value that it read. They are of three kinds:
 *
 * <ul>
 *   <li>A field that its writer stored, and that this build only {@linkplain DerivedFields
 *       derives}.
 *   <li>A field that the application's own reader {@linkplain PassedOverFields seems to have passed
 *       over}. If the rest of the record is not as it was stored, that reader has converted an
 *       older form, and nothing is kept.
 *   <li>A field that this build {@linkplain IgnoredNames ignores by name}. It may have been retired
 *       too, so it is kept in the same way.
 * </ul>
 */
final class SwallowedFields {
  private static final ClassValue<Boolean> READS_ITSELF =
      new ClassValue<>() {
        @Override
        protected Boolean computeValue(Class<?> type) {
          return namesReader(Annotations.ofClass(type, JsonDeserialize.class))
              || hasCreatorOfWholeObject(type)
              || Annotations.all(type)
                  .anyMatch(
                      found ->
                          found instanceof JsonAnySetter
                              || found instanceof JsonValue
                              || (found instanceof JsonCreator creator
                                  && creator.mode() == JsonCreator.Mode.DELEGATING));
        }
      };

  private final List<CarryingGenerator.Source> sources;
  private final SkippedFields skipped;
  private final boolean evenIfEqual;
  private final Set<Object> records = Collections.newSetFromMap(new IdentityHashMap<>());

  /** Those whose field names a reader for them. */
  private final Set<Object> readByHolder = Collections.newSetFromMap(new IdentityHashMap<>());

  private SwallowedFields(
      List<CarryingGenerator.Source> sources, SkippedFields skipped, boolean evenIfEqual) {
    this.sources = sources;
    this.skipped = skipped;
    this.evenIfEqual = evenIfEqual;
  }

  /** A plain record tells of every field that it lacks, and a sealed interface has none. */
  static boolean mayBeIn(Class<?> type) {
    return !RecordReader.canRead(type)
        && !(type.isInterface() && type.isSealed())
        && !type.getPackageName().startsWith(JsonNode.class.getPackageName());
  }

  /**
   * Adds them to {@code skipped}. A stored field that equals the derived one is lost to nobody, and
   * counts only {@code evenIfEqual}.
   */
  static void find(
      byte[] stored,
      @Nullable Object value,
      RootWriter writer,
      SkippedFields skipped,
      boolean evenIfEqual) {
    List<CarryingGenerator.Source> sources = new ArrayList<>();
    byte[] written = writer.write(value, (to, root) -> CarryingGenerator.trace(to, root, sources));
    if (stored.length == written.length + 1
        && Arrays.equals(stored, 0, written.length, written, 0, written.length)) {
      return;
    }
    ValueTree tree = ValueTree.of(value);
    JsonSpan rewritten = JsonSpan.of(written);
    // A raw value may hold objects that the generator never saw.
    if (tree != null && JsonSpan.objectsIn(rewritten) == sources.size()) {
      SwallowedFields fields = new SwallowedFields(sources, skipped, evenIfEqual);
      tree.forEachRecord(fields::note);
      fields.compare(JsonSpan.of(stored), rewritten, false);
    }
  }

  private void note(ValueTree record) {
    records.add(record.value());
    record
        .parts()
        .forEach(
            (key, part) -> {
              if (key instanceof Field field
                  && namesReader(field.getAnnotation(JsonDeserialize.class))) {
                readByHolder.add(part.value());
                if (part.kind() != ValueTree.Kind.RECORD) {
                  part.parts().values().forEach(item -> readByHolder.add(item.value()));
                }
              }
            });
  }

  private static boolean namesReader(@Nullable JsonDeserialize read) {
    return read != null
        && (read.using() != ValueDeserializer.None.class
            || read.contentUsing() != ValueDeserializer.None.class
            || read.converter() != Converter.None.class
            || read.contentConverter() != Converter.None.class);
  }

  /** Jackson may take such a creator for a delegating one, though it does not say so. */
  private static boolean hasCreatorOfWholeObject(Class<?> type) {
    return Stream.<Executable[]>of(type.getDeclaredConstructors(), type.getDeclaredMethods())
        .flatMap(Arrays::stream)
        .filter(maker -> maker.isAnnotationPresent(JsonCreator.class))
        .filter(maker -> maker.getParameterCount() == 1)
        .map(maker -> maker.getParameterTypes()[0])
        .anyMatch(
            whole -> JsonNode.class.isAssignableFrom(whole) || Map.class.isAssignableFrom(whole));
  }

  /** An application's own reader may also have made the records {@code inside} its value. */
  private void compare(JsonSpan stored, JsonSpan written, boolean inside) {
    CarryingGenerator.Source source = written.object < 0 ? null : sources.get(written.object);
    boolean ownRead = inside || (source != null && hasOwnReader(source));
    if (source != null) {
      compareRecord(stored, written, source, ownRead);
    }
    written.fields.forEach(
        (name, field) -> {
          JsonSpan before = stored.fields.get(name);
          if (before != null && !field.isDerived()) {
            compare(before, field, ownRead);
          }
        });
    compareItems(stored.items, written.items, ownRead);
  }

  private @Nullable Object ownerOf(CarryingGenerator.Source source) {
    return records.contains(source.standsFor())
        ? source.standsFor()
        : records.contains(source.value()) ? source.value() : null;
  }

  private boolean hasOwnReader(CarryingGenerator.Source source) {
    Object owner = ownerOf(source);
    return owner != null
        && (source.standsFor() != null
            || readByHolder.contains(owner)
            || READS_ITSELF.get(owner.getClass()));
  }

  private void compareRecord(
      JsonSpan stored, JsonSpan written, CarryingGenerator.Source source, boolean ownRead) {
    Object record = records.contains(source.value()) ? source.value() : null;
    Object owner = ownerOf(source);
    boolean swallows = ownRead && onlyAddsTo(stored, written);
    stored.fields.forEach(
        (name, before) -> {
          JsonSpan now = written.fields.get(name);
          if (skipped.has(source.value(), name)) {
            if (record != null && before.isDerived()) {
              keep(record, name, before); // Without its mark it would pass for a real field.
            }
          } else if (now == null) {
            if (owner != null && (ownRead ? swallows : isIgnored(owner, name, before))) {
              skipped.addPassedOver(owner, name, copy(before));
            }
          } else if (record != null
              && now.isDerived()
              && !before.isDerived()
              && (evenIfEqual || !now.text().strip().equals(before.text().strip()))) {
            keep(record, name, before);
          }
        });
  }

  private static boolean isIgnored(Object owner, String name, JsonSpan stored) {
    return !stored.isDerived() && IgnoredNames.has(owner.getClass(), name);
  }

  private void keep(Object record, String name, JsonSpan field) {
    skipped.add(record, name, copy(field));
  }

  private static TokenBuffer copy(JsonSpan field) {
    TokenBuffer text = TokenBuffer.forGeneration();
    text.writeRawValue(field.text());
    return text;
  }

  private static boolean onlyAddsTo(JsonSpan stored, JsonSpan written) {
    return written.fields.entrySet().stream()
        .filter(field -> !field.getValue().isDerived())
        .allMatch(field -> resembles(stored.fields.get(field.getKey()), field.getValue()));
  }

  private static boolean resembles(@Nullable JsonSpan stored, JsonSpan written) {
    return stored != null
        && (written.isScalar()
            ? stored.text().strip().equals(written.text().strip())
            : stored.items.size() == written.items.size()
                && stored.fields.size()
                    >= written.fields.values().stream()
                        .filter(field -> !isDerivedNull(field))
                        .count());
  }

  /** It is traced, but may not have been stored. */
  private static boolean isDerivedNull(JsonSpan field) {
    return field.isDerived() && field.isScalar() && field.text().strip().equals("null");
  }

  /** A set may be written in another order, so items are paired by their scalar fields. */
  private void compareItems(List<JsonSpan> stored, List<JsonSpan> written, boolean inside) {
    if (stored.size() == written.size()
        && IntStream.range(0, stored.size())
            .allMatch(i -> onlyAddsTo(stored.get(i), written.get(i)))) {
      IntStream.range(0, stored.size())
          .forEach(i -> compare(stored.get(i), written.get(i), inside));
      return;
    }
    Set<String> names = new HashSet<>();
    for (JsonSpan item : written) {
      item.fields.forEach(
          (name, field) -> {
            if (field.isScalar() && !field.isDerived()) {
              names.add(name);
            }
          });
    }
    Map<Map<String, String>, Queue<JsonSpan>> unpaired = new HashMap<>();
    for (JsonSpan item : stored) {
      unpaired.computeIfAbsent(scalars(item, names), any -> new ArrayDeque<>()).add(item);
    }
    for (JsonSpan item : written) {
      Queue<JsonSpan> alike = unpaired.get(scalars(item, names));
      if (alike != null && !alike.isEmpty()) {
        compare(alike.remove(), item, inside);
      }
    }
  }

  private static Map<String, String> scalars(JsonSpan item, Set<String> names) {
    return item.fields.entrySet().stream()
        .filter(field -> names.contains(field.getKey()) && field.getValue().isScalar())
        .collect(Collectors.toMap(Map.Entry::getKey, field -> field.getValue().text().strip()));
  }
}
