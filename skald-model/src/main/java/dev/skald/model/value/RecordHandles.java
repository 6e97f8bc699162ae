package dev.skald.model.value;

import static java.lang.invoke.MethodHandles.dropArguments;
import static java.lang.invoke.MethodHandles.filterArguments;
import static java.lang.invoke.MethodHandles.insertArguments;
import static java.lang.invoke.MethodHandles.permuteArguments;
import static java.lang.invoke.MethodType.methodType;
import static java.util.Objects.requireNonNullElse;

import dev.skald.api.Unknown;
import dev.skald.model.value.StoredType.Field;
import dev.skald.model.value.StoredType.Struct;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.Array;
import java.lang.reflect.Constructor;
import java.lang.reflect.Method;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One record's fields, composed into handles that the JVM compiles as straight-line code.
 *
 * @param write {@code (ValueWriter, Object) void}: its fields, with commas between them, and then
 *     its {@link Check}
 * @param read {@code (ValueReader) Object}: exactly what {@code write} wrote
 * @param same {@code (Object, Object) boolean}: compares a record with what it comes back as
 * @param make {@code (Object[]) Object}: its constructor
 */
record RecordHandles(MethodHandle write, MethodHandle read, MethodHandle same, MethodHandle make) {
  /** The classes of field that are never boxed, by the suffix of their methods below. */
  private static final Map<Class<?>, String> UNBOXED =
      Map.of(long.class, "Long", int.class, "Int", boolean.class, "Boolean");

  private static final Map<Class<?>, Object> BLANKS =
      Map.of(
          Unknown.class,
          Unknown.NONE,
          Optional.class,
          Optional.empty(),
          OptionalInt.class,
          OptionalInt.empty(),
          OptionalLong.class,
          OptionalLong.empty(),
          OptionalDouble.class,
          OptionalDouble.empty());

  static RecordHandles of(Struct struct, List<Coder> coders) {
    MethodHandle constructor = constructorOf(struct.type());
    List<Class<?>> parameters = constructor.type().parameterList();
    MethodHandle[] reads = new MethodHandle[parameters.size()];
    MethodHandle[] lends = new MethodHandle[parameters.size()];
    for (int i = 0; i < reads.length; i++) {
      MethodHandle blank = MethodHandles.constant(parameters.get(i), blank(parameters.get(i)));
      reads[i] = dropArguments(blank, 0, ValueReader.class);
      lends[i] = dropArguments(blank, 0, Object.class);
    }
    List<MethodHandle> writes = new ArrayList<>();
    List<MethodHandle> sames = new ArrayList<>();
    for (int i = 0; i < coders.size(); i++) {
      Field field = struct.fields().get(i);
      Class<?> declared = parameters.get(field.index());
      String kind = UNBOXED.getOrDefault(declared, "Object");
      MethodHandle get = field.getter();
      get = UNBOXED.containsKey(declared) ? get : get.asType(MethodType.genericMethodType(1));
      Slot slot =
          new Slot(
              field.name(),
              Literal.of(ValueWriter.quoted(i == 0 ? "" : ",", field.name(), ":")),
              coders.get(i));
      writes.add(dropArguments(slot.handle("writePrefix"), 1, Object.class));
      writes.add(filterArguments(slot.handle("write" + kind), 1, get));
      sames.add(filterArguments(slot.handle("same" + kind), 0, get, get));
      reads[field.index()] =
          MethodHandles.foldArguments(slot.handle("read" + kind), slot.handle("readPrefix"))
              .asType(methodType(declared, ValueReader.class));
      lends[field.index()] =
          declared.isPrimitive()
              ? field.getter()
              : filterArguments(slot.handle("lend"), 0, get).asType(field.getter().type());
    }
    if (struct.unknown != null) {
      MethodHandle get = struct.unknown.getter();
      lends[struct.unknown.index()] = get;
      Slot slot = new Slot("", Literal.of(new byte[0]), RawCoder.ANY);
      sames.add(filterArguments(slot.handle("sameUnknown"), 0, get, get));
    }
    MethodHandle make = constructor.asSpreader(Object[].class, parameters.size());
    MethodHandle no = answer(false);
    MethodHandle same =
        join(
            sames, answer(true), (first, second) -> MethodHandles.guardWithTest(first, second, no));
    MethodHandle survives =
        MethodHandles.foldArguments(
            permuteArguments(same, same.type(), 1, 0), from(Object.class, constructor, lends));
    writes.add(bound(new Check(survives), "run"));
    return new RecordHandles(
        join(
            writes,
            MethodHandles.empty(methodType(void.class, ValueWriter.class, Object.class)),
            (first, second) -> MethodHandles.foldArguments(second, first)),
        from(ValueReader.class, constructor, reads),
        same,
        make);
  }

