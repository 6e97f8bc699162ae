package dev.skald.core.context;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.Filing;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.StateHistory;
import dev.skald.model.catalog.StateReader;
import dev.skald.model.deploy.Schema;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Reads stored states in the light of each type's {@link StateHistory}, which the shard keeps. Once
 * it is {@linkplain #load loaded}, any thread may read through it.
 */
public final class StateReaders {
  private static final int KIND = 2;

  private final Rows rows;

  /** Only for the types whose history matters to this build, so usually for none. */
  private final Map<String, StateReader> readers = new HashMap<>();

  private final Map<Key, StateHistory> unsaved = new LinkedHashMap<>();

  StateReaders(Rows rows) {
    this.rows = rows;
  }

  /** Call it as a leader begins, before any turn. */
  public void load(Catalog build) {
    for (ObjectModel model : build.objects()) {
      Key key = Key.of(Table.LAST_BUILD.key().u8(KIND).string(model.name()));
      Row.Raw row = rows.get(key, Row.Raw::read);
      StateHistory stored =
          row == null ? StateHistory.NONE : StateHistory.read(new Input(row.bytes()));
      String shape = build.manifest().schema().shapeOfState(model.name());
      StateReader reader = new StateReader(model, shape, stored);
      if (reader.differs()) {
        readers.put(model.name(), reader);
      }
      if (!reader.history().equals(stored)) {
        unsaved.put(key, reader.history());
      }
    }
    save();
  }

  /** Stores what this build has added to the histories, as soon as the format allows. */
  public void save() {
    if (!unsaved.isEmpty() && rows.writes(Format.V7)) {
      unsaved.forEach(
          (key, history) -> rows.put(key, new Row.Raw(history.writeTo(new Output(256)).toBytes())));
      unsaved.clear();
    }
  }

  /** The states whose history matters to this build, with the defaults that they get here. */
  public Schema asRead() {
    Schema schema = Schema.empty();
    readers.values().forEach(reader -> reader.describeIn(schema));
    return schema;
  }

  public Object read(ObjectModel model, int version, byte[] stored, @Nullable UnknownFields read) {
    StateReader reader = readers.get(model.name());
    return reader == null ? model.read(version, stored, read) : reader.read(version, stored, read);
  }

  public Filing file(ObjectModel model, int version, byte[] stored) {
    StateReader reader = readers.get(model.name());
    return reader == null ? model.file(version, stored) : reader.file(version, stored);
  }

  /** A state as clients see it, with the fields that only another build has and shows. */
  public byte[] showWhole(ObjectModel model, int version, byte[] stored, UnknownFields read) {
    Object state = read(model, version, stored, read);
    StateReader reader = readers.get(model.name());
    return reader == null || version != model.version()
        ? model.show(state)
        : reader.showWhole(state, read);
  }
}
