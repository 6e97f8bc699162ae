package dev.skald.core.context;

import dev.skald.core.json.BadJsonException;
import dev.skald.core.json.BodyDigest;
import dev.skald.core.json.Codec;
import dev.skald.core.json.Json;
import dev.skald.core.legacyjson.ValueDigest;
import dev.skald.core.model.Address;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.value.Stored;
import dev.skald.core.wire.Bytes;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The body of a call, a start or a signal, which tells its repeat from another use of its key. */
public final class RequestBody {
  /** Gives the first request's body as it was stored, or null if that is no longer kept. */
  public interface FirstBody {
    byte @Nullable [] get() throws Failure;
  }

  private final TurnContext context;
  private final Address owner;
  private final String handler;
  private final byte[] json;

  /** What formats 1 and 2 store. */
  private final long weak;

  private long meaning;

  private RequestBody(TurnContext context, Address owner, String handler, byte[] json) {
    this.context = context;
    this.owner = owner;
    this.handler = handler;
    this.json = json;
    weak = Json.fingerprint(json) + handler.hashCode();
  }

  /** {@code handler} is empty for a saga. Fails unless the body is JSON. */
  public static RequestBody fromClient(
      TurnContext context, Address owner, String handler, byte[] json) throws Failure {
    try {
      return new RequestBody(context, owner, handler, json);
    } catch (BadJsonException bad) {
      throw new Failure(ResultCode.INVALID, String.valueOf(bad.getMessage()));
    }
  }

  /** What a handler has sent to a saga. */
  public static RequestBody fromHandler(TurnContext context, Address saga, byte[] stored) {
    return new RequestBody(context, saga, "", Json.validText(Stored.json(stored)));
  }

  /** What to store, for {@link #repeats}. */
  public RequestDigest digest() {
    return RequestDigest.ofEarlierRelease(BodyDigest.exact(handler, json), meaning);
  }

  /** Takes what it has been read as, before a handler can change that. */
  public void wasReadAs(Object value) throws Failure {
    meaning =
        context.user.runFirmly(
            owner, code(), UserCode.inputOf("digest", json), () -> ValueDigest.of(handler, value));
  }

  private CodeName code() {
    return new CodeName(owner.type(), handler);
  }

  /**
   * Whether it is the request that was stored with that fingerprint. Other JSON can be the same
   * value, as when a set is written in another order or a field has been added since. The first
   * body shows that best, since it can be migrated. Once it is no longer kept, its hash must do.
   *
   * @param codec null if this build has none for it
   */
  public boolean repeats(RequestDigest taken, @Nullable Codec<Object> codec, FirstBody first)
      throws Failure {
    long fingerprint = taken.text();
    long firstMeaning = taken.value();
    if (fingerprint == weak || fingerprint == BodyDigest.exact(handler, json)) {
      return true;
    }
    if (codec == null) {
      return false;
    }
    byte[] stored = Objects.requireNonNullElse(first.get(), Bytes.EMPTY);
    if (stored.length == 0 && firstMeaning == 0) {
      return false;
    }
    Object value = context.user.parse(owner, code(), codec, json, Request.MAX_BODY).value();
    return context.user.runFirmly(
        owner,
        code(),
        UserCode.inputOf("compare", json),
        () ->
            stored.length == 0
                ? ValueDigest.of(handler, value) == firstMeaning
                : codec.holds(stored, value));
  }
}
