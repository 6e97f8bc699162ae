package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * The class that each plan took under the last build that had it, if an index reads its input. An
 * ended saga's own {@link KeptInput} is not rewritten when that class is renamed. Since format 7.
 */
final class InputClasses {
  private static final int KIND = 3;

  /** It has no input, and only names the class. */
  private record Taken(KeptInput form) implements Row {
    static Taken read(Input in) {
      return new Taken(KeptInput.read(in));
    }

    @Override
    public void writeTo(Output out) {
      form.writeTo(out);
    }
  }

  private final TurnContext context;
  private boolean saved;

  InputClasses(TurnContext context) {
    this.context = context;
  }

  /** Notes this build's classes, as soon as the format allows. */
  void save() {
    if (!saved && context.rows.writes(Format.V7)) {
      saved = true;
      context.catalog.indexes().stream()
          .filter(IndexModel::readsInput)
          .flatMap(index -> context.catalog.plansOf(index.type()).stream())
          .filter(plan -> !isTakenBy(plan.saga().version(), plan))
          .forEach(
              plan ->
                  context.rows.put(
                      keyOf(plan, plan.saga().version()),
                      new Taken(KeptInput.of(plan, Bytes.EMPTY))));
    }
  }

  /** Whether {@code plan} takes the class that its saga's plan of that version last took. */
  boolean isTakenBy(int version, SagaModel plan) {
    Taken last = context.rows.get(keyOf(plan, version), Taken::read);
    return last != null && last.form.isTakenBy(plan);
  }

  private static Key keyOf(SagaModel ofSaga, int version) {
    return Key.of(Table.LAST_BUILD.key().u8(KIND).string(ofSaga.saga().name()).i32(version));
  }
}
