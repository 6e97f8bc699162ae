package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a copy of an operator's command the first one's answer, since any browser or proxy may send
 * a request twice. The answers are stored, and expire like those of clients' calls.
 */
final class RepeatedCommands {
  /** Carries a command out, and answers in the batch that holds the last of its effects. */
  interface Command {
    void run(Consumer<Response> answer) throws Failure;
  }

  /** Carries a retry out, as {@link Retries#resume} does. */
  interface Resumable {
    void run(
        Retries.@Nullable Progress from,
        Consumer<Retries.Progress> paused,
        Consumer<Response> answer);
  }

  /** Stored by position: add only at the end. */
  private enum Verb {
    RETRY,
    RESOLVE,
    DISMISS
  }

  /** It has {@code progress} for as long as a retry is unfinished. */
  private record Remembered(long expiresAt, Response response, Retries.@Nullable Progress progress)
      implements Row {
    static Remembered read(Input in) {
      return new Remembered(
          in.i64(), Response.read(in), in.remaining() == 0 ? null : Retries.Progress.read(in));
    }

    @Override
    public void writeTo(Output out) {
      response.writeTo(out.i64(expiresAt));
      if (progress != null) {
        progress.writeTo(out);
      }
    }
  }

  /** It is not in UTF-8, so no client's idempotency key begins with it. */
  private static final int OPERATORS = 0xFF;

  private static final Response UNFINISHED =
      Response.problem(
          ResultCode.UNKNOWN,
          "that retry is still going through the stalled work; repeat the request");

  private final Context context;

  /** The retries that this leader has begun and not finished. */
  private final Set<Key> underWay = new HashSet<>();

  RepeatedCommands(Context context) {
    this.context = context;
  }

  /** Only its key tells a copy from a wish for yet another attempt. */
  void retry(Request.Retry request, Consumer<Response> answer, Resumable command) throws Failure {
    if (request.idempotencyKey().isEmpty()) {
      command.run(null, unused -> {}, answer);
      return;
    }
    Key key = Key.of(key(request.address(), Verb.RETRY, request.idempotencyKey()));
    Remembered earlier = recall(key);
    if (earlier != null && (earlier.progress == null || underWay.contains(key))) {

      answer.accept(earlier.response);
      return;
    }
    // It may take many batches. If its leader does not last, a copy finishes it.
    underWay.add(key);
    command.run(
        earlier == null ? null : earlier.progress,
        progress -> context.rows.put(key, new Remembered(context.expiry(), UNFINISHED, progress)),
        remembering(key, answer).andThen(unused -> underWay.remove(key)));
  }

  void resolve(Request.Resolve request, Consumer<Response> answer, Command command) throws Failure {
    Address owner = request.address();
    long finding = Bytes.hash(request.body(), 0, request.body().length);
    Key key = Key.of(key(owner, Verb.RESOLVE, request.callKey()).i64(finding));
    boolean listed = isListed(owner, StalledWork.Kind.CALL, request.callKey());
    if (request.idempotencyKey().isEmpty()) {
      settle(key, listed, answer, command);
      return;
    }
    // A call that is repeated can be listed again under its key, which a copy must not clear.
    Key own =
        Key.of(
            key(owner, Verb.RESOLVE, request.callKey())
                .i64(finding)
                .string(request.idempotencyKey()));
    Remembered earlier = recall(own);
    if (earlier != null) {
      answer.accept(earlier.response);
    } else {
      settle(key, listed, listed ? remembering(own, answer) : answer, command);
    }
  }

  void dismiss(Request.Dismiss request, Consumer<Response> answer, Command command) throws Failure {
    Key key = Key.of(key(request.address(), Verb.DISMISS, request.id()));
    settle(
        key, isListed(request.address(), StalledWork.Kind.REFUSED, request.id()), answer, command);
  }

  /** Such a command takes its work off the list, so it is no copy while that is {@code listed}. */
  private void settle(Key key, boolean listed, Consumer<Response> answer, Command command)
      throws Failure {
    Remembered earlier = listed ? null : recall(key);
    if (earlier != null) {
      answer.accept(earlier.response);
    } else {
      command.run(listed ? remembering(key, answer) : answer);
    }
  }

  private boolean isListed(Address owner, StalledWork.Kind kind, String name) {
    return context.stalledWork.find(owner, kind, name) != null;
  }

  private Consumer<Response> remembering(Key key, Consumer<Response> answer) {
    return response -> {
      if (response.code().succeeded()) {
        context.rows.put(key, new Remembered(context.expiry(), response, null));
      }
      answer.accept(response);
    };
  }

  private @Nullable Remembered recall(Key key) {
    Remembered earlier = context.rows.get(key, Remembered::read);
    return earlier == null || context.keyHasExpired(earlier.expiresAt()) ? null : earlier;
  }

  private static Output key(Address owner, Verb verb, String name) {
    return Table.CLIENT_KEY.key(owner).u8(OPERATORS).u8(verb.ordinal()).string(name);
  }
}
