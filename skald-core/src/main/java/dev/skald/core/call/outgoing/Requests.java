package dev.skald.core.call.outgoing;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.api.RetryLater;
import dev.skald.core.backup.Restores;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Holds one attempt to the rules by which an action's requests are safe to repeat. The saved
 * requests are a list that only grows, and two different requests are never taken for one.
 *
 * <ol>
 *   <li>A saved key is sent again only with the same method, path, {@link Scope} and body, in the
 *       same header, and to the same host. An {@code HttpAction}'s saved request takes the place of
 *       a new one.
 *   <li>A new key is sent only after this attempt has asked for every saved one.
 *   <li>No new key is sent after a request has failed or been abandoned.
 *   <li>The call is handed over only once this attempt has settled every saved request.
 *   <li>A result or a refusal must agree with the {@link Fates} of the requests.
 * </ol>
 *
 * An action may call from any thread.
 */
public final class Requests {
  /** A body that would take an action's saved requests past this size is saved as a digest. */
  private static final int MOST_SAVED_BYTES = 1 << 20;

  private static final int MOST_REQUESTS = 1000;
  private static final int MOST_HEAD_CHARS = 4096;

  private static final String SAVE_THE_DECISION =
      "Ask for the same requests in every attempt and build, in one order and under fixed keys."
          + " Otherwise look up in one action and pass on what it found with attempt.then(next), or"
          + " make one call for each request";

  /** A request that may leave once it has been saved. */
  public record Asked(Http.Request request, Fate fate) {}

  private final String actionKey;
  private final KeyPolicy keys;
  private final boolean earlierInDoubt;
  private final boolean restored;
  private final Fates fates = new Fates();
  private final int format;
  private List<SavedRequest> saved;

  /** That of the earlier attempts, or after a restore, of those that the backup knows of. */
  private final BlockingWork workBefore;

  /** Whether this attempt has asked for something whose answer a lost cluster need not have had. */
  private volatile boolean lookedUp;

  /** Whether the action's key has been given to a request that had none. */
  private boolean keyLent;

  /** Whether an earlier attempt may have begun blocking work, and this one has yet to. */
  private boolean skipsBlockingWork;

  /** Why something was not let through. Nothing later is, and the attempt fails even if caught. */
  private @Nullable Exception objection;

  /**
   * @param earlierInDoubt whether an earlier attempt at the action may have been applied
   * @param restored whether a lost cluster may have run the action, and saved other requests
   * @param format the version in which requests are saved
   */
  public Requests(
      String actionKey,
      KeyPolicy keys,
      Trail trail,
      boolean earlierInDoubt,
      boolean restored,
      int format) {
    this.format = format;
    this.restored = restored;
    this.actionKey = actionKey;
    this.keys = keys;
    saved = trail.requests();
    workBefore = trail.work();
    skipsBlockingWork = trail.blocked();
    this.earlierInDoubt = earlierInDoubt;
  }

  public String actionKey() {
    return actionKey;
  }

  /** What must be durable before the requests so far leave. It is a new list after any change. */
  public synchronized List<SavedRequest> saved() {
    return saved;
  }

  /** The failure with which the attempt ends, whatever its action gave, or null. */
  public synchronized @Nullable Exception objection() {
    return objection;
  }

  /** What {@link #ask} would send. {@code sole} says that it is an {@code HttpAction}'s request. */
  public Http.Request preview(Http.Request request, boolean sole) {
    SavedRequest fresh = SavedRequest.of(request, keys, actionKey, sole);
    return match(request, fresh).rebuild(request, fresh);
  }

  /** Notes a request that changes nothing. */
  public void lookUp() {
    lookedUp = true;
  }

  /** Lets a changing request through, or throws IllegalStateException. */
  public Asked ask(Http.Request request, boolean sole) {
    return ask(request, SavedRequest.of(request, keys, actionKey, sole));
  }

  /** The same, for a request that {@code fresh} describes. */
  public Asked ask(Http.Request request, SavedRequest fresh) {
    SavedRequest sent;
    Fate fate;
    synchronized (this) {
      sent = match(request, fresh);
      if (find(sent.key()) == null) {
        requireRoomForNewKey();
        if (restored && !fresh.key().contains(actionKey)) {
          throw mistake("A request has a key of its own, so " + Restores.KEY_UNKNOWN);
        }
        if (restored && lookedUp) {
          throw mistake("A request follows a look-up, so " + Restores.KEY_UNKNOWN);
        }
        save(fresh.inFormat(format));
      }
      fate = fates.ofRequest(sent.key(), earlierInDoubt);
      fate.begun();
    }
    return new Asked(sent.rebuild(request, fresh), fate);
  }

  /**
   * Notes blocking work, which Skald can't save, but which must also be settled for a hand-over.
   */
  public synchronized Fate beginWork() {
    if (restored && !workBefore.begun()) {
      throw mistake("Its blocking code chooses its own keys, so " + Restores.KEY_UNKNOWN);
    }
    requireNoFallback();
    Fate fate = fates.ofNewWork(earlierInDoubt);
    fate.begun();
    skipsBlockingWork = false;
    return fate;
  }

