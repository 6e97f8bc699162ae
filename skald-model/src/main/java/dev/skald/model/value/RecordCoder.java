package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Unknown;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Struct;
import java.lang.reflect.RecordComponent;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import org.jspecify.annotations.Nullable;

/** Stores a record as an object that has every one of its fields. */
final class RecordCoder extends Coder {
  private final Struct struct;
  private final Map<String, Integer> places = new HashMap<>();
  private final String tag;

  /** Each component's value before a read. */
  private final @Nullable Object[] blanks;

  @SuppressWarnings("NullAway.Init") // Set by link, since a record may hold itself.
  private List<Coder> coders;

  @SuppressWarnings("NullAway.Init")
  private RecordHandles handles;

  RecordCoder(Struct struct) {
    this.struct = struct;
    struct.fields().forEach(field -> places.put(field.name(), places.size()));
    tag = new Names(struct.type()).tag();
    RecordComponent[] components = struct.type().getRecordComponents();
    blanks = new Object[components.length];
    for (int i = 0; i < blanks.length; i++) {
      blanks[i] = RecordHandles.blank(components[i].getType());
    }
  }

  void link(List<Coder> fields) {
    coders = fields;
    handles = RecordHandles.of(struct, fields);
  }

  @Override
  void writePresent(ValueWriter out, Object record) {
    write(out, record, "");
  }

  /** Adds {@code kept}, which are unknown fields that were read with its predecessor. */
  void write(ValueWriter out, Object record, String kept) {
    out.open('{');
    writeFields(out, record, false, kept);
    out.close('}');
  }

  void writeFields(ValueWriter out, Object record, boolean afterTag, String kept) {
    if (afterTag && !coders.isEmpty()) {
      out.u8(',');
    }
    try {
      handles.write().invokeExact(out, record);
    } catch (Throwable thrown) {
      throw Fault.of(thrown);
    }
    if (struct.unknown != null || !kept.isEmpty()) {
      writeUnknown(out, record, afterTag, kept);
    }
  }

  private void writeUnknown(ValueWriter out, Object record, boolean afterTag, String kept) {
    String own = unknownIn(record);
    String unknown = own.isEmpty() ? kept : kept.isEmpty() ? own : own + "," + kept;
    if (!unknown.isEmpty()) {
      if (afterTag || !coders.isEmpty()) {
        out.u8(',');
      }
      out.raw(checked(unknown));
    }
  }

  private String unknownIn(Object record) {
    return struct.unknown != null && struct.unknown.of(record) instanceof Unknown unknown
        ? unknown.fields()
        : "";
  }

  /** The application may have made an {@link Unknown} itself, or taken it from another class. */
  private byte[] checked(String unknown) {
    byte[] json = unknown.getBytes(UTF_8);
    ValueReader in = new ValueReader(json, 0, json.length, null);
    Set<String> names = new HashSet<>(places.keySet());
    names.add(Names.TAG);
    do {
      String name = in.name();
      if (!names.add(name)) {
        throw new Fault("can't be stored: its Unknown has a second field called " + name);
      }
      RawCoder.ANY.read(in);
    } while (in.take(','));
    if (in.position() != json.length) {
      throw new Fault("can't be stored: its Unknown is malformed");
    }
    return json;
  }

  @Override
  Object readPresent(ValueReader in) {
    in.expect('{');
    return readFields(in, false);
  }

  /** Reads up to and including the closing brace. */
  Object readFields(ValueReader in, boolean afterTag) {
    if (in.lenient != null) {
      return readAnyFields(in, in.lenient, afterTag);
    }
    if (afterTag && !coders.isEmpty()) {
      in.expect(',');
    }
    try {
      Object record = (Object) handles.read().invokeExact(in);
      in.expect('}');
      return record;
    } catch (Throwable thrown) {
      throw Fault.of(thrown);
    }
  }

  private Object readAnyFields(ValueReader in, LenientRead lenient, boolean afterTag) {
    boolean isState = in.position() - 1 == lenient.stateAt;
    Object initial = struct.type().isInstance(lenient.initial) ? lenient.initial : null;
    @Nullable Object[] values = blanks.clone();
    boolean[] stored = new boolean[coders.size()];
    StringJoiner unknown = new StringJoiner(",");
    String firstUnknown = null;
    for (boolean first = !afterTag; in.hasMember(first, '}'); first = false) {
      int from = in.position();
      String name = in.name();
      Integer place = places.get(name);
      try {
        if (place != null) {
          Field field = struct.fields().get(place);
          lenient.initial = initial == null ? null : field.of(initial);
          values[field.index()] = required(field, coders.get(place).read(in));
          stored[place] = true;
        } else if (name.equals(Names.TAG)) {
          requireOwnTag(in.string());
        } else {
          lenient.initial = null;
          boolean empty = in.take(ValueWriter.NULL);
          if (!empty) {
            RawCoder.ANY.read(in);
          }
          unknown.add(in.textSince(from));
          firstUnknown = firstUnknown == null ? name : firstUnknown;
          if (!empty && struct.unknown == null && lenient.lostValue == null) {
            lenient.lostValue = lacks(name);
          }
        }
      } catch (RuntimeException thrown) {
        throw Fault.of(thrown).in(name);
      }
    }
    for (int i = 0; i < stored.length; i++) {
      Field field = struct.fields().get(i);
      if (!stored[i] && firstUnknown != null) {
        // Builds that only add fields can't bring this about, and a default would hide a rename.
        throw new Fault(
                "is missing while "
                    + firstUnknown
                    + " is unknown; a renamed field needs a migration")
            .in(field.name());
      } else if (!stored[i]) {
        values[field.index()] = AbsentFields.valueOf(field, coders.get(i), initial, lenient.zeroes);
      }
    }
    if (firstUnknown != null) {
      keep(unknown.toString(), firstUnknown, isState, values, lenient);
    }
    return construct(values);
  }

  private static @Nullable Object required(Field field, @Nullable Object value) {
    if (value == null && field.type().type().isPrimitive()) {
      throw new Fault("was stored as null");
    }
    return value;
  }

  /** A member of a choice can be read as its own class, but as no other. */
  private void requireOwnTag(String stored) {
    if (!stored.equals(tag)) {
      throw new Fault("is " + stored + ", and not " + tag);
    }
  }

  private void keep(
      String unknown, String first, boolean isState, @Nullable Object[] values, LenientRead read) {
    if (struct.unknown != null) {
      values[struct.unknown.index()] = new Unknown(unknown);
    } else if (isState) {
      read.kept = unknown;
    } else if (read.lost == null) {
      read.lost = lacks(first);
    }
  }

  private String lacks(String field) {
    return struct.type().getSimpleName() + " lacks the stored field \"" + field + "\"";
  }

  private Object construct(@Nullable Object[] values) {
    try {
      return (Object) handles.make().invokeExact(values);
    } catch (Throwable thrown) {
      throw Fault.of(thrown);
    }
  }

  @Override
  boolean samePresent(Object a, Object b) {
    try {
      return (boolean) handles.same().invokeExact(a, b);
    } catch (Throwable thrown) {
      throw Fault.of(thrown);
    }
  }

  @Override
  @Nullable Fault changeInside(Object value, Object back) {
    for (int i = 0; i < coders.size(); i++) {
      Field field = struct.fields().get(i);
      if (!coders.get(i).same(field.of(value), field.of(back))) {
        return coders.get(i).change(field.of(value), field.of(back)).in(field.name());
      }
    }
    return null;
  }
}
