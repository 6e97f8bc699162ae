package dev.skald.core.object;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Query;
import dev.skald.api.Refusal;
import dev.skald.api.Reply;
import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.FirstAnswers;
import dev.skald.core.digest.RequestBody;
import dev.skald.core.digest.RequestDigest;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.object.schedule.InvalidRecurrenceException;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.Handler;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.catalog.UnavailableCodeException;
import dev.skald.model.json.Codec;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.RecordKey;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Answers clients' calls and reads, and remembers each answer under its idempotency key. */
final class Invocations {
  private static final Response NO_RESULT = Response.ok(new JsonObject().toBytes());

  /**
   * A call's answer, under its key.
   *
   * @param entry the end of the object's journal just after the call. Formats 1 and 2 lack it.
   * @param migrations the hash of those that the answering build had, or 0 if none are known
   * @param lookalike whether a client chose the key in format 5 or later, though it begins like
   *     those that format 4 gave webhooks' events. Only a leader of 0.5.0 reads this.
   */
  private record Remembered(
      long expiresAt,
      RequestDigest digest,
      Response response,
      Head entry,
      long migrations,
      boolean lookalike)
      implements Row {
    /** Stands where formats 1 to 3 have the response's status. */
    private static final int HAS_DIGEST = 0;

    private static final int MOST_OTHER_BYTES = RequestDigest.MAX_BYTES + 64;

    static Remembered read(Input in) {
      long expiresAt = in.i64();
      long text = in.i64();
      if (in.duplicate().u8() == HAS_DIGEST) {
        in.skip(1);
        RequestDigest digest = RequestDigest.readAfter(text, in);
        return new Remembered(
            expiresAt,
            digest,
            Response.read(in),
            Head.read(in),
            in.remaining() > 0 ? in.i64() : 0,
            in.remaining() > 0 && in.bool());
      }
      Response response = Response.read(in);
      Head entry = in.remaining() > 0 ? Head.read(in) : Head.NONE;
      long meaning = in.remaining() > 0 ? in.i64() : 0;
      return new Remembered(
          expiresAt, RequestDigest.ofEarlierRelease(text, meaning), response, entry, 0, false);
    }

    @Override
    public void writeTo(Output out) {
      response.writeTo(digest.writeAfterText(out.i64(expiresAt).i64(digest.text()).u8(HAS_DIGEST)));
      entry.writeTo(out);
      if (lookalike) {
        out.i64(migrations).bool(true);
      } else if (migrations != 0) {
        out.i64(migrations);
      }
    }

    @Override
    public int encodedSize(Output scratch) {
      return response.body().length + MOST_OTHER_BYTES;
    }
  }

  private final TurnContext context;
  private final Journal journal;
  private final Turns turns;
  private final InvocationKeys invocationKeys;
  private final KeyedRecords records;

  Invocations(TurnContext context, Journal journal, Turns turns) {
    this.journal = journal;
    this.context = context;
    this.turns = turns;
    invocationKeys = new InvocationKeys(context.rows);
    records = new KeyedRecords(context);
  }

  /** These requests are about to be run. */
  void expect(List<Request> requests) {
    invocationKeys.expect(requests);
  }

  /** The key is checked first, since a build that lacks the handler must still answer a repeat. */
  Response call(Address address, Request.Invoke request) throws Failure {
    InvocationKeys.Of keys = invocationKeys.take(request);
    Key key = keys.answer;
    long absentBefore = keys.answerAbsentBefore;
    RecordKey record = RecordKey.parse(request.idempotencyKey());
    if (key == null || request.offer() != null) {
      return run(keys.loadObject(context.rows), request, null, record);
    }
    if (request.isFromWebhook()) {
      // Another copy may have found no key here, and be on its way with an offer.
      throw new Failure(ResultCode.BUSY, "the cluster has just been upgraded");
    }
    RequestBody body = RequestBody.fromClient(context, address, request.handler(), request.body());
    if (record != null && record.handler().equals(request.handler())) {
      KeyedRecords.Earlier first = records.repeatedBy(address, record);
      if (first != null) {
        if (record.owns(first.key()) || record.refuse() || first.key().refuse()) {
          return outcomeOf(first, request);
        }
        key = keyOf(address, first.key().text());
        absentBefore = Rows.UNPROVEN;
      }
    }
    Remembered earlier = recall(context, key, absentBefore);
    if (earlier != null) {
      if (!body.repeats(earlier.digest(), codecOf(request), () -> firstBody(request, earlier))) {
        throw new Failure(
            ResultCode.CONFLICT, "that idempotency key was used for another call to this object");
      }
      Handler handler = handlerOf(request);
      return handler == null
          ? earlier.response()
          : new FirstAnswers(context).ofCall(handler, earlier.response(), earlier.migrations());
    }
    ObjectRow object = keys.loadObject(context.rows);
    Response response = runOrRefuse(object, request, body, record);
    Head entry = object.journal;
    long migrations = context.catalog.keptResults().migrationsHash();
    boolean lookalike = request.idempotencyKey().startsWith(Offer.CALLER);
    Remembered answer =
        new Remembered(context.expiry(), body.digest(), response, entry, migrations, lookalike);
    context.rows.append(key, answer);
    if (record != null) {
      records.add(address, record, answer.expiresAt());
    }
    return response;
  }

