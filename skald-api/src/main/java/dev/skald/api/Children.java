package dev.skald.api;

import java.time.Duration;
import java.util.List;
import java.util.function.BiFunction;

/**
 * The work of a step that runs other sagas, as the runtime reads it. {@link Plan#child} and {@link
 * Plan#children} make it.
 */
public record Children<I>(Saga<?, ?> saga, BiFunction<I, Progress, List<Item>> items)
    implements Plan.Maker<I> {
  /** Every child's id has this, so no other saga of a child's type may. */
  public static final char MARK = '~';

  /** One child's input. Its name is empty if it is the step's only child. */
  public record Item(String name, Object input) {}

  @Override
  public List<Item> apply(I input, Progress done) {
    return items.apply(input, done);
  }

  /** No two children share one: the last mark ends the parent's id, and names have no dots. */
  static String idOf(String parentType, String parentId, String step, String item) {
    String ofStep = parentId + MARK + parentType + "." + step;
    return item.isEmpty() ? ofStep : ofStep + "." + item.replace("%", "%25").replace("~", "%7E");
  }

  /** A parent reads a result before the decision, and so before its child's final steps. */
  void requireEarlyResult(String step) {
    Result<?> result = saga.result();
    while (result instanceof Result.Mapped<?, ?> mapped) {
      result = mapped.from();
    }
    if (result instanceof Result.OfStep<?> last
        && saga.steps().get(last.index()).stage() >= saga.firstFinalStage()) {
      throw new IllegalArgumentException(
          "Step %s can't have the result of %s, which comes after its pointOfNoReturn()"
              .formatted(step, saga.name()));
    }
  }

  /** The parent's deadline runs while a child waits, and would cut a longer wait short. */
  void requireWaitsWithin(Duration deadline, String parent) {
    for (Plan.Entry<?> step : saga.steps()) {
      if (step.work() instanceof Children<?> grandchildren) {
        grandchildren.requireWaitsWithin(deadline, parent);
      } else if (step.kind().waits() && step.timeout().compareTo(deadline) >= 0) {
        throw new IllegalArgumentException(
            "Saga %s needs a deadline of more than %s, since its child %s may wait so long for %s"
                .formatted(parent, step.timeout(), saga.name(), step.name()));
      } else if (step.stage() < saga.firstFinalStage()
          && step.options().allRests().compareTo(deadline) >= 0) {
        throw new IllegalArgumentException(
            "Saga %s needs a deadline of more than %s, since its child %s may wait so long between rounds of %s"
                .formatted(parent, step.options().allRests(), saga.name(), step.name()));
      }
    }
  }
}
