package dev.skald.model.catalog;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.deploy.Schema;
import dev.skald.model.json.Json;
import dev.skald.model.json.RecordField;
import dev.skald.model.json.ShownFields;
import dev.skald.model.json.ShownFields.Form;
import dev.skald.model.value.FirstValues;
import dev.skald.model.value.Member;
import dev.skald.model.value.Stored;
import dev.skald.model.value.StoredType;
import dev.skald.model.value.StoredType.Choice;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Mapping;
import dev.skald.model.value.StoredType.Maybe;
import dev.skald.model.value.StoredType.Sequence;
import dev.skald.model.value.StoredType.Struct;
import dev.skald.model.value.UnknownFields;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads one type's states on a shard that other builds have led. Any thread may use it. */
public final class StateReader {
  /** The names of a record's derived properties, which an answer may leave out. */
  private static final ClassValue<List<String>> DERIVED =
      new ClassValue<>() {
        @Override
        protected List<String> computeValue(Class<?> record) {
          return RecordField.derivedOf(Json.type(record)).stream().map(RecordField::name).toList();
        }
      };

  private final ObjectModel model;
  private final FirstValues first;
  private final StateHistory history;

  /** The shown fields that this build lacks, and whether each came after its own shape. */
  private final Map<String, Boolean> lacked = new HashMap<>();

  /** {@code shape} is the id of this build's shape of the state. */
  public StateReader(ObjectModel model, String shape, StateHistory earlier) {
    this.model = model;
    first = new FirstValues(model.codec().stored(), earlier.firstValues());
    Map<String, Boolean> own = model.shownFields();
    history = earlier.with(shape, own, first);
    int place = history.shapes().indexOf(shape);
    history
        .shown()
        .forEach(
            (path, since) -> {
              if (!own.containsKey(path) && path.startsWith(model.version() + "/")) {
                lacked.put(path, since > place);
              }
            });
  }

  /** With this build. */
  public StateHistory history() {
    return history;
  }

  /** Whether it would do anything otherwise than its {@link ObjectModel}. */
  public boolean differs() {
    return first.anyDiffer() || !lacked.isEmpty();
  }

  /** Adds the state to {@code schema}, with the defaults that this gives. */
  public void describeIn(Schema schema) {
    schema.addAsRead(model.name(), model.codec(), first);
  }

  /** As {@link ObjectModel#read(int, byte[], UnknownFields)}. */
  public Object read(int version, byte[] stored, @Nullable UnknownFields read) {
    return stored.length == 0 || !first.anyDiffer()
        ? model.read(version, stored, read)
        : model.codec().stored().readState(stored, version, read, first);
  }

  /** As {@link ObjectModel#file}. */
  public Filing file(int version, byte[] stored) {
    return model.file(first.complete(stored), () -> read(version, stored, null));
  }

  /**
   * Shows a state that has been {@code read}, with the fields that this build lacks, if another
   * build showed them. An {@code Unknown} that was added to remove a field keeps it out.
   */
  public byte[] showWhole(Object state, UnknownFields read) {
    byte[] shown = model.show(state);
    if (lacked.isEmpty() || read.anyLost()) {
      return shown;
    }
    // Not the bytes that were read, whose items a constructor may have sorted, copied or dropped.
    byte[] stored = model.write(state, read, 0);
    String json = new String(stored, Stored.HEADER, stored.length - Stored.HEADER, UTF_8);
    StoredType type = model.codec().stored().model();
    return add(type, json, new String(shown, UTF_8), String.valueOf(model.version()))
        .getBytes(UTF_8);
  }

  private String add(StoredType type, String stored, String shown, String path) {
    if (!lacksWithin(path)) {
      return shown;
    }
    return switch (type) {
      case Maybe maybe -> add(maybe.content(), stored, shown, path);
      case Struct record when shown.startsWith("{") -> addToRecord(record, stored, shown, path);
      case Choice choice -> {
        String tag = Member.tagIn(Member.ofObject(stored));
        StoredType member = choice.members().get(tag);
        yield member == null ? shown : add(member, stored, shown, path + "/" + tag);
      }
      case Sequence items when model.shownFields().getOrDefault(path + ShownFields.ITEM, false) ->
          addToItems(items.item(), stored, shown, path + ShownFields.ITEM);
      case Mapping map when shown.startsWith("{") ->
          addToValues(map.value(), stored, shown, path + ShownFields.ITEM);
      default -> shown;
    };
  }