  /** {@code (Object) Object}: an array of a record's values for {@code fields}. */
  static MethodHandle valuesOf(Field[] fields) {
    MethodHandle[] getters =
        Stream.of(fields)
            .map(field -> field.getter().asType(MethodType.genericMethodType(1)))
            .toArray(MethodHandle[]::new);
    MethodHandle collect =
        MethodHandles.identity(Object.class).asCollector(Object[].class, fields.length);
    return from(Object.class, collect, getters);
  }

  /** What a component that is not stored comes back as. */
  static @Nullable Object blank(Class<?> type) {
    if (type.isPrimitive()) {
      return Array.get(Array.newInstance(type, 1), 0);
    }
    return BLANKS.get(type);
  }

  private static MethodHandle constructorOf(Class<?> record) {
    try {
      Constructor<?> canonical =
          record.getDeclaredConstructor(
              Stream.of(record.getRecordComponents())
                  .map(RecordComponent::getType)
                  .toArray(Class<?>[]::new));
      canonical.trySetAccessible();
      MethodHandle handle = MethodHandles.lookup().unreflectConstructor(canonical).asFixedArity();
      return handle.asType(handle.type().changeReturnType(Object.class));
    } catch (ReflectiveOperationException closed) {
      throw TypeResolver.refusal(
          record.getSimpleName(), "its module does not open its package to Skald");
    }
  }

  /** Gives one source to each of {@code arguments}, from left to right, and constructs. */
  private static MethodHandle from(
      Class<?> source, MethodHandle constructor, MethodHandle[] arguments) {
    return permuteArguments(
        filterArguments(constructor, 0, arguments),
        methodType(Object.class, source),
        new int[arguments.length]);
  }

  private static MethodHandle answer(boolean value) {
    return dropArguments(
        MethodHandles.constant(boolean.class, value), 0, Object.class, Object.class);
  }

  /** As a balanced tree, so that a wide record takes little stack and is inlined whole. */
  private static MethodHandle join(
      List<MethodHandle> steps, MethodHandle none, BinaryOperator<MethodHandle> both) {
    if (steps.size() < 2) {
      return steps.isEmpty() ? none : steps.getFirst();
    }
    int half = steps.size() / 2;
    return both.apply(
        join(steps.subList(0, half), none, both),
        join(steps.subList(half, steps.size()), none, both));
  }

  private static MethodHandle bound(Record receiver, String method) {
    Method found =
        Stream.of(receiver.getClass().getDeclaredMethods())
            .filter(each -> each.getName().equals(method))
            .findFirst()
            .orElseThrow();
    try {
      return insertArguments(MethodHandles.lookup().unreflect(found), 0, receiver);
    } catch (IllegalAccessException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** Raises the writer's doubt unless a record's constructor makes the same of its fields. */
  @SuppressWarnings("unused") // Its method is found by name.
  record Check(MethodHandle survives) {
    void run(ValueWriter out, Object record) {
      try {
        out.doubtful = out.doubtful || !(boolean) survives.invokeExact(record);
      } catch (Error fatal) {
        throw fatal;
      } catch (Throwable refused) {
        // That proves nothing, since a constructor may sort in place a list that is only lent.
        out.doubtful = true;
      }
    }
  }

  /** One field. The JVM treats a bound record's components as constants. */
  @SuppressWarnings("unused") // Its methods are found by name.
  record Slot(String name, Literal prefix, Coder coder) {
    MethodHandle handle(String method) {
      return bound(this, method);
    }

    // The prefix has handles of its own, which are small enough to be inlined and so folded.
    void writePrefix(ValueWriter out) {
      out.raw(prefix);
    }

    void readPrefix(ValueReader in) {
      in.expect(prefix);
    }

    void writeLong(ValueWriter out, long value) {
      out.whole(value);
    }

    void writeInt(ValueWriter out, int value) {
      writeLong(out, value);
    }

    void writeBoolean(ValueWriter out, boolean value) {
      out.bool(value);
    }

    void writeObject(ValueWriter out, @Nullable Object value) {
      try {
        coder.write(out, value);
      } catch (RuntimeException thrown) {
        throw Fault.of(thrown).in(name);
      }
    }

    long readLong(ValueReader in) {
      return in.whole();
    }

    int readInt(ValueReader in) {
      return in.integer();
    }

    boolean readBoolean(ValueReader in) {
      return in.bool();
    }

    @Nullable Object readObject(ValueReader in) {
      return coder.read(in);
    }

    boolean sameLong(long a, long b) {
      return a == b;
    }

    boolean sameInt(int a, int b) {
      return a == b;
    }

    boolean sameBoolean(boolean a, boolean b) {
      return a == b;
    }

    boolean sameObject(@Nullable Object a, @Nullable Object b) {
      return coder.same(a, b);
    }

    boolean sameUnknown(@Nullable Unknown a, @Nullable Unknown b) {
      return requireNonNullElse(a, Unknown.NONE).equals(requireNonNullElse(b, Unknown.NONE));
    }

    @Nullable Object lend(@Nullable Object value) {
      return coder.lend(value);
    }
  }
}
