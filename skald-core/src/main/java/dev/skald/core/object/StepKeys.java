package dev.skald.core.object;

import dev.skald.core.channel.BadMessageException;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.TurnContext;
import dev.skald.core.model.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.List;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/** What each step did to its object, kept under the step's key until its saga frees the key. */
final class StepKeys {
  /** The length of a key, unless its saga has very many steps. */
  private static final int KEY_BYTES = 14;

  private static final int PAGE = 1024;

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

    @Override
    public int weight() {
      return object == null ? 0 : object.size() + body.length + result.length;
    }
  }

  private final Rows rows;

  // How many keys are recorded, by their own hash and by their object's. Where it is none, the
  // store need not be asked.
  private final int[] byKey;
  private final int[] byObject;

  StepKeys(TurnContext context) {
    rows = context.rows;
    byKey = new int[2 * context.settings.queueWindow()];
    byObject = new int[byKey.length];
    rows.forEachKey(Table.STEP_KEY, key -> count(key, 1));
  }

  static Key keyOf(int objectHash, StepKey step) {
    return Key.of(step.writeTo(Table.STEP_KEY.key(KEY_BYTES).i32(objectHash)));
  }

  @Nullable Taken find(Key key) {
    return byKey[bucket(key.hashCode())] == 0 ? null : rows.get(key, Taken::read);
  }

  /** The key must be new. */
  void add(Key key, Taken taken) {
    count(key, 1);
    rows.insert(key, taken);
  }

  void replace(Key key, Taken taken) {
    rows.put(key, taken);
  }

  /** The key must be there. */
  void remove(Key key) {
    if (byKey[bucket(key.hashCode())] == 0 || byObject[objectBucket(key)] == 0) {
      // A negative count would hide another step's key, and let that step run twice.
      throw new BadMessageException("it frees the key of a step that was never recorded");
    }
    count(key, -1);
    rows.delete(key);
  }

  /** Whether any step on {@code object} may still be undone. */
  boolean anyUndoable(Address object) {
    return byObject[bucket(object.hash())] > 0 && scan(object, (step, taken) -> true);
  }

  /** Whether such a step other than {@code own}, which must be recorded, passes {@code test}. */
  boolean anyOtherUndoable(Address object, StepKey own, BiPredicate<StepKey, Taken> test) {
    return byObject[bucket(object.hash())] > 1
        && scan(object, (step, taken) -> !step.equals(own) && test.test(step, taken));
  }

  private boolean scan(Address object, BiPredicate<StepKey, Taken> test) {
    Key from = Key.of(Table.STEP_KEY.key().i32(object.hash()));
    Key end = from.endOfPrefix();
    while (true) {
      List<Key> page = rows.keys(from, end, PAGE);
      for (Key key : page) {
        Taken taken = rows.require(key, Taken::read);
        if (object.equals(taken.object())
            && test.test(StepKey.read(key.from(Table.OWNER_AT)), taken)) {
          return true;
        }
      }
      if (page.size() < PAGE) {
        return false;
      }
      from = page.getLast().next();
    }
  }

  private void count(Key key, int change) {
    byKey[bucket(key.hashCode())] += change;
    byObject[objectBucket(key)] += change;
  }

  private int objectBucket(Key key) {
    return bucket(Bytes.getInt(key.bytes(), 1));
  }

  private int bucket(int hash) {
    return Math.floorMod(hash, byKey.length);
  }
}
