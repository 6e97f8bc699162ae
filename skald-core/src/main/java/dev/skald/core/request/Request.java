package dev.skald.core.request;

import dev.skald.core.cluster.Topology;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.SinkMarks;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What a client asks of one object, saga or shard. To add an operation, add a record here: the
 * compiler then points to {@link RequestCodec} and to the leader's dispatcher.
 */
public sealed interface Request {
  /** The most bytes in a body, a message, a result or an object's state. */
  int MAX_BODY = Json.MAX_BYTES;

  /** The most characters in a type's, handler's or signal's name, a cursor or a trace context. */
  int MAX_NAME = 4096;

  /** How long a {@link Retry} or a {@link Resolve} may take. It outlasts an attempt, by default. */
  int OPERATOR_WAIT_MILLIS = 11_000;

  /** The format that the cluster must have agreed on before it is sent. */
  default int format() {
    return Format.oldestWritten();
  }

  /** It goes to the shard that holds this hash. */
  int hash();

  /** JSON, or empty. */
  default byte[] body() {
    return Bytes.EMPTY;
  }

  /** The name of the client's token, or empty. */
  default String caller() {
    return "";
  }

  /** Whether it can change anything. */
  default boolean writes() {
    return true;
  }

  /** Whether sending it twice does no more than sending it once, and gets as good an answer. */
  default boolean repeatable() {
    return true;
  }

  /**
   * Whether {@code code}, as the answer to one copy of this request, is also true of any other
   * copy: one that was handled earlier, or one that is still on its way. An error is so only if it
   * rests on something stored that never changes. A saga that is missing may yet start, and another
   * build may know a handler or accept a body that this one does not.
   */
  default boolean isSettledBy(ResultCode code) {
    return !writes() || code.succeeded();
  }

  /**
   * Whether it steers work that has already been accepted, or the cluster itself. Such a request is
   * not refused along with new work when there is too much of that.
   */
  default boolean isControl() {
    return !(this instanceof Invoke
        || this instanceof Start
        || this instanceof Read
        || this instanceof Inspect
        || this instanceof Watch
        || this instanceof Journal);
  }

  /** How long its leader may hold it, as for a saga to end. */
  default int waitMillis() {
    return 0;
  }

  /** The same request, with what is left of its wait after {@code millis}. */
  default Request afterWaiting(long millis) {
    return this;
  }

  /** Throws IllegalArgumentException if a part of it other than the body is beyond the limits. */
  void check();

  /** A request to one object or saga. */
  sealed interface Addressed extends Request {
    Address address();

    @Override
    default int hash() {
      return address().hash();
    }

    @Override
    default void check() {
      Address.checkKey("The key", address().key());
      checkName(address().type());
    }
  }

  /** A request for up to {@code limit} rows from {@code cursor}, which is empty at first. */
  sealed interface Paged extends Request {
    String cursor();

    /** 0 stands for the default. */
    int limit();

    @Override
    default boolean writes() {
      return false;
    }
  }

  /** A page of one shard's rows. After its last row, {@code next} leads into the shard above. */
  sealed interface ShardListing extends Paged {
    @Override
    default void check() {
      checkName(cursor());
      checkCount(limit());
    }
  }

