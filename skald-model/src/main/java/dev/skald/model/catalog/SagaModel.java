package dev.skald.model.catalog;

import dev.skald.api.Children;
import dev.skald.api.Plan;
import dev.skald.api.Saga;
import dev.skald.api.StepOptions;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.json.RecordField;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;

/** One version of a saga's plan. */
public final class SagaModel {
  /**
   * What a saga keeps from its plan as it starts, so that it can be undone without it.
   *
   * @param shape a hash of the steps, which catches a plan changed without a new version
   */
  public record Terms(int version, int shape, long deadlineMillis, boolean independentUndos) {
    public static Terms read(Input in) {
      return new Terms(in.varint(), in.i32(), in.varlong(), in.bool());
    }

    public void writeTo(Output out) {
      out.varint(version).i32(shape).varint(deadlineMillis).bool(independentUndos);
    }
  }

  private @Nullable StoredFields indexed;
  private final Saga<Object, Object> saga;
  private final Codec<Object> input;
  private final List<Codec<Object>> signals = new ArrayList<>();
  private final Terms terms;
  private final String part;
  private final long tightestMillis;
  private final boolean childType;
  private final boolean awaitsSignals;
  private final int endMeasures;
  private final int[] stepMeasures;

  @SuppressWarnings("unchecked") // The input always comes from this saga's own codec.
  SagaModel(Saga<?, ?> declared, Codecs codecs, boolean childType, Measures measures) {
    this.childType = childType;
    saga = (Saga<Object, Object>) declared;
    input = codecs.codec(saga.inputType());
    checkFairBy(saga);
    for (Plan.Entry<Object> step : saga.steps()) {
      signals.add(codecs.codec(step.signalType()));
    }
    awaitsSignals = saga.steps().stream().anyMatch(step -> step.kind().waits());
    terms =
        new Terms(
            saga.version(), shapeOf(saga), saga.deadline().toMillis(), saga.independentUndos());
    tightestMillis = tightestOf(saga, terms.deadlineMillis());
    part = Parts.plan(saga.name(), terms.version(), terms.shape());
    endMeasures = measures.add(Measures.Kind.SAGA, saga.name(), "");
    stepMeasures =
        saga.steps().stream()
            .mapToInt(step -> measures.add(Measures.Kind.STEP, declared.name(), step.name()))
            .toArray();
  }

  /** It covers its children's plans, so a build that has a plan has the whole tree's. */
  static int shapeOf(Saga<?, ?> saga) {
    Output shape = new Output(128).i32(saga.firstFinalStage());
    for (Plan.Entry<?> step : saga.steps()) {
      shape.string(step.name()).string(step.kind().name()).varint(step.stage());
      if (step.work() instanceof Children<?> children) {
        Saga<?, ?> child = children.saga();
        shape.string(child.name()).varint(child.version()).i32(shapeOf(child));
        shape.bool(step.signalType() == Void.class);
      }
      for (StepOptions.Try<?> later : step.options().laterTries()) {
        shape.string("or " + later.label()).bool(later.givesResult());
      }
      if (step.options().matching().isPresent()) {
        shape.string(
            "if matching"); // Later steps rely on it, so no build may take just any signal.
      }
    }
    return (int) Bytes.hash(shape.array(), 0, shape.size());
  }

  /** Whether it has such a step, whose children have that plan. */
  public boolean runs(int step, SagaModel child) {
    return step < signals.size()
        && step(step).work() instanceof Children<?> children
        && children.saga().name().equals(child.saga.name())
        && children.saga().version() == child.saga.version();
  }

  /** Why no client or handler may start a saga with that address, or null. */
  public @Nullable String whyReserved(Address address) {
    return childType && address.key().indexOf(Children.MARK) >= 0
        ? "ids of " + saga.name() + " that have a " + Children.MARK + " are kept for child sagas"
        : null;
  }

  private static void checkFairBy(Saga<?, ?> saga) {
    boolean known =
        saga.fairBy().isEmpty()
            || !saga.inputType().isRecord()
            || RecordField.of(Json.type(saga.inputType())).stream()
                .anyMatch(field -> field.name().equals(saga.fairBy()));
    if (!known) {
      throw new IllegalArgumentException(
          "Saga %s is fair by \"%s\", but its input has no such field"
              .formatted(saga.name(), saga.fairBy()));
    }
  }

  public Saga<Object, Object> saga() {
    return saga;
  }

  /** Its name in a manifest. */
  public String part() {
    return part;
  }

  /** A position among the {@link Measures}. */
  public int measureOfEnd(boolean completed) {
    return completed ? endMeasures : endMeasures + 1;
  }

  public int measureOfStep(int step, Measures.Outcome outcome) {
    return stepMeasures[step] + outcome.ordinal();
  }

  public Terms terms() {
    return terms;
  }

  public Codec<Object> input() {
    return input;
  }