  /** It tells no more of another handler's answer, since the caller may have no right to that. */
  private static Response outcomeOf(KeyedRecords.Earlier first, Request.Invoke repeat) {
    if (first.answer().code().succeeded()) {
      return NO_RESULT;
    }
    String handler = first.key().handler();
    return handler.equals(repeat.handler()) || first.key().refuse()
        ? first.answer()
        : Response.problem(ResultCode.REFUSED, "the handler \"" + handler + "\" has refused it");
  }

  private boolean isHandled(Address object, String key) {
    if (recall(context, keyOf(object, key), Rows.UNPROVEN) != null) {
      return true;
    }
    RecordKey record = RecordKey.parse(key);
    return record != null && records.isHandled(object, record);
  }

  private Response runOrRefuse(
      ObjectRow object, Request.Invoke request, RequestBody body, @Nullable RecordKey record)
      throws Failure {
    try {
      return run(object, request, body, record);
    } catch (Failure failure) {
      ResultCode code = failure.code();
      if (request.refuseInvalid() && (code == ResultCode.INVALID || code == ResultCode.TOO_LARGE)) {
        return Response.problem(ResultCode.REFUSED, failure.reason());
      }
      throw failure;
    }
  }

  private @Nullable Handler handlerOf(Request.Invoke request) {
    ObjectModel model = context.catalog.object(request.address().type());
    return model == null ? null : model.handler(request.handler());
  }

  private List<Codec<Object>> codecOf(Request.Invoke request) {
    Handler handler = handlerOf(request);
    return handler == null || !handler.exposed() ? List.of() : List.of(handler.codec());
  }

  private byte @Nullable [] firstBody(Request.Invoke repeat, Remembered first) throws Failure {
    return journal.bodyOf(
        repeat.address(),
        first.entry().number() > 0 ? first.entry() : journalOf(repeat.address()),
        List.of(repeat.idempotencyKey(), repeat.handler(), first.expiresAt()),
        entry ->
            entry.key().equals(repeat.idempotencyKey())
                && entry.message().equals(repeat.handler()));
  }

  private Head journalOf(Address object) {
    return ObjectRow.load(context.rows, object).journal;
  }

  static @Nullable Response answerUnder(TurnContext context, Address object, String key) {
    Remembered remembered = recall(context, keyOf(object, key), Rows.UNPROVEN);
    return remembered == null ? null : remembered.response();
  }

  static void remember(TurnContext context, Key key, RequestDigest digest, Response response) {
    context.rows.append(
        key, new Remembered(context.expiry(), digest, response, Head.NONE, 0, false));
  }

  private static @Nullable Remembered recall(TurnContext context, Key key, long absentBefore) {
    Remembered remembered = context.rows.get(key, absentBefore, Remembered::read);
    return remembered == null || context.keyHasExpired(remembered.expiresAt()) ? null : remembered;
  }