  /**
   * Runs a handler. Clients know this as a call, which in the core means only an outside call.
   *
   * @param idempotencyKey or empty
   * @param after empty, or the idempotency key of an invocation that the object must have handled
   *     first
   * @param trace a W3C traceparent, or empty
   * @param caller the name of the client's token, or empty
   * @param refuseInvalid whether a body that doesn't suit the handler counts as refused, which uses
   *     up the key
   * @param offer for a webhook's event, what tells a repeat in place of the key. The body is then a
   *     stored value.
   */
  record Invoke(
      Address address,
      String handler,
      byte[] body,
      String idempotencyKey,
      String after,
      String trace,
      String caller,
      boolean refuseInvalid,
      @Nullable Offer offer)
      implements Addressed {
    public Invoke(
        Address address,
        String handler,
        byte[] body,
        String idempotencyKey,
        String after,
        String trace,
        String caller,
        boolean refuseInvalid) {
      this(address, handler, body, idempotencyKey, after, trace, caller, refuseInvalid, null);
    }

    public Invoke(
        Address address,
        String handler,
        byte[] body,
        String idempotencyKey,
        String after,
        String trace,
        String caller) {
      this(address, handler, body, idempotencyKey, after, trace, caller, false);
    }

    /** The same call, to be handled only after the one with that key. */
    public Invoke following(String earlierKey) {
      return new Invoke(
          address, handler, body, idempotencyKey, earlierKey, trace, caller, refuseInvalid, offer);
    }

    public Invoke with(@Nullable Offer made) {
      return new Invoke(
          address, handler, body, idempotencyKey, after, trace, caller, refuseInvalid, made);
    }

    public boolean isFromWebhook() {
      return caller.startsWith(Offer.CALLER);
    }

    @Override
    public boolean repeatable() {
      return !idempotencyKey.isEmpty();
    }

    /** A refusal and the first body are stored under the key. */
    @Override
    public boolean isSettledBy(ResultCode code) {
      return code.succeeded() || code == ResultCode.REFUSED || code == ResultCode.CONFLICT;
    }

    @Override
    public void check() {
      Addressed.super.check();
      if (!idempotencyKey.isEmpty()) {
        Address.checkKey("The idempotency key", idempotencyKey);
      }
      checkName(handler);
      if (!after.isEmpty()) {
        Address.checkKey("The key that it follows", after);
      }
      checkName(trace);
    }
  }

  /** Gives an object's {@code {"state"}}. */
  record Read(Address address, String caller) implements Addressed {
    public Read(Address address) {
      this(address, "");
    }

    @Override
    public boolean writes() {
      return false;
    }
  }

  /**
   * Gives {@code {"entries": [{"number", "time", "sender", "message", "key", "body", "outcome",
   * "result"}], "next"}} for an object or a saga, newest first.
   */
  record Journal(Address address, String cursor, int limit) implements Addressed, Paged {
    @Override
    public void check() {
      Addressed.super.check();
      checkName(cursor);
      checkCount(limit);
    }
  }

  /** Gives one owner's calls, as {@link ListStalled} lists them. */
  record StalledCalls(Address address, String cursor, int limit) implements Addressed, Paged {
    @Override
    public void check() {
      Addressed.super.check();
      checkName(cursor);
      checkCount(limit);
    }
  }

  /**
   * Gives {@code {"action", "choices", "barred", "result"?}}: how a stalled call may be resolved.
   */
  record Choices(Address address, String callKey) implements Addressed {
    @Override
    public boolean writes() {
      return false;
    }

    @Override
    public void check() {
      Addressed.super.check();
      checkName(callKey);
    }
  }

  /**
   * Starts a saga, once for each id, and then answers as {@link Inspect} does.
   *
   * @param key names this start among those of its id, or is empty
   * @param refuseInvalid whether an invalid body is refused under that key for good
   */
  record Start(
      Address address,
      byte[] body,
      int waitMillis,
      String trace,
      String caller,
      String key,
      boolean refuseInvalid)
      implements Addressed {
    public Start(Address address, byte[] body, int waitMillis, String trace, String caller) {
      this(address, body, waitMillis, trace, caller, "", false);
    }

    @Override
    public boolean isSettledBy(ResultCode code) {
      return code.succeeded()
          || code == ResultCode.CONFLICT
          || (code == ResultCode.REFUSED && !key.isEmpty());
    }

    @Override
    public Start afterWaiting(long millis) {
      return new Start(
          address, body, (int) Math.max(0, waitMillis - millis), trace, caller, key, refuseInvalid);
    }

    @Override
    public void check() {
      Addressed.super.check();
      checkName(trace);
      checkCount(waitMillis);
      if (!key.isEmpty()) {
        Address.checkKey("A start's key", key);
      }
    }
  }

  /**
   * Gives a saga's {@code {"status", "result"?, "step"?, "reason"?, "stalled"?}}, once it has ended
   * or the wait is over.
   */
  record Inspect(Address address, int waitMillis, String caller) implements Addressed {
    public Inspect(Address address, int waitMillis) {
      this(address, waitMillis, "");
    }

    @Override
    public boolean writes() {
      return false;
    }

    @Override
    public Inspect afterWaiting(long millis) {
      return new Inspect(address, (int) Math.max(0, waitMillis - millis), caller);
    }

    @Override
    public void check() {
      Addressed.super.check();
      checkCount(waitMillis);
    }
  }