  /** Throws IllegalArgumentException at a null, unless the plan takes no input. */
  public byte[] storeInput(@Nullable Object value) {
    if (value == null && takesInput()) {
      throw new IllegalArgumentException(
          "The input of %s must not be null. Declare it as Void, or use a record with an optional field"
              .formatted(saga.name()));
    }
    return input.toStore(value);
  }

  /** Only a plan that takes no input can have stored a null. */
  public Object readInput(byte[] stored) {
    Object value = input.fromStore(stored);
    if (value == null && takesInput()) {
      throw new UnreadableException(
          "the saga began with no input. Give it one only in another version of the plan");
    }
    return value;
  }

  boolean takesInput() {
    return !input.type().hasRawClass(Void.class);
  }

  /**
   * The value of the field that {@link Plan#fairBy} names, or null if there is none. It reads the
   * input only as far as that field, and runs none of the application's code.
   */
  public @Nullable String fairnessKey(byte[] json) {
    if (saga.fairBy().isEmpty()) {
      return null;
    }
    try (JsonParser parser = Json.parser(json)) {
      parser.nextToken();
      for (String field; (field = parser.nextName()) != null; parser.skipChildren()) {
        parser.nextToken();
        if (field.equals(saga.fairBy())) {
          return textOf(parser);
        }
      }
      return null;
    } catch (JacksonException | IllegalArgumentException malformed) {
      return null; // Its turn will tell the client what is wrong.
    }
  }

  /** Joins the tokens of the value that the parser has reached. */
  private static String textOf(JsonParser parser) {
    StringBuilder text = new StringBuilder(parser.getString());
    while (parser.streamReadContext().getNestingDepth() > 1) {
      parser.nextToken();
      text.append(' ').append(parser.getString());
    }
    return text.toString();
  }

  public Plan.Entry<Object> step(int index) {
    return saga.steps().get(index);
  }

  /** A step's fallback or round. Its own work is number 0. */
  public StepOptions.Try<Object> laterTry(int step, int number) {
    return step(step).options().laterTries().get(number - 1);
  }

  /** The least of its deadline and the time limits that would undo it. */
  public long tightestMillis() {
    return tightestMillis;
  }

  private static long tightestOf(Saga<?, ?> saga, long bound) {
    for (Plan.Entry<?> step : saga.steps()) {
      if (!step.options().limit().isZero() && step.options().byDefault().isEmpty()) {
        bound = Math.min(bound, step.options().limit().toMillis());
      }
      if (step.work() instanceof Children<?> children) {
        bound = tightestOf(children.saga(), bound);
      }
    }
    return bound;
  }

  public int stages() {
    return saga.steps().getLast().stage() + 1;
  }

  public boolean awaitsSignals() {
    return awaitsSignals;
  }

  /** The index of the step that waits for this signal, or -1. */
  public int signalStep(String name) {
    return IntStream.range(0, signals.size())
        .filter(i -> step(i).kind().waits() && step(i).name().equals(name))
        .findFirst()
        .orElse(-1);
  }

  /** Whether both plans wait for a signal of that name, and of one type. */
  public boolean takesSameSignal(String name, SagaModel other) {
    int own = signalStep(name);
    int others = other.signalStep(name);
    return own >= 0 && others >= 0 && step(own).signalType() == other.step(others).signalType();
  }

  public Codec<Object> signalCodec(int step) {
    return signals.get(step);
  }

  /** Reads a stored signal. Only a wait that takes no body can have stored a null. */
  public Object readSignal(int step, byte[] stored) {
    Object body = signalCodec(step).fromStore(stored);
    if (body == null && signalClass(step) != Void.class) {
      throw new UnreadableException(
          "the signal "
              + step(step).name()
              + " came with no body. Give it one only in another version of the plan");
    }
    return body;
  }

  private Class<?> signalClass(int step) {
    return MethodType.methodType(step(step).signalType()).wrap().returnType();
  }

  /** Throws IllegalArgumentException unless a step waits for a signal of that name and type. */
  public Codec<Object> codecFor(String signal, @Nullable Object value) {
    int step = signalStep(signal);
    if (step < 0) {
      throw new IllegalArgumentException(saga.name() + " waits for no signal \"" + signal + "\"");
    }
    Class<?> type = signalClass(step);
    if (type == Void.class ? value != null : !type.isInstance(value)) {
      throw new IllegalArgumentException(
          "The signal " + signal + " must be a " + type.getSimpleName());
    }
    return signalCodec(step);
  }

  /** Gives how its input's indexed fields are stored. */
  StoredFields indexBy(List<IndexModel> declared) {
    List<FieldPath> paths = declared.stream().flatMap(IndexModel::storedPaths).toList();
    indexed = new StoredFields(input().stored(), Bytes.EMPTY, paths, 1);
    return indexed;
  }

  /** What those indexes file a saga under, which has the terms of each of its {@code fields}. */
  public Filing file(
      List<IndexModel> indexes, byte[] stored, List<IndexModel.SagaFields<String>> fields) {
    return IndexModel.file(
        indexes,
        indexed == null ? null : indexed.read(stored, () -> input().knownPartOf(stored)),
        fields);
  }
}
