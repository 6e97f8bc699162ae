package dev.skald.model.deploy;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Reply;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.json.Codec;
import org.junit.jupiter.api.Test;

/** What a build's catalog makes of the values that another build stores. */
class StoredFormsTest {
  record Euros(long amount) {}

  record Fee(long amount) {}

  record Quoting() {
    record Quote() implements Command<Quoting, Fee> {
      @Override
      public Reply<Quoting, Fee> apply(Quoting state, Turn<Quoting> turn) {
        return new Reply<>(state, new Fee(25));
      }
    }
  }

  record Undoing() {
    record Quote() implements StepWithResult<Undoing, Fee> {
      @Override
      public Reply<Undoing, Fee> apply(Undoing state, Turn<Undoing> turn) {
        return new Reply<>(state, new Fee(25));
      }

      @Override
      public Undoing undo(Undoing state, Fee fee, Turn<Undoing> turn) {
        return state;
      }
    }
  }

  private static Codec<Object> feeCodec(Record state) {
    App app =
        App.named("shop")
            .object("seller", state)
            .migration(Fee.class, Euros.class, old -> new Fee(100 * old.amount));
    return new Catalog(app).objectOf(state.getClass()).handlers().iterator().next().resultCodec();
  }

  @Test
  void aResultIsNotMigratedAgainWhenItsHandlerChangesKind() {
    Codec<Object> command = feeCodec(new Quoting());
    Codec<Object> step = feeCodec(new Undoing());

    assertThat(step.fromStore(command.toStore(new Fee(25)))).isEqualTo(new Fee(25));
    assertThat(command.fromStore(step.toStore(new Fee(25)))).isEqualTo(new Fee(25));
  }

  @Test
  void anOlderFormatIsNoWayBackOnceEveryNodeHasRunTheNewer() {
    Manifest next = new Catalog(App.named("shop").object("seller", new Quoting())).manifest();
    Manifest old = new Manifest(next.format() - 1, next.parts(), next.schema());

    assertThat(old.readsAllOf(next, false)).isTrue();
    assertThat(old.readsAllOf(next, true)).isFalse();
    assertThat(next.readsAllOf(next, true)).isTrue();
  }
}