  /**
   * Answers as {@link Read} or {@link Inspect} does, with {@code "version"} and {@code "skipped"?},
   * once there is something newer than the version {@code after} or the wait is over.
   */
  record Watch(Address address, boolean saga, String after, int waitMillis, String caller)
      implements Addressed {

    @Override
    public boolean writes() {
      return false;
    }

    @Override
    public Watch afterWaiting(long millis) {
      return new Watch(address, saga, after, (int) Math.max(0, waitMillis - millis), caller);
    }

    @Override
    public void check() {
      Addressed.super.check();
      checkName(after);
      checkCount(waitMillis);
    }
  }

  /**
   * Gives a saga a signal, and answers as {@link Inspect} does.
   *
   * @param mayBeEarly whether a saga keeps it for a wait that it has not reached, and may never
   * @param planVersion 0 if the body is a client's JSON, or else the plan for which it is a stored
   *     value
   * @param offer for a webhook's event that has an id, what tells a repeat
   * @param fallback only for a stored value, and null if it may go unused
   */
  record Signal(
      Address address,
      String name,
      byte[] body,
      String caller,
      boolean mayBeEarly,
      int planVersion,
      @Nullable Offer offer,
      @Nullable Fallback fallback)
      implements Addressed {
    public Signal(Address address, String name, byte[] body, String caller, boolean mayBeEarly) {
      this(address, name, body, caller, mayBeEarly, 0, null, null);
    }

    public Signal(Address address, String name, byte[] body, String caller) {
      this(address, name, body, caller, true);
    }

    public boolean isFromWebhook() {
      return caller.startsWith(Offer.CALLER);
    }

    public Signal with(@Nullable Offer made, @Nullable Fallback ifUnused) {
      return new Signal(address, name, body, caller, mayBeEarly, planVersion, made, ifUnused);
    }

    /** The saga has that signal with another body, has passed it over, or is being undone. */
    @Override
    public boolean isSettledBy(ResultCode code) {
      return code.succeeded() || code == ResultCode.CONFLICT;
    }

    @Override
    public void check() {
      Addressed.super.check();
      checkName(name);
    }
  }

  /**
   * Undoes a saga and answers as {@link Inspect} does, or with a conflict if it will complete.
   *
   * @param operator whether the caller may also cancel an internal saga
   */
  record Cancel(Address address, String caller, boolean operator) implements Addressed {
    @Override
    public boolean isSettledBy(ResultCode code) {
      return code.succeeded() || code == ResultCode.CONFLICT;
    }
  }

  /** What a node asks in order to deliver a webhook's event once. */
  sealed interface OfEvent extends Request {}

  /**
   * Gives an id's latest round of offers at each webhook that may be this one, with the route's own
   * first. It begins one for that itinerary, if there is none or the first one's offers are
   * settled.
   *
   * @param others webhooks whose events are not this one, whatever their ids
   * @param settledBelow the end of a round whose offers have not been taken, and can't be
   */
  record OpenEvent(
      String eventId, String route, List<String> others, Itinerary itinerary, int settledBelow)
      implements OfEvent {
    public static int hashOf(String eventId) {
      return new Address("", Offer.CALLER + eventId).hash();
    }

    @Override
    public int hash() {
      return hashOf(eventId);
    }

    @Override
    public void check() {
      Address.checkKey("The event's id", eventId);
    }
  }

  /**
   * Has an offer that has no verdict count as taken, or else as withdrawn. Its answer is a success
   * if the offer is taken, a refusal if it was turned down, and out of order if it is withdrawn.
   */
  record SettleOffer(int hash, Offer offer, boolean taken) implements OfEvent {
    @Override
    public void check() {}
  }

  /** Succeeds if the offer has been taken, and is refused if not. Since format 7. */
  record CheckOffer(int hash, Offer offer) implements OfEvent {
    @Override
    public boolean writes() {
      return false;
    }

    @Override
    public void check() {}
  }

  /** Gives {@code {"earliest", "latest"}}, a shard's bounds on the true time. Since format 7. */
  record Time(int hash) implements Request {
    @Override
    public int format() {
      return Format.V7;
    }

    @Override
    public boolean writes() {
      return false;
    }

    @Override
    public boolean isControl() {
      return false;
    }

    @Override
    public void check() {}
  }

  /** Removes an ended saga's input and results, and answers as {@link Inspect} does. */
  record Purge(Address address, String caller) implements Addressed {}

