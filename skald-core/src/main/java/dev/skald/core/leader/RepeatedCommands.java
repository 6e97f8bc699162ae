package dev.skald.core.leader;

import dev.skald.core.context.Context;
import dev.skald.core.context.Failure;
import dev.skald.core.context.StalledWork;
import dev.skald.core.model.Address;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Format;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gives a copy of an operator's command the first one's answer, since any browser or proxy may send
 * a request twice. The answers are stored from format 3, and expire like those of clients' calls.
 */
final class RepeatedCommands {
  /** Carries a command out, and answers in the batch that holds the last of its effects. */
  interface Command {
    void run(Consumer<Response> answer) throws Failure;
  }

  /** Stored by position: add only at the end. */
  private enum Verb {
    RETRY,
    RESOLVE,
    DISMISS
  }

  private record Remembered(long expiresAt, Response response) implements Row {
    static Remembered read(Input in) {
      return new Remembered(in.i64(), Response.read(in));
    }

    @Override
    public void writeTo(Output out) {
      response.writeTo(out.i64(expiresAt));
    }
  }

  /** It is not in UTF-8, so no client's idempotency key begins with it. */
  private static final int OPERATORS = 0xFF;

  private static final Response UNFINISHED =
      Response.problem(
          ResultCode.UNKNOWN,
          "that retry has begun, but may not have got through all the stalled work");

  private final Context context;

  RepeatedCommands(Context context) {
    this.context = context;
  }

  /** Only its key tells a copy from a wish for yet another attempt. */
  void retry(Request.Retry request, Consumer<Response> answer, Command command) throws Failure {
    if (request.idempotencyKey().isEmpty()) {
      command.run(answer);
      return;
    }
    Key key = Key.of(key(request.address(), Verb.RETRY, request.idempotencyKey()));
    Response earlier = recall(key);
    if (earlier != null) {
      answer.accept(earlier);
    } else {
      remember(key, UNFINISHED); // It may take many batches, and its leader may not last.
      command.run(remembering(key, answer));
    }
  }

  void resolve(Request.Resolve request, Consumer<Response> answer, Command command) throws Failure {
    Address owner = request.address();
    long finding = Bytes.hash(request.body(), 0, request.body().length);
    Key key = Key.of(key(owner, Verb.RESOLVE, request.callKey()).i64(finding));
    boolean listed = isListed(owner, StalledWork.Kind.CALL, request.callKey());
    settle(key, listed, answer, command);
  }

  void dismiss(Request.Dismiss request, Consumer<Response> answer, Command command) throws Failure {
    Key key = Key.of(key(request.address(), Verb.DISMISS, request.id()));
    settle(
        key, isListed(request.address(), StalledWork.Kind.REFUSED, request.id()), answer, command);
  }

  /** Such a command takes its work off the list, so it is no copy while that is {@code listed}. */
  private void settle(Key key, boolean listed, Consumer<Response> answer, Command command)
      throws Failure {
    Response earlier = listed ? null : recall(key);
    if (earlier != null) {
      answer.accept(earlier);
    } else {
      command.run(listed && context.rows.format() >= Format.V3 ? remembering(key, answer) : answer);
    }
  }

  private boolean isListed(Address owner, StalledWork.Kind kind, String name) {
    return context.stalledWork.find(owner, kind, name) != null;
  }

  private Consumer<Response> remembering(Key key, Consumer<Response> answer) {
    return response -> {
      if (response.code().succeeded()) {
        remember(key, response);
      }
      answer.accept(response);
    };
  }

  private void remember(Key key, Response response) {
    context.rows.put(key, new Remembered(context.expiry(), response));
  }

  private @Nullable Response recall(Key key) {
    Remembered earlier = context.rows.get(key, Remembered::read);
    return earlier == null || context.isForgotten(earlier.expiresAt()) ? null : earlier.response();
  }

  private static Output key(Address owner, Verb verb, String name) {
    return Table.CLIENT_KEY.key(owner).u8(OPERATORS).u8(verb.ordinal()).string(name);
  }
}
