package dev.skald.core.object;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.RecordKey;
import dev.skald.model.wire.SinkMarks;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Finds what an object has made of a sink's record. A call repeats an earlier one with the same
 * sink or the same handler. So either can be renamed, and yet two sinks can call two handlers. A
 * record that a sink could not read is refused under that sink's first handler, and so for every
 * sink that lists that one.
 */
final class KeyedRecords {
  record Earlier(RecordKey key, Response answer) {}

  private final TurnContext context;
  private final RecordLinks stored;

  KeyedRecords(TurnContext context) {
    this.context = context;
    stored = new RecordLinks(context);
  }

  /** Notes a call whose answer has just been stored. */
  void add(Address object, RecordKey call, long expiresAt) {
    stored.add(object, call, expiresAt);
    if (call.namesSink()) {
      SinkLists.pass(context, SinkMarks.ofCalls(call.sink()), call);
    }
  }

  /** Gives null if the call is new, and fails if it is fenced out or only an operator can tell. */
  @Nullable Earlier repeatedBy(Address object, RecordKey call) throws Failure {
    SinkLists.checkFence(context, call);
    List<Earlier> all = callsOf(object, call.record());
    if (all.isEmpty()) {
      return null;
    }
    Optional<Earlier> repeated = match(all, call);
    if (repeated.isPresent()) {
      return repeated.get();
    }
    for (Earlier other : all) {
      String handler = other.key.handler();
      // A sink that gives no name can declare nothing, so only a handler that has gone stops it.
      boolean unclear =
          call.namesSink()
              ? !other.key.namesSink() && call.formerHandlers().isEmpty()
              : ObjectEngine.model(context, object.type()).handler(handler) == null;
      if (unclear) {
        throw new Failure(ResultCode.NOT_FOUND, other.key.adviceOnRepeat());
      }
    }
    return null;
  }

  /** Whether a call that follows this one may go. */
  boolean isHandled(Address object, RecordKey call) {
    return match(callsOf(object, call.record()), call)
        .filter(first -> !call.mustSucceed() || first.answer.code().succeeded())
        .isPresent();
  }

  private static Optional<Earlier> match(List<Earlier> all, RecordKey call) {
    return all.stream()
        .filter(each -> call.owns(each.key))
        .findFirst()
        .or(
            () ->
                all.stream().filter(each -> each.key.handler().equals(call.handler())).findFirst())
        .or(
            () ->
                all.stream()
                    .filter(each -> each.key.refuse() && call.lists(each.key.handler()))
                    .findFirst());
  }

  private List<Earlier> callsOf(Address object, String record) {
    List<Earlier> calls = new ArrayList<>();
    for (String text : stored.keysOf(object, record)) {
      RecordKey key = RecordKey.parse(text);
      Response answer = Invocations.answerUnder(context, object, text);
      if (key != null && answer != null) {
        calls.add(new Earlier(key, answer));
      }
    }
    return calls;
  }
}
