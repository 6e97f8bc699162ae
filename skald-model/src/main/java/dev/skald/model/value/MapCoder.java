package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Collections;
import java.util.Iterator;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Stores a map as an object if each key is one text, and otherwise as a list of pairs. */
final class MapCoder extends Coder {
  /** As for a client's JSON, which Jackson parses. */
  private static final int MAX_KEY_BYTES = 1024;

  private final Class<?> declared;
  private final Supplier<Map<Object, Object>> make;
  private final Coder key;
  private final Coder value;
  private final boolean hasTextKeys;

  /** Whether the declared type holds a sorted map without saying so. */
  private final boolean marksSorted;

  MapCoder(Class<?> declared, Class<?> keyClass, Coder key, Coder value) {
    this.declared = declared;
    this.key = key;
    this.value = value;
    make = Containers.maps(declared, keyClass);
    hasTextKeys =
        (key instanceof ConvertedCoder converted ? converted.stored : key) instanceof LeafCoder;
    marksSorted =
        Ordering.mayCompare(keyClass)
            && declared.isAssignableFrom(TreeMap.class)
            && !SortedMap.class.isAssignableFrom(declared);
  }

  @Override
  void writePresent(ValueWriter out, Object present) {
    Map<?, ?> map = (Map<?, ?>) present;
    Class<?> order = Ordering.of(map);
    if (marksSorted && map instanceof SortedMap<?, ?>) {
      out.u8(Marker.SORTED);
    }
    // As for a set, and a ConcurrentMap has no way to say that it sorts.
    out.doubtful |=
        !(key instanceof LeafCoder)
            || (order != null
                && (order != Comparable.class || !declared.isAssignableFrom(TreeMap.class)));
    out.open(hasTextKeys ? '{' : '[');
    int index = 0;
    for (Map.Entry<?, ?> entry : map.entrySet()) {
      if (index > 0) {
        out.u8(',');
      }
      if (hasTextKeys) {
        writeMember(out, textOf(entry.getKey()), entry.getValue());
      } else {
        writePair(out, entry, index);
      }
      index++;
    }
    out.close(hasTextKeys ? '}' : ']');
  }

  private String textOf(@Nullable Object given) {
    if (given == null) {
      throw new Fault("can't be stored: it has a null key");
    }
    String text =
        key instanceof ConvertedCoder converted
            ? ((LeafCoder) converted.stored).print(converted.toStored(given))
            : ((LeafCoder) key).print(given);
    if (text.length() > MAX_KEY_BYTES / 3 && text.getBytes(UTF_8).length > MAX_KEY_BYTES) {
      throw new Fault("can't be stored: a key may have up to " + MAX_KEY_BYTES + " bytes");
    }
    return text;
  }

  private Object keyOf(String text) {
    return key instanceof ConvertedCoder converted
        ? converted.fromStored(((LeafCoder) converted.stored).parse(text))
        : ((LeafCoder) key).parse(text);
  }

  private void writeMember(ValueWriter out, String name, @Nullable Object member) {
    out.string(name);
    out.u8(':');
    try {
      value.write(out, member);
    } catch (RuntimeException thrown) {
      throw Fault.of(thrown).in(name);
    }
  }

  private void writePair(ValueWriter out, Map.Entry<?, ?> entry, int index) {
    try {
      out.open('[');
      key.write(out, entry.getKey());
      out.u8(',');
      value.write(out, entry.getValue());
      out.close(']');
    } catch (RuntimeException thrown) {
      throw Fault.of(thrown).in(index);
    }
  }

  @Override
  Object readPresent(ValueReader in) {
    return readInto(make.get(), in);
  }

  @Override
  @Nullable Object readMarked(int marker, ValueReader in) {
    return marker == Marker.SORTED && marksSorted ? readInto(new TreeMap<>(), in) : read(in);
  }

  private Object readInto(Map<Object, Object> map, ValueReader in) {
    Map<?, ?> initial =
        in.lenient != null && in.lenient.initial instanceof Map<?, ?> given ? given : null;
    in.expect(hasTextKeys ? '{' : '[');
    for (int index = 0; in.hasMember(index == 0, hasTextKeys ? '}' : ']'); index++) {
      String name = hasTextKeys ? in.name() : null;
      try {
        Object read = name != null ? keyOf(name) : readFirstOfPair(in);
        if (in.lenient != null) {
          in.lenient.initial = initial == null || read == null ? null : initial.get(read);
        }
        map.put(read, value.read(in));
        if (name == null) {
          in.expect(']');
        }
        if (map.size() <= index) {
          throw new Fault("has a key that is equal to another");
        }
      } catch (RuntimeException thrown) {
        throw name != null ? Fault.of(thrown).in(name) : Fault.of(thrown).in(index);
      }
    }
    return map;
  }

  private @Nullable Object readFirstOfPair(ValueReader in) {
    if (in.lenient != null) {
      in.lenient.initial = null;
    }
    in.expect('[');
    Object read = key.read(in);
    in.expect(',');
    return read;
  }

  @Override
  boolean samePresent(Object first, Object second) {
    Map<?, ?> a = (Map<?, ?>) first;
    Map<?, ?> b = (Map<?, ?>) second;
    if (a.size() != b.size() || Ordering.of(a) != Ordering.of(b)) {
      return false;
    }
    Iterator<? extends Map.Entry<?, ?>> others = b.entrySet().iterator();
    for (Map.Entry<?, ?> entry : a.entrySet()) {
      Map.Entry<?, ?> other = others.next();
      if (!key.same(entry.getKey(), other.getKey())) {
        return Ordering.<Map.Entry<?, ?>>sameMembers(
            a.entrySet(), b.entrySet(), key, Map.Entry::getKey, this::sameEntry);
      } else if (!value.same(entry.getValue(), other.getValue())) {
        return false;
      }
    }
    return true;
  }

  private boolean sameEntry(Map.Entry<?, ?> a, Map.Entry<?, ?> b) {
    return key.same(a.getKey(), b.getKey()) && value.same(a.getValue(), b.getValue());
  }

  @Override
  @Nullable Fault changeInside(Object map, Object back) {
    if (Ordering.of(map) != Ordering.of(back)) {
      return Ordering.change(map, declared);
    }
    for (Map.Entry<?, ?> entry : ((Map<?, ?>) map).entrySet()) {
      Object other = ((Map<?, ?>) back).get(entry.getKey());
      if (!value.same(entry.getValue(), other)) {
        return value.change(entry.getValue(), other).in(String.valueOf(entry.getKey()));
      }
    }
    return null;
  }

  @Override
  @Nullable Object lend(@Nullable Object map) {
    if (map == null || Immutability.isFrozen(map)) {
      return map;
    } else if (declared == Map.class && !(map instanceof SortedMap<?, ?>)) {
      return Collections.unmodifiableMap((Map<?, ?>) map);
    }
    Map<Object, Object> copy =
        marksSorted && map instanceof SortedMap<?, ?> ? new TreeMap<>() : make.get();
    copy.putAll((Map<?, ?>) map);
    return copy;
  }

  @Override
  Object empty() {
    return make.get();
  }
}
