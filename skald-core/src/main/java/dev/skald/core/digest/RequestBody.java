package dev.skald.core.digest;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Codec;
import dev.skald.model.json.Json;
import dev.skald.model.json.ValueHash;
import dev.skald.model.legacyjson.BodyDigest;
import dev.skald.model.legacyjson.ValueDigest;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnreadableException;
import dev.skald.model.wire.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.JsonNode;

/**
 * The body of a call, a start or a signal, which tells its repeat from another use of its key. A
 * repeat has the first request's bytes, or reads as its value. A hash tells that only while the
 * type stays as it was. After a change it takes the first body, for as long as that is kept.
 */
public final class RequestBody {
  /** Gives the first request's body as it was stored, or null if that is no longer kept. */
  public interface FirstBody {
    byte @Nullable [] get() throws Failure;
  }

  /** The body as one type reads it. {@code isFirst} says that it has the first's hash. */
  private record Reading(Codec<Object> codec, long hash, boolean isFirst) {}

  private final TurnContext context;
  private final Address owner;
  private final String handler;
  private final byte[] json;

  /** Null if a client sent it. */
  private final byte @Nullable [] stored;

  private int version;
  private int shape;
  private long valueHash;

  private RequestBody(
      TurnContext context, Address owner, String handler, byte[] json, byte @Nullable [] stored) {
    this.context = context;
    this.owner = owner;
    this.handler = handler;
    this.json = json;
    this.stored = stored;
  }

  /** {@code handler} is empty for a saga. */
  public static RequestBody fromClient(
      TurnContext context, Address owner, String handler, byte[] json) {
    return new RequestBody(context, owner, handler, json, null);
  }

  /** What a handler has sent to a saga. */
  public static RequestBody fromHandler(TurnContext context, Address saga, byte[] stored) {
    return new RequestBody(context, saga, "", Stored.json(stored), stored);
  }

  /** Parses a client's body, and hashes its value before a handler can change that. */
  public UserCode.Parsed<Object> read(Codec<Object> codec) throws Failure {
    version = codec.version();
    shape = codec.hashShape();
    return run(
        "parse",
        () -> {
          UserCode.Parsed<Object> parsed = UserCode.parsed(codec, json, Request.MAX_BODY);
          valueHash = codec.hash(parsed.value());
          return parsed;
        });
  }

  /** Does for a stored value what {@link #read} does for a client's. */
  public void hashIfStored(Codec<Object> codec) {
    if (stored == null) {
      return;
    }
    try {
      valueHash = readAs(codec, codec.version(), RequestDigest.NONE).hash();
      version = codec.version();
      shape = codec.hashShape();
    } catch (Failure unreadable) {
      // A later build may have written it. It is still taken, with only the hash of its text.
    }
  }

  /** What to store, for {@link #repeats}. */
  public RequestDigest digest() {
    return new RequestDigest(version, shape, handlerHash(), textHash(), valueHash);
  }

  /**
   * Whether it is the request that has that digest.
   *
   * @param codecs the types that it may have been written for
   * @throws Failure if it is valid for none of them, or if there is no telling
   */
  public boolean repeats(RequestDigest first, List<Codec<Object>> codecs, FirstBody firstBody)
      throws Failure {
    try {
      return compare(first, codecs, firstBody);
    } catch (Failure failure) {
      throw stored == null ? ofPossibleRepeat(failure) : failure;
    }
  }

  /** A 429 or a 500 would tell a client that nothing was done, though its first request was. */
  static Failure ofPossibleRepeat(Failure failure) {
    return failure.code().isTransient()
        ? new Failure(ResultCode.UNKNOWN, failure.reason())
        : failure;
  }

  private boolean compare(RequestDigest first, List<Codec<Object>> codecs, FirstBody firstBody)
      throws Failure {
    if (!first.isOfEarlierRelease() && first.handler() != handlerHash()) {
      return false;
    } else if (hasTextOf(first)) {
      return true;
    }
    List<Reading> readings = new ArrayList<>();
    Failure invalid = null;
    for (Codec<Object> codec : codecs) {
      if (isFirstInAnOldForm(first, codec)) {
        return true;
      }
      try {
        Reading reading = readAs(codec, codec.version(), first);
        if (reading.isFirst()) {
          return true;
        }
        readings.add(reading);
      } catch (Failure failure) {
        invalid = invalid == null ? requireInvalid(failure) : invalid;
      }
    }
    if (readings.isEmpty()) {
      throw invalid != null ? invalid : incomparable("this build has no type for its body");
    }
    if (readings.stream().allMatch(read -> first.isOf(read.codec(), read.codec().version()))) {
      return false;
    }
    byte[] body = firstBody.get();
    if (body != null && body.length > 0) {
      return run("compare", () -> readings.stream().anyMatch(reading -> holds(body, reading)));
    }
    for (Codec<Object> own : codecs) {
      if (stored == null && first.isOf(own, own.version())) {
        Codec<Object> newer = readings.getLast().codec();
        Optional<Boolean> same = run("compare", () -> compareWithoutAddedFields(first, own, newer));
        if (same.isPresent()) {
          return same.get();
        }
      }
    }
    if (!readings.stream()
        .allMatch(read -> first.mayBeOf(read.codec(), 0) && read.codec().version() == 0)) {
      throw incomparable("its body is no longer kept");
    }
    return false;
  }

