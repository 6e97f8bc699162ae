package dev.skald.core.object;

import dev.skald.core.request.Request;
import dev.skald.core.state.Key;
import dev.skald.core.state.Rows;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Makes the keys of the next few calls' rows, and has those rows read together. */
final class InvocationKeys {
  /** A call's keys, and what {@link Rows#readAhead} has said of each. */
  static final class Of {
    private final Request.Invoke call;
    private final Key object;
    private long objectAbsentBefore = Rows.UNPROVEN;

    /** Null if the call has no idempotency key. */
    final @Nullable Key answer;

    long answerAbsentBefore = Rows.UNPROVEN;

    private Of(Request.Invoke call) {
      this.call = call;
      object = ObjectRow.keyOf(call.address());
      String key = call.idempotencyKey();
      answer = key.isEmpty() ? null : Invocations.keyOf(call.address(), key);
    }

    ObjectRow loadObject(Rows rows) {
      return ObjectRow.load(rows, call.address(), object, objectAbsentBefore);
    }
  }

  private final Rows rows;
  private final ArrayDeque<Of> expected = new ArrayDeque<>();

  InvocationKeys(Rows rows) {
    this.rows = rows;
  }

  /** These requests are about to be run. */
  void expect(List<Request> requests) {
    expected.clear();
    List<Key> objects = new ArrayList<>(requests.size());
    List<Key> answers = new ArrayList<>(requests.size());
    for (int i = 0; i < requests.size(); i++) {
      if (requests.get(i) instanceof Request.Invoke call) {
        Of keys = new Of(call);
        expected.add(keys);
        objects.add(keys.object);
        if (keys.answer != null) {
          answers.add(keys.answer);
        }
      }
    }
    if (objects.size() > 1) {
      long[] ofObjects = rows.readAhead(objects);
      long[] ofAnswers = rows.readAhead(answers);
      int object = 0;
      int answer = 0;
      for (Of keys : expected) {
        keys.objectAbsentBefore = ofObjects[object++];
        keys.answerAbsentBefore = keys.answer == null ? Rows.UNPROVEN : ofAnswers[answer++];
      }
    }
  }

  /** Calls that were expected before this one are taken to have been put off or refused. */
  @SuppressWarnings("ReferenceEquality")
  Of take(Request.Invoke call) {
    for (Of next; (next = expected.poll()) != null; ) {
      if (next.call == call) {
        return next;
      }
    }
    return new Of(call);
  }
}