  /** What must be durable before the blocking work so far begins. */
  public synchronized BlockingWork work() {
    return workBefore.and(BlockingWork.of(fates.effects(), fates.fellBack(), format));
  }

  private int skippedEffects() {
    return (int) Math.max(0, workBefore.effects() - fates.effects());
  }

  /** The saved request that {@code fresh} repeats, or itself. */
  private synchronized SavedRequest match(Http.Request request, SavedRequest fresh) {
    requireNoObjection();
    if (!fresh.sole() && Outgoing.header(request, keys.header()) == null) {
      if (keyLent || fates.wasAskedFor(actionKey)) {
        throw mistake(
            "An action that makes several requests must give each its own %s header, such as attempt.idempotencyKey() + \"-receipt\""
                .formatted(keys.header()));
      }
      keyLent = true;
    }
    boolean replaced = saved.size() == 1 && replaces(saved.getFirst(), fresh);
    SavedRequest earlier = replaced ? saved.getFirst() : find(fresh.key());
    if (earlier == null) {
      return fresh;
    }
    requireSameDestination(earlier, fresh);
    if (earlier.digested() && !earlier.sameBody(fresh)) {
      throw mistake(
          "A request's body differs from the first attempt's, which was too large to save. Build the same one in every attempt. Its key is "
              + earlier.key());
    }
    if (!replaced && !(earlier.sameTarget(fresh) && earlier.sameBody(fresh))) {
      throw mistake(
          "A request's %s differs from that of the one saved under its key. Give each request a key of its own, and build it only from the action's fields: pass anything that varies to a successor with attempt.then(next), or use an HttpAction. The key is %s"
              .formatted(earlier.sameTarget(fresh) ? "body" : "method or path", earlier.key()));
    }
    return earlier;
  }

  /** Format 2 did not tell a sole request from the first of several, so its path must agree. */
  private static boolean replaces(SavedRequest earlier, SavedRequest fresh) {
    return fresh.sole()
        && earlier.sole()
        && (!earlier.host().isEmpty() || earlier.sameTarget(fresh));
  }

  private void requireSameDestination(SavedRequest earlier, SavedRequest fresh) {
    if (!earlier.keyHeader().equalsIgnoreCase(fresh.keyHeader())) {
      throw mistake(
          "A request in doubt had its key in %s, so the service may not know it in %s. Look it up there, and resolve the call"
              .formatted(earlier.keyHeader(), fresh.keyHeader()));
    }
    if (!keys.sharedByHosts()
        && !earlier.host().isEmpty()
        && !earlier.host().equals(fresh.host())) {
      throw mistake(
          "A request in doubt is not sent to another host, which may not know its key. Go back to the first, resolve the call, or declare in the service's KeyPolicy that its hosts share keys. It went to %s, and would now go to %s"
              .formatted(earlier.host(), fresh.host()));
    }
    String changed = earlier.scope().differenceFrom(fresh.scope(), keys);
    if (changed != null) {
      throw mistake(
          "A request in doubt is not sent with a change to its %s, since that may name an account that does not know its key. Go back to the first value, resolve the call, or declare a credential with KeyPolicy.withCredentialParameters"
              .formatted(changed));
    }
  }

  private void requireRoomForNewKey() {
    for (Fate fate : fates.ofRequests()) {
      if (fate.failure() != null) {
        throw after(
            fate,
            "A request is not sent after another has failed. Let the failure end the action, hand over with attempt.then(next), or make one call for each request");
      }
    }
    requireNoFallback();
    requireAllAsked("A request with a new key could be applied twice");
  }

  /** What takes the place of something unsettled could be applied as well as it. */
  private void requireNoFallback() {
    Fate left = fates.leftUnsettled();
    if (left != null) {
      throw after(
          left,
          "Nothing new begins once the action has gone on without a request or blocking work that may yet be applied. Wait for its end, and let a failure end the action");
    }
  }

  /** The action has stopped waiting for one of its stages, which may depend on anything open. */
  public synchronized void abandonOpen() {
    fates.abandonOpen();
  }

  /**
   * A timed wait on one of the action's stages has run out.
   *
   * @param source that of the request or work from which the stage stems
   * @param derived whether the stage may also depend on anything else that is open
   */
  public synchronized void abandonUntilRead(Object stage, @Nullable Fate source, boolean derived) {
    fates.abandonUntilRead(stage, source, derived);
  }

  /** The action has read that stage's outcome after all. */
  public synchronized void stageRead(Object stage) {
    fates.stageRead(stage);
  }

  /** The action has gone on from elsewhere, as from a timer, though requests may be open. */
  public synchronized void passOpen() {
    fates.passOpen();
  }

  /** Whether a request that has had its answer may still be applied. */
  public synchronized boolean anyPending(@Nullable Fate unread) {
    return fates.ofRequests().stream().anyMatch(fate -> fate.isPending(fate.equals(unread)));
  }

  /** Whether the action has yet to hear of a request that bears on its outcome. */
  public synchronized boolean anyAwaited() {
    return fates.awaitedRequest() != null;
  }

