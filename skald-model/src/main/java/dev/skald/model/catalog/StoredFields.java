package dev.skald.model.catalog;

import dev.skald.model.value.Stored;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.ValueCodec;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.cfg.JsonNodeFeature;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.MissingNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Reads the indexed fields of one type from its stored bytes, with none of the application's code.
 * So two builds that have the same {@linkplain #writeForm form} read them alike.
 */
final class StoredFields {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(JsonNodeFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  private final int version;
  private final JsonNode initial;

  /** The stored fields on each path. A path that passes through a conversion has no route. */
  private final Map<FieldPath, List<StoredType.Field>> routes = new HashMap<>();

  /** The paths that this type lacks, as the input of another version of a plan may. */
  private final Set<FieldPath> lacking = new HashSet<>();

  private final Set<String> topLevel = new HashSet<>();
  private final int skipped;

  /** The first {@code skipped} steps of each path lead to the stored value. */
  StoredFields(ValueCodec codec, byte[] initial, List<FieldPath> paths, int skipped) {
    this.skipped = skipped;
    version = codec.migrations().size();
    paths.forEach(path -> addRoute(path, codec.model()));
    this.initial = initial.length == 0 ? MissingNode.getInstance() : parse(initial);
  }

  private void addRoute(FieldPath path, StoredType root) {
    List<StoredType.Field> route = new ArrayList<>();
    StoredType at = contentOf(root);
    for (String step : stepsOf(path)) {
      if (!(at instanceof StoredType.Struct struct)) {
        return;
      }
      var components = struct.type().getRecordComponents();
      var found =
          struct.fields().stream()
              .filter(field -> components[field.index()].getName().equals(step))
              .findFirst();
      if (found.isEmpty()) {
        lacking.add(path);
        return;
      }
      route.add(found.get());
      at = contentOf(found.get().type());
    }
    if (!(at instanceof StoredType.Converted || at instanceof StoredType.Raw)) {
      routes.put(path, route);
      route.stream().limit(1).forEach(field -> topLevel.add(field.name()));
    }
  }

  private List<String> stepsOf(FieldPath path) {
    return path.steps.subList(skipped, path.steps.size());
  }

  private static StoredType contentOf(StoredType type) {
    return type instanceof StoredType.Maybe maybe ? contentOf(maybe.content()) : type;
  }

  /** Whether only the application's code can ever tell that field. */
  boolean needsCode(FieldPath path) {
    return !routes.containsKey(path) && !lacking.contains(path);
  }

  /** Writes all that the field's value depends on, besides the stored bytes. */
  void writeForm(FieldPath path, Output out) {
    out.varint(version).bool(lacking.contains(path));
    JsonNode first = initial;
    for (StoredType.Field field : routes.getOrDefault(path, List.of())) {
      first = first.path(field.name());
      out.string(field.name()).string(String.valueOf(field.added())).bool(isOptional(field));
      out.string(first.isContainer() ? "{}" : first.toString());
    }
  }

  private static boolean isOptional(StoredType.Field field) {
    return field.nullable() || field.type() instanceof StoredType.Maybe;
  }

  /** {@code decode} runs the application's code, and is called only if the bytes can't tell. */
  Reader read(byte[] stored, Supplier<@Nullable Object> decode) {
    boolean current = Stored.isVersioned(stored) && Stored.version(stored, 0) == version;
    return new Reader(current ? parse(stored) : MissingNode.getInstance(), decode);
  }

  /** Passes over the top-level fields that no index reads. */
  private JsonNode parse(byte[] stored) {
    try (JsonParser in = JSON.createParser(Stored.json(stored))) {
      in.nextToken();
      if (!in.isExpectedStartObjectToken()) {
        return JSON.readTree(in);
      }
      ObjectNode tree = JSON.createObjectNode();
      for (String name; (name = in.nextName()) != null; ) {
        in.nextToken();
        if (topLevel.contains(name)) {
          tree.set(name, JSON.readTree(in));
        } else {
          in.skipChildren();
        }
      }
      return tree;
    } catch (JacksonException beyondItsLimits) {
      return MissingNode.getInstance();
    }
  }

  /** The fields of one stored value. */
  final class Reader {
    private final JsonNode tree;
    private final Supplier<@Nullable Object> decode;
    private @Nullable Object decoded;

    /** How many fields the application's code has had to tell. */
    int readsByCode;

    private Reader(JsonNode tree, Supplier<@Nullable Object> decode) {
      this.tree = tree;
      this.decode = decode;
    }

    /** Null if the field is absent. */
    @Nullable Object valueOf(FieldPath path) {
      JsonNode node = find(path);
      if (node.isMissingNode()) {
        readsByCode++;
        decoded = decoded != null ? decoded : decode.get();
        return FieldPath.valueIn(decoded, stepsOf(path));
      } else if (node.isString()) {
        return node.stringValue().isEmpty() ? null : node.stringValue();
      }
      return node.isNull() ? null : node.isNumber() ? node.numberValue() : node;
    }

    /** A field that was added later has the value that {@code AbsentFields} would give it. */
    private JsonNode find(FieldPath path) {
      List<StoredType.Field> route = routes.get(path);
      if (route == null) {
        return lacking.contains(path) ? JSON.nullNode() : MissingNode.getInstance();
      }
      JsonNode at = tree;
      JsonNode first = initial;
      for (StoredType.Field field : route) {
        if (!at.isObject()) {
          return at.isNull() ? at : MissingNode.getInstance();
        }
        first = first.path(field.name());
        if (at.has(field.name())) {
          at = at.path(field.name());
        } else if (field.added() != null) {
          at = JSON.readTree(field.added());
        } else {
          at = first.isMissingNode() && isOptional(field) ? JSON.nullNode() : first;
        }
      }
      return at;
    }
  }
}
