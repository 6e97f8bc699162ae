package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.core.call.SavedRequest.Notes;
import dev.skald.core.call.SavedRequest.Position;
import dev.skald.core.context.Failure;
import dev.skald.core.json.Json;
import dev.skald.core.wire.Bytes;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Makes one attempt's HTTP requests safe to repeat. Each has an idempotency key, and a key is only
 * ever sent with the method, path and body that it first had. A new key is sent only once the
 * attempt has asked again for every saved request, or {@linkplain #whyNotLeftOut may leave it out}.
 * An action may call from any thread.
 */
final class Requests {
  private static final String KEY = "Idempotency-Key";
  private static final String CONTENT_TYPE = "Content-Type";
  private static final String TRACEPARENT = "traceparent";

  /** A body that would take a call's saved requests past this size is saved as a digest. */
  private static final int MOST_SAVED_BYTES = 1 << 20;

  private static final int MOST_REQUESTS = 1000;
  private static final int MOST_HEAD_CHARS = 4096;

  private static final String OWN_KEYS =
      "An action that makes several requests must give each its own Idempotency-Key header,"
          + " such as attempt.idempotencyKey() + \"-receipt\"";

  /** The stored reason of an attempt's failure is how the next one knows which key it asked for. */
  private static final String UNCONFIRMED =
      "A saved request was left out, so a new Idempotency-Key is sent only once two attempts in a"
          + " row have asked for it. If it changes at every attempt, resolve the call. The key, after its hash: ";

  /** What is known of where a request comes among those of its action. */
  enum Place {
    /** It is an {@code HttpAction}'s, which makes no other. */
    ONLY,
    /** The action asked for it before it could have learnt anything. */
    FIRST,
    /** The action may have skipped another for what it had learnt. */
    LATER
  }

  /**
   * A changing request as the action asked for it.
   *
   * @param unkeyed whether it has no key of its own
   * @param afterAnswer whether the action had heard what became of an earlier one
   * @param beforeLatest whether it had yet to ask for the latest saved request
   */
  record Asked(
      Http.Request request,
      SavedRequest fresh,
      boolean unkeyed,
      Place place,
      boolean afterAnswer,
      boolean beforeLatest) {}

  private final String callKey;
  private final int number;
  private final String trace;

  private final long build;
  private final String lastFailure;

  /** The requests that this attempt has been given, before any was replaced, by key. */
  private final Map<String, SavedRequest> given = new HashMap<>(2);

  /** The keys of the requests that this attempt has finished. */
  private final Set<String> finished = new HashSet<>(0);

  /** Where this attempt's requests were seen to come, by key. */
  private final Map<String, Position> positions = new HashMap<>(2);

  /** That of the stage which the action has returned. */
  private ChainedStage.@Nullable Link outcome;

  private List<SavedRequest> saved;

  /** Why a request was not sent. No later one is, and the attempt fails even if it is caught. */
  private @Nullable String objection;

  /** Whether the action has asked for two requests under the call's own key. */
  private boolean keyShared;

  /** Whether the action has had a way to learn what earlier attempts have done. */
  private boolean lookedUp;

  private boolean answered;

  /** Whether it has been given the new key at which the attempt before was stopped. */
  private boolean keyConfirmed;

  /** Whether the action has made one request and returned its stage, so that none follows it. */
  private boolean single;

  /** Whether the request is an {@code HttpAction}'s. */
  private boolean declarative;

  Requests(Call call, List<SavedRequest> saved, long build) {
    this.build = build;
    number = call.history().attempts();
    callKey = call.idempotencyKey();
    trace = call.trace();
    lastFailure = call.history().lastFailure();
    this.saved = saved;
  }

  String callKey() {
    return callKey;
  }

  /** The attempt's number, for the action. */
  int number() {
    return number;
  }

  synchronized void lookedUp() {
    lookedUp = true;
  }

  /** The action is about to hear what became of a request, and may choose its next by that. */
  synchronized void answered() {
    answered = true;
  }

  synchronized void returned(ChainedStage.@Nullable Link stage) {
    outcome = stage;
  }

  synchronized void returnedItsOnlyRequest() {
    single = true;
  }

  /** The request has had a 2xx answer, and the action has accepted that. */
  synchronized void finished(Asked asked) {
    finished.add(asked.fresh.key());
  }

  /** What must be durable before the requests so far leave. It is a new list after any change. */
  synchronized List<SavedRequest> saved() {
    return saved;
  }

  /** Why the attempt, which has ended, settles nothing whatever the action gave, or null. */
  synchronized @Nullable String objection() {
    if (objection != null) {
      return objection;
    }
    List<SavedRequest> leftOut =
        saved.stream().filter(each -> !given.containsKey(each.key())).toList();
    for (SavedRequest sent : leftOut.isEmpty() ? List.<SavedRequest>of() : saved) {
      SavedRequest asked = given.get(sent.key());
      if (asked == null || sent.sameAs(asked)) {
        continue;
      }
      for (SavedRequest old : leftOut) {
        if (sent.sameTarget(asked) ? old.sameAs(asked) : old.sameTarget(asked)) {
          return "The request under %s was repeated, but that key may have been meant for the one that was saved under %s. Give each request the same key in every attempt and build, or resolve the call"
              .formatted(sent.key(), old.key());
        }
      }
    }
    Set<String> mistaken = mistaken();
    return mistaken.isEmpty()
        ? null
        : "The request under %s was repeated, but the action has asked for a different one under that key, and left out what came after it. Give each request its own Idempotency-Key, the same in every attempt and build, or resolve the call"
            .formatted(mistaken.iterator().next());
  }

  /** Whether the attempt's objection is only that it is the first to ask for some new key. */
  synchronized boolean beganToCheckKey() {
    return objection != null
        && objection.startsWith(UNCONFIRMED)
        && !lastFailure.startsWith(UNCONFIRMED);
  }

  /**
   * The keys of saved requests that were sent in place of different ones, which may be what came
   * after them: the action now ends there, or has left out another build's later request to the
   * same address.
   */
  private Set<String> mistaken() {
    ChainedStage.Awaited awaited = outcome == null ? null : outcome.awaited();
    if (awaited != null) {
      positions.putIfAbsent(awaited.key(), awaited.position());
    }
    Set<String> keys = new HashSet<>(0);
    Set<String> targetsLeftOut = new HashSet<>(0);
    Set<String> ourTargetsLeftOut = new HashSet<>(0);
    for (SavedRequest sent : saved.reversed()) {
      SavedRequest asked = given.get(sent.key());
      if (asked == null) {
        (isOurs(sent) ? ourTargetsLeftOut : targetsLeftOut).add(sent.target());
      } else if (!sent.sameAs(asked)) {
        boolean endsHere = declarative || positions.get(sent.key()) == Position.LAST;
        // What came after it is known, and went to other addresses.
        boolean itself =
            isOurs(sent)
                && !isBare(sent)
                && sent.sameTarget(asked)
                && !ourTargetsLeftOut.isEmpty()
                && !ourTargetsLeftOut.contains(asked.target());
        if ((endsHere && sent.notes().position() == Position.FOLLOWED && !itself)
            || targetsLeftOut.contains(asked.target())) {
          keys.add(sent.key());
        }
      }
    }
    return keys;
  }

  /** {@code requests}, with what this attempt has shown of them. */
  synchronized List<SavedRequest> noted(List<SavedRequest> requests) {
    Set<String> mistaken = mistaken();
    return requests.stream()
        .map(each -> mistaken.contains(each.key()) ? each : each.with(notesOf(each)))
        .toList();
  }

  private Notes notesOf(SavedRequest request) {
    Notes old = request.notes();
    if (isBare(request) && keyShared) {
      return Notes.SHARED;
    }
    SavedRequest again = given.get(request.key());
    if (again == null || old.keyShared() || !(again.sameTarget(request) || isOurs(request))) {
      return old;
    }
    if (declarative || (single && isBare(request))) {
      return Notes.NONE;
    }
    String key = request.key();
    boolean placed = old.position() != Position.UNKNOWN || !request.sameAs(again);
    return new Notes(
        false,
        build,
        old.finished() || finished.contains(key),
        placed ? old.position() : positions.getOrDefault(key, Position.UNKNOWN));
  }

  private boolean isOurs(SavedRequest request) {
    return request.notes().build() == build;
  }

  static boolean changesNothing(Http.Request request) {
    return request.method().equals("GET") || request.method().equals("HEAD");
  }

  Http.Request traced(Http.Request request) {
    return trace.isEmpty() || header(request, TRACEPARENT) != null
        ? request
        : request.header(TRACEPARENT, trace);
  }

  /** The request to send in place of {@code request}. */
  Http.Request repeatable(Http.Request request, Place place) {
    return changesNothing(request) ? traced(request) : repeatable(ask(request, place));
  }

  Http.Request repeatable(Asked asked) {
    return traced(rebuild(asked.request, match(asked)));
  }

  Asked ask(Http.Request request, Place place) {
    String ownKey = header(request, KEY);
    SavedRequest fresh = describe(request, ownKey == null ? callKey : ownKey);
    synchronized (this) {
      return new Asked(request, fresh, ownKey == null, place, answered, !hasAskedForLatest());
    }
  }

  /** Whether it has a new key, and may be sent only after a saved request has been asked for. */
  synchronized boolean isEarly(Asked asked) {
    return objection == null
        && find(saved, asked.fresh.key()) == null
        && whyNotNew(asked, lookedUp) != null;
  }

  /**
   * Whether an early request would be sent if the attempt before had been stopped at its key. False
   * if that was stopped at any key, or chains that take turns to be first would stop every attempt.
   */
  synchronized boolean lacksOnlyConfirmation(Asked asked) {
    return !lastFailure.startsWith(UNCONFIRMED)
        && unconfirmed(asked.fresh).equals(whyNotNew(asked, lookedUp));
  }

  private synchronized SavedRequest match(Asked asked) {
    SavedRequest fresh = asked.fresh;
    Place place = asked.place;
    declarative |= place == Place.ONLY;
    SavedRequest earlier = find(saved, fresh.key());
    if (earlier == null
        && place == Place.ONLY
        && saved.size() == 1
        && saved.getFirst().sameTarget(fresh)
        && (saved.getFirst().notes().position() != Position.FOLLOWED
            || saved.getFirst().sameAs(fresh))) {
      earlier = saved.getFirst();
    }
    SavedRequest sibling = given.get(fresh.key());
    if (sibling != null
        && (asked.unkeyed
            || !(sibling.sameAs(fresh) || (earlier != null && earlier.sameAs(fresh))))) {
      keyShared |= isBare(fresh);
      objection = OWN_KEYS;
    } else if (objection == null && earlier == null) {
      objection = whyNotNew(asked, lookedUp || asked.afterAnswer);
    } else if (objection == null && earlier != null) {
      objection = whyNotRepeat(fresh, earlier, place);
    }
    if (objection != null) {
      throw new IllegalStateException(objection);
    }
    if (earlier == null) {
      save(fresh);
      keyConfirmed |= !lastFailure.isEmpty() && unconfirmed(fresh).equals(lastFailure);
    }
    if (sibling == null) {
      given.put(fresh.key(), fresh);
    }
    return earlier == null ? fresh : earlier.digested() ? earlier.with(fresh.body()) : earlier;
  }

  /**
   * Why a request with a new key may be a saved one all the same, or null.
   *
   * @param informed whether the action can have learnt that a saved request is not needed
   */
  private @Nullable String whyNotNew(Asked asked, boolean informed) {
    SavedRequest fresh = asked.fresh;
    boolean anyLeftOut = false;
    boolean sameTargetLeftOut = false;
    SavedRequest unfinished = null;
    for (SavedRequest old : saved) {
      SavedRequest again = given.get(old.key());
      if (again != null) {
        // A key that has moved to another path may have left its request to the new key.
        if (!old.sameTarget(again) && (!isOurs(old) || old.sameTarget(fresh) || wasLast(old))) {
          return newKey(old.key(), "whose key it has used for another method or path");
        } else if (!old.digested() && old.sameAs(fresh) && !old.sameAs(again)) {
          return newKey(old.key(), "whose key it has used for another body");
        }
        continue;
      }
      String why = whyNotLeftOut(old, fresh, informed);
      if (why != null) {
        return newKey(old.key(), why);
      }
      anyLeftOut = true;
      sameTargetLeftOut |= old.sameTarget(fresh);
      unfinished = old.notes().finished() ? unfinished : old;
    }
    if (sameTargetLeftOut && unfinished != null) {
      return newKey(unfinished.key(), "which is still in doubt");
    }
    // Until the action is past the saved requests, this may be one of them under a random key.
    if (!anyLeftOut || keyConfirmed || (!asked.beforeLatest && hasAskedForLatest())) {
      return null;
    }
    String unconfirmed = unconfirmed(fresh);
    return unconfirmed.equals(lastFailure) ? null : unconfirmed;
  }

  private static String unconfirmed(SavedRequest fresh) {
    byte[] key = fresh.key().getBytes(UTF_8);
    return Failure.shorten(
        UNCONFIRMED + Long.toHexString(Bytes.hash(key, 0, key.length)) + " " + fresh.key());
  }

  private boolean hasAskedForLatest() {
    return saved.isEmpty() || given.containsKey(saved.getLast().key());
  }

  /**
   * An action may look up what is done, and leave that out. Only the code that gave a request its
   * key can be taken to mean another request by another key.
   */
  private @Nullable String whyNotLeftOut(SavedRequest old, SavedRequest fresh, boolean informed) {
    if (!informed) {
      return "and has looked nothing up";
    } else if (!isOurs(old)) {
      return "which another build may have sent";
    }
    return old.sameAs(fresh) ? "which has the same method, path and body" : null;
  }

  private static String newKey(String savedKey, String why) {
    return "A request has a new Idempotency-Key, and could be applied twice, since this attempt has not asked for the saved one under %s, %s. Ask for the same requests in every attempt and build, each under the same key, or resolve the call"
        .formatted(savedKey, why);
  }

  /** Why a request may not be the one that was saved under its key, or null. */
  private @Nullable String whyNotRepeat(SavedRequest fresh, SavedRequest earlier, Place place) {
    if (earlier.sameAs(fresh)) {
      return null;
    } else if (earlier.digested()) {
      return "The request differs from the first attempt's, which was too large to save";
    } else if (earlier.notes().keyShared()) {
      return OWN_KEYS;
    }
    if (earlier.sameTarget(fresh) || mayMove(earlier, place)) {
      return null;
    }
    return isBare(fresh) && place == Place.LATER
        ? "An earlier attempt used the call's key for another method or path. Give a request whose"
            + " address varies, or that is one of several, its own Idempotency-Key header, such as"
            + " attempt.idempotencyKey() + \"-upload\""
        : "Another build may have used the key %s for another method or path, and so for another request. Go back to that build, or resolve the call"
            .formatted(earlier.key());
  }

  /** Whether its key still names that request, though it comes with another method or path. */
  private boolean mayMove(SavedRequest earlier, Place place) {
    // Its answer would have ended the call, so nothing is skipped if it does so now.
    if (wasLast(earlier) && (isOurs(earlier) || (saved.size() == 1 && isBare(earlier)))) {
      return true;
    }
    // The call's own key names no request in particular, so only its place can.
    if (isBare(earlier) && place == Place.LATER) {
      return false;
    }
    // Another build may have given a key to another request, unless the action makes just one.
    boolean wasAlone = saved.size() == 1 && earlier.notes().build() == 0;
    return isOurs(earlier) || (wasAlone && (isBare(earlier) || place == Place.ONLY));
  }

  /** One that was answered did not end its call after all. */
  private static boolean wasLast(SavedRequest request) {
    return request.notes().position() == Position.LAST && !request.notes().finished();
  }

  private boolean isBare(SavedRequest request) {
    return request.key().equals(callKey);
  }

  private void save(SavedRequest request) {
    if (saved.size() == MOST_REQUESTS) {
      throw new IllegalStateException("An action may make up to " + MOST_REQUESTS + " requests");
    }
    if (request.weight() - request.body().length > MOST_HEAD_CHARS) {
      throw new IllegalArgumentException(
          "A request's path, key and content type may have " + MOST_HEAD_CHARS + " characters");
    }
    long bytes = request.weight();
    for (SavedRequest each : saved) {
      bytes += each.weight();
    }
    List<SavedRequest> more = new ArrayList<>(saved.size() + 1);
    more.addAll(saved);
    more.add(bytes > MOST_SAVED_BYTES ? request.digest() : request);
    saved = more;
  }

  private static SavedRequest describe(Http.Request request, String key) {
    Object body = request.body();
    String type = header(request, CONTENT_TYPE);
    boolean json = body != null && !(body instanceof byte[]);
    String path = request.uri().getRawPath();
    if (path == null || request.uri().getRawAuthority() == null) {
      throw new IllegalArgumentException("A URI must start with http://HOST or https://HOST");
    }
    return new SavedRequest(
        key,
        request.method(),
        path,
        type != null ? type : json ? "application/json" : "",
        body instanceof byte[] raw ? raw.clone() : json ? Json.write(body) : Bytes.EMPTY,
        false,
        Notes.NONE);
  }

  /** Takes the host, query and other headers from {@code request}, and the rest from {@code as}. */
  private static Http.Request rebuild(Http.Request request, SavedRequest as) {
    Map<String, String> headers = new LinkedHashMap<>(request.headers());
    headers
        .keySet()
        .removeIf(name -> name.equalsIgnoreCase(KEY) || name.equalsIgnoreCase(CONTENT_TYPE));
    headers.put(KEY, as.key());
    if (!as.contentType().isEmpty()) {
      headers.put(CONTENT_TYPE, as.contentType());
    }
    URI uri = request.uri();
    if (!as.path().equals(uri.getRawPath())) {
      String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
      uri = URI.create(uri.getScheme() + "://" + uri.getRawAuthority() + as.path() + query);
    }
    return new Http.Request(as.method(), uri, headers, as.body());
  }

  private static @Nullable SavedRequest find(List<SavedRequest> requests, String key) {
    for (SavedRequest request : requests) {
      if (request.key().equals(key)) {
        return request;
      }
    }
    return null;
  }

  private static @Nullable String header(Http.Request request, String name) {
    for (Map.Entry<String, String> header : request.headers().entrySet()) {
      if (header.getKey().equalsIgnoreCase(name)) {
        return header.getValue();
      }
    }
    return null;
  }
}
