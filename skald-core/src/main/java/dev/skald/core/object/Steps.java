package dev.skald.core.object;

import dev.skald.api.Refusal;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.StepKey;
import dev.skald.core.context.Context;
import dev.skald.core.context.Failure;
import dev.skald.core.journal.Entry;
import dev.skald.core.model.Handler;
import dev.skald.core.routing.Address;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * Runs sagas' steps and undos on objects. Each step's key is recorded with what it did, so that an
 * undo reverses exactly what was applied, and a step that comes after its undo does nothing.
 */
final class Steps {
  /** The most bytes in a step's result. */
  private static final int MAX_RESULT = 64 << 10;

  /** A step's key. One with no handler has nothing to undo: it was refused, undone or fenced. */
  private record Taken(String handler, byte[] body, byte[] result) implements Row {
    static final Taken CLOSED = new Taken("", Bytes.EMPTY, Bytes.EMPTY);

    static Taken read(Input in) {
      return new Taken(in.string(), in.bytes(), in.bytes());
    }

    @Override
    public void writeTo(Output out) {
      out.string(handler).bytes(body).bytes(result);
    }

    @Override
    public int weight() {
      return body.length + result.length;
    }
  }

  private final Context context;
  private final Turns turns;
  private final Outbox outbox;

  /** How many keys are recorded, by their hash. Where it is none, the store need not be asked. */
  private final int[] recorded;

  Steps(Context context, Turns turns, Outbox outbox) {
    this.context = context;
    this.turns = turns;
    this.outbox = outbox;
    recorded = new int[2 * context.env.settings().queueWindow()];
    context.rows.forEachKey(Table.STEP_KEY, key -> recorded[bucket(key)]++);
  }

  void apply(Envelope.Step step) {
    Key key = keyOf(step.to().hash(), step.key());
    if (find(key) != null) {
      return;
    }
    recorded[bucket(key)]++;
    ObjectRow object = ObjectRow.load(context.rows, step.to());
    try {
      if (object.parkedEvents > Events.QUOTA) {
        throw new Refusal("the object has too many events waiting");
      }
      Turns.Done done = run(object, step);
      context.rows.insert(
          key,
          new Taken(
              step.handler(),
              step.body(),
              Failure.checkSize("a step's result", done.result(), MAX_RESULT)));
      turns.apply(
          object,
          done,
          entry(
              step.saga(),
              step.key(),
              step.handler(),
              step.body(),
              Entry.Verdict.APPLIED,
              done.result()));
      outbox.post(
          new Envelope.StepReply(
              step.saga(),
              step.key(),
              Envelope.StepReply.Kind.APPLIED,
              done.result().length == 0 ? "" : step.handler(),
              done.result()));
    } catch (Refusal | Failure no) {
      byte[] reason = Failure.reasonOf(no);
      context.rows.insert(key, Taken.CLOSED);
      turns.record(
          object,
          entry(
              step.saga(),
              step.key(),
              step.handler(),
              step.body(),
              no instanceof Refusal ? Entry.Verdict.REFUSED : Entry.Verdict.FAILED,
              reason));
      outbox.post(
          new Envelope.StepReply(
              step.saga(), step.key(), Envelope.StepReply.Kind.REFUSED, "", reason));
    }
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Turns.Done run(ObjectRow object, Envelope.Step step) throws Refusal, Failure {
    Handler handler = turns.handler(step.to(), step.handler());
    return turns.run(
        object,
        handler,
        (state, turn) -> {
          Object message = handler.codec().fromStore(step.body());
          return handler.kind() == Handler.Kind.STEP
              ? ((Step<Object>) message).apply(state, turn)
              : ((StepWithResult<Object, Object>) message).apply(state, turn);
        });
  }

  void undo(Envelope.Undo undo) {
    Key key = keyOf(undo.to().hash(), undo.key());
    Taken taken = find(key);
    if (taken == null) {
      recorded[bucket(key)]++;
    } else if (!taken.handler().isEmpty()) {
      ObjectRow object = ObjectRow.load(context.rows, undo.to());
      try {
        turns.apply(
            object,
            reverse(object, taken),
            entry(
                undo.saga(),
                undo.key(),
                taken.handler(),
                taken.body(),
                Entry.Verdict.UNDONE,
                Bytes.EMPTY));
      } catch (Refusal | Failure failure) {
        outbox.post(
            new Envelope.StepReply(
                undo.saga(),
                undo.key(),
                Envelope.StepReply.Kind.UNDO_FAILED,
                "",
                Failure.reasonOf(failure)));
        return;
      }
    }
    // If the step has not arrived, this row is its fence.
    context.rows.put(key, Taken.CLOSED);
    outbox.post(
        new Envelope.StepReply(
            undo.saga(), undo.key(), Envelope.StepReply.Kind.UNDONE, "", Bytes.EMPTY));
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private Turns.Done reverse(ObjectRow object, Taken taken) throws Refusal, Failure {
    Handler handler = turns.handler(object.address, taken.handler());
    return turns.run(
        object,
        handler,
        (state, turn) -> {
          Object message = handler.codec().fromStore(taken.body());
          return handler.kind() == Handler.Kind.STEP
              ? ((Step<Object>) message).undo(state, turn)
              : ((StepWithResult<Object, Object>) message)
                  .undo(state, handler.resultCodec().fromStore(taken.result()), turn);
        });
  }

  void release(Envelope.Release release) {
    // Its step came first on the same lane, so the key is there.
    Key key = keyOf(release.destination(), release.key());
    recorded[bucket(key)]--;
    context.rows.delete(key);
  }

  private @Nullable Taken find(Key key) {
    return recorded[bucket(key)] == 0 ? null : context.rows.get(key, Taken::read);
  }

  private int bucket(Key key) {
    return Math.floorMod(key.hashCode(), recorded.length);
  }

  private static Entry entry(
      Address saga,
      StepKey key,
      String handler,
      byte[] body,
      Entry.Verdict verdict,
      byte[] detail) {
    return new Entry(
        saga.toString(), handler, Integer.toString(key.branch()), body, verdict, detail);
  }

  private static Key keyOf(int objectHash, StepKey key) {
    return Key.of(key.writeTo(Table.STEP_KEY.key().i32(objectHash)));
  }
}