  /** They are shown in their stored order. */
  private String addToItems(StoredType type, String stored, String shown, String path) {
    List<Member> whole = Member.ofArray(stored);
    List<Member> items = new ArrayList<>(Member.ofArray(shown));
    if (items.isEmpty() || items.size() != whole.size()) {
      return shown;
    }
    for (int i = 0; i < items.size(); i++) {
      items.set(i, items.get(i).with(add(type, whole.get(i).value(), items.get(i).value(), path)));
    }
    return Member.array(items);
  }

  private String addToValues(StoredType type, String stored, String shown, String path) {
    Map<String, String> whole = new HashMap<>();
    Member.ofObject(stored).forEach(entry -> whole.put(entry.name(), entry.value()));
    return Member.object(
        Member.ofObject(shown).stream()
            .map(
                entry ->
                    entry.with(
                        add(type, whole.getOrDefault(entry.name(), "{}"), entry.value(), path)))
            .toList());
  }

  private String addToRecord(Struct record, String stored, String shown, String path) {
    List<Member> members = new ArrayList<>(Member.ofObject(shown));
    for (Member member : Member.ofObject(stored)) {
      String name = member.name();
      String inner = path + "/" + name;
      Field field =
          record.fields().stream().filter(own -> own.name().equals(name)).findAny().orElse(null);
      Boolean isLater = lacked.get(inner);
      if (field != null) {
        members.replaceAll(
            each ->
                each.name().equals(name)
                    ? each.with(add(field.type(), member.value(), each.value(), inner))
                    : each);
      } else if (isLater != null
          && (isLater || !record.keepsUnknown())
          && Member.named(name, members) == null
          && !DERIVED.get(record.type()).contains(name)) {
        shownOf(member.unmarked().value(), inner).map(member::with).ifPresent(members::add);
      }
    }
    return Member.object(members);
  }

  private boolean lacksWithin(String path) {
    return lacked.keySet().stream().anyMatch(field -> field.startsWith(path + "/"));
  }

  /**
   * A stored value of a type that this build lacks, with only the shown fields of its records. It
   * is empty if any part is not known to have the form in which it is stored.
   */
  private Optional<String> shownOf(String json, String path) {
    if (json.equals("null") || has(Form.RAW, path)) {
      return Optional.of(json);
    } else if (json.startsWith("[")) {
      return has(Form.LIST, path)
          ? shownOfAll(Member.ofArray(json), item -> path + ShownFields.ITEM).map(Member::array)
          : Optional.empty();
    } else if (!json.startsWith("{")) {
      return has(Form.SCALAR, path) ? Optional.of(json) : Optional.empty();
    }
    List<Member> members = Member.ofObject(json);
    if (has(Form.MAP, path)) {
      return shownOfAll(members, value -> path + ShownFields.ITEM).map(Member::object);
    }
    String record = has(Form.CHOICE, path) ? path + "/" + Member.tagIn(members) : path;
    if (!has(Form.RECORD, record)) {
      return Optional.empty();
    }
    List<Member> shown =
        members.stream().filter(each -> lacked.containsKey(record + "/" + each.name())).toList();
    Stream<Member> tag = members.stream().filter(each -> each.isTag() && has(Form.CHOICE, path));
    return shownOfAll(shown, field -> record + "/" + field.name())
        .map(all -> Member.object(Stream.concat(tag, all.stream()).toList()));
  }

  private Optional<List<Member>> shownOfAll(List<Member> parts, Function<Member, String> pathOf) {
    List<Member> all = new ArrayList<>();
    for (Member part : parts) {
      Optional<String> shown = shownOf(part.value(), pathOf.apply(part));
      if (shown.isEmpty()) {
        return Optional.empty();
      }
      all.add(part.with(shown.get()));
    }
    return Optional.of(all);
  }

  private boolean has(Form form, String path) {
    return lacked.containsKey(form.at(path));
  }
}