  /**
   * {@code keyed} is null unless the call has an idempotency key, and {@code record} unless that is
   * a sink's.
   */
  private Response run(
      ObjectRow object,
      Request.Invoke request,
      @Nullable RequestBody keyed,
      @Nullable RecordKey record)
      throws Failure {
    Address address = object.address;
    ObjectModel model = ObjectEngine.model(context, address.type());
    Handler handler = model.handler(request.handler());
    if (handler == null || !(handler.exposed() || request.isFromWebhook())) {
      throw new Failure(
          ResultCode.NOT_FOUND,
          model.name() + " has no handler \"" + request.handler() + "\" that is open to clients");
    }
    if (!request.after().isEmpty() && !isHandled(address, request.after())) {
      throw new Failure(
          ResultCode.OUT_OF_ORDER,
          "the call that this one follows has not been handled; send that first");
    }
    if (record != null && record.refuse()) {
      return Response.problem(ResultCode.REFUSED, "the sink could not read it when it first came");
    }
    if (!context.agreement().everyNodeHas(handler.part())) {
      throw Failure.duringDeploy(UnavailableCodeException.reason(handler.part()));
    }
    boolean query = handler.kind() == Handler.Kind.QUERY;
    UserCode.Parsed<Object> message =
        keyed != null
            ? keyed.read(handler.codec())
            : request.offer() != null
                ? readStored(address, handler, request.body())
                : context.user.parse(
                    address,
                    new CodeName(handler.owner(), handler.name()),
                    handler.codec(),
                    request.body(),
                    Request.MAX_BODY);
    byte[] body = message.json();
    try {
      Turns.Done done =
          turns.run(
              object,
              handler,
              body,
              (state, turn) -> invoke(handler, message.value(), state, turn));
      if (turns.sendsToCongested(done)) {
        throw new Failure(ResultCode.BUSY, "it sends to an object that is too far behind");
      }
      if (!query) {
        turns.apply(
            object,
            done,
            entry(request, body, Entry.Verdict.APPLIED, done.result()),
            request.trace());
      }
      return done.result().length == 0
          ? NO_RESULT
          : new Response(
              ResultCode.OK,
              done.result(),
              context.catalog.answerTypes().hashOf(handler.resultCodec().type()));
    } catch (Refusal refusal) {
      if (!query) {
        turns.record(
            object, entry(request, body, Entry.Verdict.REFUSED, Failure.reasonOf(refusal)));
      }
      return Response.problem(ResultCode.REFUSED, Failure.shorten(refusal.getMessage()));
    } catch (Failure failure) {
      if (failure.needsAnotherBuild() && failure.code() == ResultCode.FAILED) {
        list(address, failure);
      }
      throw failure;
    }
  }

  /** Another build may have made it, so it is migrated, or fails until this one can read it. */
  private UserCode.Parsed<Object> readStored(Address object, Handler handler, byte[] stored)
      throws Failure {
    return context.user.runFirmly(
        object,
        new CodeName(handler.owner(), handler.name()),
        UserCode.inputOf("read", stored),
        () -> new UserCode.Parsed<>(handler.codec().fromStore(stored), stored));
  }

  private static Entry entry(
      Request.Invoke call, byte[] body, Entry.Verdict verdict, byte[] detail) {
    return new Entry(
        Entry.client(call.caller()), call.handler(), call.idempotencyKey(), body, verdict, detail);
  }

  /** Nothing is stored of a failed call, so this is all that shows an operator that calls fail. */
  private void list(Address object, Failure failure) {
    StalledWork.Item earlier = context.stalledWork.find(object, StalledWork.Kind.STATE, "");
    int failures = earlier == null ? 1 : earlier.failures() + 1;
    context.stalledWork.report(
        object, StalledWork.Kind.STATE, "", failure.reason(), failures, Bytes.EMPTY);
  }

  /** Takes an object off the list of stalled work, if this build can read its state. */
  void recheck(Address address) {
    ObjectRow object = ObjectRow.load(context.rows, address);
    try {
      ObjectModel model = ObjectEngine.model(context, address.type());
      context.user.runFirmly(
          address, () -> context.states.read(model, object.version, object.state, null));
      context.stalledWork.clear(address, StalledWork.Kind.STATE, "");
    } catch (Failure failure) {
      list(address, failure);
    }
  }

  @SuppressWarnings("unchecked") // The catalog has checked each message against its object.
  private static Object invoke(Handler handler, Object message, Object state, BufferedTurn turn)
      throws Refusal, Failure {
    try {
      return switch (handler.kind()) {
        case EVENT -> ((Event<Object>) message).apply(state, turn);
        case COMMAND -> ((Command<Object, Object>) message).apply(state, turn);
        case QUERY -> new Reply<>(state, ((Query<Object, Object>) message).read(state, turn));
        case STEP, STEP_WITH_RESULT, CALLBACK ->
            throw new IllegalStateException("not open to clients");
      };
    } catch (InvalidRecurrenceException invalid) {
      throw new Failure(ResultCode.INVALID, String.valueOf(invalid.getMessage()));
    }
  }

  static Key keyOf(Address address, String idempotencyKey) {
    byte[] name = idempotencyKey.getBytes(UTF_8);
    Output key = Table.CLIENT_KEY.key(Table.OWNER_AT + address.size() + name.length);
    return Key.of(address.writeTo(key.i32(address.hash())).raw(name));
  }
}