  /**
   * The action has given a result. This objects if that does not agree with its requests.
   *
   * @param lookedUp whether it has had an answer that could show a saved request to be done
   */
  public synchronized void checkResult(boolean ofUndo, boolean lookedUp) {
    if (objection != null) {
      return;
    }
    Fate against = fates.againstResult(ofUndo);
    if (against != null) {
      objection =
          retryAfter(
              against,
              "The action returned a result, but a request or blocking work of it has not succeeded. Wait for each, and pass attempt.http a reader to accept an answer such as 404");
    } else if (workBefore.fellBack() && !fates.fellBack() && fates.anyStands(null)) {
      objection =
          new Failure(
              ResultCode.FAILED,
              "The action's result is not accepted, since an earlier attempt fell back on blocking work that may stand too. Fall back with attempt.then(next)");
    } else if (!lookedUp) {
      checkAllAsked();
    }
  }

  /** Objects to a result if a saved request has been left out, whose fate is therefore unknown. */
  public synchronized void checkAllAsked() {
    SavedRequest skipped = firstUnasked();
    if (skipped != null) {
      objection =
          new Failure(ResultCode.FAILED, notAsked("The action's result is not accepted", skipped));
    }
  }

  /** Why that refusal does not show that all of the action is without effect, or null. */
  public synchronized @Nullable String againstRefusal(boolean anyInDoubt, @Nullable Fate unread) {
    int unasked = (int) saved.stream().filter(each -> !fates.wasAskedFor(each.key())).count();
    return fates.againstRefusal(anyInDoubt, unasked + skippedEffects(), unread);
  }

  /** Lets the action hand over, or throws IllegalStateException. */
  public synchronized void requireAllSettled() {
    requireNoObjection();
    for (Fate fate : fates.ofRequests()) {
      if (!fate.settled()) {
        throw after(
            fate,
            "An action can't hand over until each request is settled. Its reader must accept a 2xx answer or throw a Refusal, which must be Refusal.keyChecked if the request may have been applied");
      }
    }
    for (Fate fate : fates.ofWork()) {
      if (!fate.settled()) {
        throw after(
            fate,
            "An action can't hand over while its blocking work may have had an effect. That must first return, or throw a Refusal: Refusal.keyChecked after an attempt in doubt");
      }
    }
    requireNoFallback();
    if (skipsBlockingWork) {
      throw mistake(
          "The action can't hand over, since this attempt has skipped blocking work that an earlier one began. Decide in one action, and do that work in its successor");
    }
    requireAllAsked("The action can't hand over");
  }

  /** Whether the action may have had an effect that it has not declared harmless. */
  public synchronized boolean anyStands() {
    return fates.anyStands(null) || skippedEffects() > 0;
  }

  private void requireAllAsked(String otherwise) {
    SavedRequest skipped = firstUnasked();
    if (skipped != null) {
      throw mistake(notAsked(otherwise, skipped));
    }
  }

  private @Nullable SavedRequest firstUnasked() {
    for (SavedRequest request : saved) {
      if (!fates.wasAskedFor(request.key())) {
        return request;
      }
    }
    return null;
  }

  private static String notAsked(String consequence, SavedRequest request) {
    return "%s, since this attempt has not asked for a saved request. %s. The saved key is %s"
        .formatted(consequence, SAVE_THE_DECISION, request.key());
  }

  private void requireNoObjection() {
    if (objection != null) {
      throw new IllegalStateException(objection.getMessage());
    }
  }

  /** Objects to something that only a change to the action, or an operator, can mend. */
  public synchronized IllegalStateException mistake(String reason) {
    objection = objection != null ? objection : new Failure(ResultCode.FAILED, reason);
    return new IllegalStateException(reason);
  }

  /** Objects to something that the next attempt may not ask for, if its request fares better. */
  private IllegalStateException after(Fate fate, String rule) {
    objection = retryAfter(fate, rule);
    return new IllegalStateException(objection.getMessage());
  }

  private static RetryLater retryAfter(Fate fate, String rule) {
    Throwable failure = fate.failure();
    String reason = rule + (failure == null ? "" : ". It failed with " + Failure.describe(failure));
    return new RetryLater(
        reason, failure instanceof RetryLater later ? later.delay() : Duration.ZERO);
  }

  /** Whether an action's first request can be saved as it is. */
  public static boolean isSmall(SavedRequest request) {
    return request.weight() <= MOST_SAVED_BYTES && request.headLength() <= MOST_HEAD_CHARS;
  }

  private void save(SavedRequest request) {
    if (saved.size() == MOST_REQUESTS) {
      throw mistake("An action may make up to " + MOST_REQUESTS + " requests");
    }
    if (request.headLength() > MOST_HEAD_CHARS) {
      throw mistake(
          "A request's host, path, key and content type may have %d characters"
              .formatted(MOST_HEAD_CHARS));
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

  private @Nullable SavedRequest find(String key) {
    for (SavedRequest request : saved) {
      if (request.key().equals(key)) {
        return request;
      }
    }
    return null;
  }
}
