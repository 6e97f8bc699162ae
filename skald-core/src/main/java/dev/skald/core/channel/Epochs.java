package dev.skald.core.channel;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.function.IntUnaryOperator;

/** How messages and callbacks carry an epoch, which may be any int. */
final class Epochs {
  private Epochs() {}

  static int read(Input in) {
    long epoch = in.varlong() - 1;
    if (epoch != (int) epoch) {
      throw new MalformedException("an epoch is out of range: " + epoch);
    }
    return (int) epoch;
  }

  /** The message with {@code change} applied to its epoch, if it has one. */
  static Envelope map(Envelope message, IntUnaryOperator change) {
    return switch (message) {
      case Envelope.Event(
              var from,
              var to,
              var handler,
              var body,
              var refused,
              var outcome,
              int epoch,
              var offer) ->
          new Envelope.Event(
              from, to, handler, body, refused, outcome, change.applyAsInt(epoch), offer);
      case Envelope.Step(
              var saga,
              var to,
              var key,
              var handler,
              var body,
              var undoable,
              int epoch) ->
          new Envelope.Step(saga, to, key, handler, body, undoable, change.applyAsInt(epoch));
      case Envelope.Undo(var saga, var to, var key, int epoch) ->
          new Envelope.Undo(saga, to, key, change.applyAsInt(epoch));
      case Envelope.Start(var from, var saga, var terms, var input, var replyTo, int epoch) ->
          new Envelope.Start(from, saga, terms, input, replyTo, change.applyAsInt(epoch));
      case Envelope.ChildStart start ->
          new Envelope.ChildStart(
              start.key(),
              start.parentVersion(),
              start.parentStep(),
              start.child(),
              start.terms(),
              start.input(),
              start.trace(),
              change.applyAsInt(start.epoch()));
      default -> message;
    };
  }

  static Output write(int epoch, Output out) {
    return out.varint(epoch + 1L);
  }
}
