package dev.skald.api;

import java.lang.reflect.Modifier;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;

/**
 * A plan of steps that ends with all of them applied or all of them undone. Make one with {@link
 * #of}. A running saga keeps to the version that it started with, so give a changed plan a higher
 * version, and keep the old one in the {@link App} until its sagas have ended.
 *
 * @param firstFinalStage the stage after the point of no return, or {@link #NEVER}
 * @param exposed whether clients may start, signal and cancel it
 * @param published what clients are shown while it runs
 * @param fairBy the field of the input by which starts share a crowded shard, or empty
 * @param resultType {@code Object} unless {@link #returning} has declared it
 */
public record Saga<I, O>(
    String name,
    int version,
    Class<I> inputType,
    List<Plan.Entry<I>> steps,
    Result<O> result,
    Duration deadline,
    boolean independentUndos,
    int firstFinalStage,
    boolean exposed,
    List<Plan.Published> published,
    String fairBy,
    Class<? super O> resultType) {
  /** The {@code firstFinalStage} of a plan that can be undone up to its last step. */
  public static final int NEVER = Integer.MAX_VALUE;

  public Saga {
    Names.check("saga", name);
    if (version < 1 || steps.isEmpty()) {
      throw new IllegalArgumentException("Saga " + name + " needs a step, and a version from 1");
    }
    steps = List.copyOf(steps);
    published = List.copyOf(published);
  }

  /**
   * The same saga, with its result's type in the OpenAPI description, and so in generated clients.
   * That must be the result's own class, so put a list or an interface in a record.
   */
  public Saga<I, O> returning(Class<O> type) {
    if (type.isArray()
        || type.getTypeParameters().length > 0
        || (Modifier.isAbstract(type.getModifiers()) && !type.isEnum())) {
      throw new IllegalArgumentException(
          "Saga %s can't declare a result of type %s. Put it in a record"
              .formatted(name, type.getSimpleName()));
    }
    return new Saga<>(
        name,
        version,
        inputType,
        steps,
        result,
        deadline,
        independentUndos,
        firstFinalStage,
        exposed,
        published,
        fairBy,
        type);
  }

  /** The id of the child that a {@link Plan#child} step starts, in this saga's run {@code id}. */
  public String childId(String id, String step) {
    return childId(id, step, "");
  }

  /**
   * The same for one item of a {@link Plan#children} step: {@code ID~TYPE.STEP.ITEM}. In the item's
   * name, {@code %} becomes {@code %25}, and {@code ~} becomes {@code %7E}.
   */
  public String childId(String id, String step, String itemName) {
    for (Plan.Entry<I> entry : steps) {
      if (entry.name().equals(step) && entry.work() instanceof Children) {
        return Children.idOf(name, id, step, itemName);
      }
    }
    throw new IllegalArgumentException(name + " has no step \"" + step + "\" with children");
  }

  /** Version 1 of a saga. {@code plan} declares its steps, and returns its result. */
  public static <I, O> Saga<I, O> of(
      String name, Class<I> inputType, Function<Plan<I>, Result<O>> plan) {
    return of(name, 1, inputType, plan);
  }

  /** One version of a saga. {@code plan} declares its steps, and returns its result. */
  public static <I, O> Saga<I, O> of(
      String name, int version, Class<I> inputType, Function<Plan<I>, Result<O>> plan) {
    Plan<I> declared = new Plan<>();
    return declared.build(name, version, inputType, plan.apply(declared));
  }
}