  /**
   * For a body of a newer type, when the first's {@code own} type is still known. It is a repeat if
   * its other fields have the first's hash, and its added ones are as they would be in the first.
   * Empty unless fields were only added.
   */
  private Optional<Boolean> compareWithoutAddedFields(
      RequestDigest first, Codec<Object> own, Codec<Object> newer) {
    if (own.version() != newer.version()) {
      return Optional.empty();
    }
    try {
      Object value = newer.fromClient(json);
      byte[] whole = newer.toStore(value);
      Object older = own.knownPartOf(whole);
      byte[] part = own.toStore(older);
      return isPartOf(Json.tree(Stored.json(part)), Json.tree(Stored.json(whole)))
          ? Optional.of(
              own.hash(older) == first.value()
                  && newer.hash(newer.fromStore(part)) == newer.hash(value))
          : Optional.empty();
    } catch (BadJsonException | UnreadableException another) {
      return Optional.empty();
    }
  }

  private static boolean isPartOf(JsonNode part, JsonNode whole) {
    if (part.isObject()) {
      return part.properties().stream()
          .allMatch(field -> isPartOf(field.getValue(), whole.path(field.getKey())));
    } else if (part.isArray()) {
      return IntStream.range(0, part.size()).allMatch(i -> isPartOf(part.get(i), whole.path(i)));
    }
    return part.equals(whole);
  }

  private boolean hasTextOf(RequestDigest first) throws Failure {
    if (!first.isOfEarlierRelease()) {
      return first.text() == textHash();
    }
    try {
      if (first.text() == Json.fingerprint(json) + handler.hashCode()) {
        return true; // That of formats 1 and 2.
      }
    } catch (BadJsonException bad) {
      throw new Failure(ResultCode.INVALID, String.valueOf(bad.getMessage()));
    }
    try (JsonParser body = Json.parser(json)) {
      return first.text() == BodyDigest.of(handler, body);
    }
  }

  /** A client that repeats a request need not know that its type has been migrated since. */
  @SuppressWarnings("unchecked") // It hashes only what it has read.
  private boolean isFirstInAnOldForm(RequestDigest first, Codec<Object> codec) throws Failure {
    for (int old = 0; stored == null && old < codec.version(); old++) {
      try {
        Codec<Object> then = (Codec<Object>) codec.earlier(old);
        if (first.mayBeOf(then, old) && readAs(then, old, first).isFirst()) {
          return true;
        }
      } catch (Failure failure) {
        requireInvalid(failure);
      }
    }
    return false;
  }

  private Reading readAs(Codec<Object> codec, int itsVersion, RequestDigest first) throws Failure {
    return run(
        "parse",
        () -> {
          try {
            Object value = stored == null ? codec.fromClient(json) : codec.fromStore(stored);
            long hash = codec.hash(value);
            long likeFirst = first.isOfEarlierRelease() ? ValueDigest.of(handler, value) : hash;
            return new Reading(
                codec, hash, first.mayBeOf(codec, itsVersion) && first.value() == likeFirst);
          } catch (BadJsonException | UnreadableException bad) {
            throw new Failure(ResultCode.INVALID, String.valueOf(bad.getMessage()));
          }
        });
  }

  private static boolean holds(byte[] firstBody, Reading reading) {
    try {
      return reading.codec().hash(reading.codec().fromStore(firstBody)) == reading.hash();
    } catch (UnreadableException another) {
      return false;
    }
  }

  private static Failure requireInvalid(Failure failure) throws Failure {
    if (failure.code() != ResultCode.INVALID) {
      throw failure;
    }
    return failure;
  }

  private static Failure incomparable(String why) {
    return new Failure(
        ResultCode.GONE,
        "an earlier request has used that id or key, and can't be compared with this one, since "
            + why);
  }

  private <T> T run(String what, UserCode.Code<T> code) throws Failure {
    return context.user.runFirmly(
        owner, new CodeName(owner.type(), handler), UserCode.inputOf(what, json), code);
  }

  private int handlerHash() {
    byte[] name = handler.getBytes(UTF_8);
    return name.length == 0 ? 0 : (int) Bytes.hash(name, 0, name.length) | 1;
  }

  private long textHash() {
    return ValueHash.ofBytes(json, json.length);
  }
}
