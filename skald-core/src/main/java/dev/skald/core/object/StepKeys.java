package dev.skald.core.object;

import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Failure;
import dev.skald.core.context.TurnContext;
import dev.skald.core.model.Address;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** What each step did to its object, kept under the step's key until its saga frees the key. */
final class StepKeys {
  /** The length of a key, unless its saga has very many steps. */
  private static final int KEY_BYTES = 14;

  private static final int PAGE = 1024;

  /** One turn reads no more pages than this in which nothing can be undone. */
  private static final int MOST_PAGES = 32;

  private static final int MOST_BOOKMARKS = 1024;

  /**
   * One step's record.
   *
   * @param object null if there is nothing to undo: the step was refused, undone, fenced or final
   * @param waiting whether its saga is being undone, and has had to wait to delete some object
   */
  record Taken(
      @Nullable Address object, String handler, byte[] body, byte[] result, boolean waiting)
      implements Row {
    static final Taken CLOSED = new Taken(null, "", Bytes.EMPTY, Bytes.EMPTY, false);

    static Taken read(Input in) {
      return in.bool()
          ? new Taken(Address.read(in), in.name(), in.bytes(), in.bytes(), in.bool())
          : CLOSED;
    }

    Taken markedWaiting() {
      return new Taken(object, handler, body, result, true);
    }

    @Override
    public void writeTo(Output out) {
      out.bool(object != null);
      if (object != null) {
        object.writeTo(out).string(handler).bytes(body).bytes(result).bool(waiting);
      }
    }
  }

  private final Rows rows;

  /**
   * For objects with more keys than one turn reads, the key before which none of theirs can be
   * undone. The least recently advanced is first.
   */
  private final SequencedMap<Address, Key> bookmarks = new LinkedHashMap<>();

  StepKeys(TurnContext context) {
    rows = context.rows;
  }

  static Key keyOf(int objectHash, StepKey step) {
    return Key.of(step.writeTo(Table.STEP_KEY.key(KEY_BYTES).i32(objectHash)));
  }

  @Nullable Taken find(Key key) {
    return rows.get(key, Taken::read);
  }

  /** The key must be new. */
  void add(Key key, Taken taken) {
    rows.insert(key, taken);
    if (taken.object() != null) {
      bookmarks.computeIfPresent(
          taken.object(), (object, mark) -> key.compareTo(mark) < 0 ? key : mark);
    }
  }

  void replace(Key key, Taken taken) {
    rows.put(key, taken);
  }

  void remove(Key key) {
    rows.delete(key);
  }

  /** Whether any step on {@code object} may still be undone. It fails if it can't yet tell. */
  boolean anyUndoable(Address object) throws Failure {
    return scan(object, (step, taken) -> true);
  }

  /** Whether such a step other than {@code own}passes {@code test}. */
  boolean anyOtherUndoable(Address object, StepKey own, BiPredicate<StepKey, Taken> test)
      throws Failure {
    return scan(object, (step, taken) -> !step.equals(own) && test.test(step, taken));
  }

  private boolean scan(Address object, BiPredicate<StepKey, Taken> test) throws Failure {
    Key first = Key.of(Table.STEP_KEY.key().i32(object.hash()));
    boolean noneSoFar = true;
    int pages = 0;
    for (Key from = bookmarks.getOrDefault(object, first); from != null; ) {
      if (noneSoFar && pages++ == MOST_PAGES) {
        bookmarks.putLast(object, from);
        if (bookmarks.size() > MOST_BOOKMARKS) {
          bookmarks.pollFirstEntry();
        }
        throw new Failure(
            ResultCode.BUSY, "the object has had so many steps that its deletion takes more tries");
      }
      KeyPage page = rows.page(from, first.endOfPrefix(), PAGE);
      for (Key key : page.keys()) {
        Taken taken = rows.require(key, Taken::read);
        if (object.equals(taken.object())
            && test.test(StepKey.read(key.from(Table.OWNER_AT)), taken)) {
          return true;
        }
        noneSoFar &= !object.equals(taken.object());
      }
      from = page.next();
    }
    return false;
  }
}