  /** An operator's {@link Cancel}, which is a conflict if the saga runs at another step. */
  record CancelAt(Address address, String caller, String step) implements Addressed {

    @Override
    public void check() {
      Addressed.super.check();
      checkName(step);
    }
  }

  /**
   * Tries all of an object's or a saga's stalled work again now, as only an operator may. Gives
   * {@code {"retried", "notSent": [{"call", "reason"}], "moreNotSent"?}}.
   *
   * @param idempotencyKey or empty
   */
  record Retry(Address address, String idempotencyKey) implements Addressed {
    public Retry(Address address) {
      this(address, "");
    }

    /** Without a key, a second copy would grant each call that has given up one more attempt. */
    @Override
    public boolean repeatable() {
      return !idempotencyKey.isEmpty();
    }

    @Override
    public void check() {
      Addressed.super.check();
      if (!idempotencyKey.isEmpty()) {
        Address.checkKey("The idempotency key", idempotencyKey);
      }
    }

    @Override
    public int waitMillis() {
      return OPERATOR_WAIT_MILLIS;
    }
  }

  /** Ends a quarantine. Unlike {@link Retry}, it leaves calls and refused messages alone. */
  record Lift(Address address) implements Addressed {}

  /**
   * Discards a message that an object or a saga refused, and gives {@code {"dismissed": 0 or 1}}.
   */
  record Dismiss(Address address, String id) implements Addressed {
    @Override
    public void check() {
      Addressed.super.check();
      checkName(id);
    }
  }

  /**
   * Pauses or resumes a handler on one shard, or does neither. Gives {@code {"paused": [{"type",
   * "handler", "reason", "since"}], "end"}}, where {@code end} is the end of the shard's range.
   */
  record Pause(int hash, Verb verb, String type, String handler) implements Request {
    /** Sent by position: add only at the end. */
    public enum Verb {
      LIST,
      PAUSE,
      RESUME
    }

    @Override
    public boolean writes() {
      return verb != Verb.LIST;
    }

    @Override
    public void check() {
      checkName(type);
      checkName(handler);
    }
  }

  /**
   * Settles an object's or a saga's outside call whose outcome is unknown.
   *
   * @param callKey the call's idempotency key
   * @param body {@code {"applied": true, "result"?}} or {@code {"applied": false, "repeat"?,
   *     "newKey"?}}
   * @param idempotencyKey what tells a copy of it from a wish for yet another repeat, or empty
   */
  record Resolve(Address address, String callKey, byte[] body, String idempotencyKey)
      implements Addressed {
    public Resolve(Address address, String callKey, byte[] body) {
      this(address, callKey, body, "");
    }

    @Override
    public int waitMillis() {
      return OPERATOR_WAIT_MILLIS;
    }

    /** A gateway never sends it again. {@code RepeatedCommands} answers its client's repeats. */
    @Override
    public boolean repeatable() {
      return false;
    }

    @Override
    public void check() {
      Addressed.super.check();
      checkName(callKey);
      checkName(idempotencyKey);
    }
  }

  /**
   * Gives {@code {"sagas": [{"type", "id", "version", "status", "startedAt", "step"?, "stalled"?}],
   * "next"}}.
   */
  record ListRunning(int hash, String cursor, int limit) implements ShardListing {}

  /**
   * Gives {@code {"stalled": [{"type", "key", "what", "call"?, "reason", "since", "failures"}],
   * "next"}}.
   */
  record ListStalled(int hash, String cursor, int limit) implements ShardListing {}

  /**
   * A backup's request to the shard that holds the hash, which gives a {@code Backup.Reached}. It
   * must be sent alone.
   */
  sealed interface OfCut extends Request {
    long number();

    @Override
    default void check() {}
  }

  /** Has the shard reach that cut. With 0, it only asks. */
  record Cut(int hash, long number) implements OfCut {}

  /** Has the shard keep that cut, once its time has come, for the backup with that number. */
  record Arm(int hash, long number, long cut, @Nullable Window window) implements OfCut {
    /** The cut's moment lies between these readings of the clock that gave a stamp. */
    public record Window(long run, long from, long to) {
      static Window read(Input in) {
        return new Window(in.varlong(), in.varlong(), in.varlong());
      }

      Output writeTo(Output out) {
        return out.varint(run).varint(from).varint(to);
      }
    }

    @Override
    public int format() {
      return window == null ? Format.oldestWritten() : Format.V7;
    }
  }

  /**
   * Lets a restored shard make outside calls, and gives {@code {"released", "changed", "end"}} with
   * its gauges of the recovery.
   *
   * @param despiteChanges whether {@code sameCourse} holds for other code and settings too
   */
  record ReleaseCalls(int hash, boolean sameCourse, boolean despiteChanges) implements Request {
    public ReleaseCalls(int hash, boolean sameCourse) {
      this(hash, sameCourse, false);
    }

    @Override
    public void check() {}
  }

  /**
   * Has a shard take new work as new, and gives {@code {"ended": 0 or 1, "epoch", "end"}}.
   *
   * @param epoch the latest that another shard has answered with
   * @param all whether earlier work counts as new too
   */
  record EndRecovery(int hash, int epoch, boolean all) implements Request {
    @Override
    public void check() {}
  }

  /**
   * Sets those marks in one of a shard's lists for sinks, and gives {@code {"end"}}. With none, it
   * also gives the list's {@code "marks"}.
   */
  record SinkList(int hash, String list, Map<String, SinkMarks.Mark> marks) implements Request {
    @Override
    public int format() {
      return Format.V7;
    }

    @Override
    public boolean writes() {
      return !marks.isEmpty();
    }

    @Override
    public void check() {
      checkName(list);
      marks.keySet().forEach(Request::checkName);
    }
  }

  /** Gives {@code {"needs": [{"part", "count"}], "next"}}: the code that stored work refers to. */
  record ListNeeds(int hash, String cursor, int limit) implements ShardListing {
    /** Throws MalformedException unless the cursor is empty or an earlier page's. */
    public static ListNeeds from(String cursor) {
      int hash = Cursors.hashOf(cursor);
      return new ListNeeds(Math.floorMod(hash, Topology.HASHES), cursor, 1000);
    }
  }

  /** A page of a search in the shard that holds {@code hash}. */
  record Find(int hash, Search search, String cursor, int limit) implements ShardListing {
    @Override
    public void check() {
      ShardListing.super.check();
      checkName(search.type());
      search.check();
    }

    /** A scan is not urgent, so it waits and is refused with clients' calls. */
    @Override
    public boolean isControl() {
      return false;
    }
  }

  /**
   * Asks the directory, which is in the first shard, and gives the cluster's overview.
   *
   * @param verb list, add, drain, remove, activate, lead, lead-nothing or split; or builds,
   *     announce, withdraw, route or clear-route, which give a view of the builds instead; or
   *     note-sink or forget-sink
   * @param subject a node's name, a route's type of saga, or for a split the shard's range as
   *     START-END
   */
  record Cluster(String verb, String subject, byte[] body) implements Request {
    @Override
    public int hash() {
      return 0;
    }

    @Override
    public void check() {
      checkName(verb);
      checkName(subject);
    }
  }

  static Invoke invoke(
      String type, String key, String handler, byte[] body, String idempotencyKey) {
    return new Invoke(new Address(type, key), handler, body, idempotencyKey, "", "", "");
  }

  static Read read(String type, String key) {
    return new Read(new Address(type, key));
  }

  static Journal journal(String type, String key, String cursor, int limit) {
    return new Journal(new Address(type, key), cursor, limit);
  }

  static Start start(String type, String id, byte[] body, int waitMillis) {
    return new Start(new Address(type, id), body, waitMillis, "", "");
  }

  static Inspect inspect(String type, String id) {
    return new Inspect(new Address(type, id), 0);
  }

  static Signal signal(String type, String id, String name, byte[] body) {
    return new Signal(new Address(type, id), name, body, "");
  }

  static Cancel cancel(String type, String id) {
    return new Cancel(new Address(type, id), "", false);
  }

  static Retry retry(String type, String key) {
    return new Retry(new Address(type, key));
  }

  static Resolve resolve(String type, String key, String callKey, byte[] body) {
    return new Resolve(new Address(type, key), callKey, body);
  }

  static Cluster cluster(String verb, String subject, byte[] body) {
    return new Cluster(verb, subject, body);
  }

  private static void checkName(String name) {
    if (name.length() > MAX_NAME) {
      throw new IllegalArgumentException("The type, the handler or the cursor is too long");
    }
  }

  private static void checkCount(int count) {
    if (count < 0) {
      throw new IllegalArgumentException("A wait or a limit can't be negative");
    }
  }
}
