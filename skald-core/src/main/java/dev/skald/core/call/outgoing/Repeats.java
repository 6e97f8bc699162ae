package dev.skald.core.call.outgoing;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.core.backup.Restores;
import dev.skald.core.request.ResultCode;
import dev.skald.core.usercode.Failure;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The rule by which an action is safe to repeat: every attempt, in any build, asks for the effect
 * that the first one saved. That is one request, or one blocking call.
 *
 * @param progress what the earlier attempts have saved
 * @param actionKey the key of a request that has none of its own
 * @param restored whether a lost cluster may have run the action, and saved another effect
 */
public record Repeats(CallProgress progress, KeyPolicy keys, String actionKey, boolean restored) {
  /** A larger request is saved with only the digest of its body. */
  private static final int MOST_SAVED_BYTES = 1 << 20;

  private static final int MOST_HEAD_CHARS = 4096;

  /** Describes a request. {@code sole} says that it is an {@code HttpAction}'s. */
  public SavedRequest describe(Http.Request request, boolean sole) {
    return SavedRequest.of(request, keys, actionKey, sole);
  }

  /** The request as it would be sent. This does not say that it may be. */
  public Http.Request preview(Http.Request request, boolean sole) {
    SavedRequest fresh = describe(request, sole);
    SavedRequest saved = progress.request();
    return (saved != null && whyNotRepeated(saved, fresh) == null ? saved : fresh)
        .rebuild(request, fresh);
  }

  /**
   * Gives the request to save and send for {@code fresh}, which is the saved one if there is any.
   *
   * @param lookedUp whether the attempt has asked for something that a lost cluster need not have
   *     been told
   * @param inDoubt whether the saved request may have been applied
   */
  public SavedRequest admit(SavedRequest fresh, boolean lookedUp, boolean inDoubt) throws Failure {
    SavedRequest saved = progress.request();
    String obstacle = saved == null ? whyNotFirst(fresh, lookedUp) : whyNotRepeated(saved, fresh);
    if (obstacle != null) {
      throw new Failure(ResultCode.FAILED, obstacle);
    }
    if (saved == null) {
      saved = fresh.weight() > MOST_SAVED_BYTES ? fresh.digest() : fresh;
    } else if (inDoubt || restored) {
      String changed = saved.scope().differenceFrom(fresh.scope(), keys);
      if (changed != null) {
        throw mayBeAnotherAccount(changed);
      }
    }
    return saved.in(fresh.scope().toSave(keys));
  }

  /**
   * The trail of an attempt that the service has not let in, whose credentials bind no later one.
   *
   * @param inDoubt what earlier attempts have saved, if that may have been applied
   */
  public CallProgress turnedAway(List<SavedRequest> inDoubt) {
    return progress.sending(
        inDoubt.isEmpty()
            ? progress.requests().stream().map(sent -> sent.in(sent.scope().unbound(keys))).toList()
            : inDoubt);
  }

  private static Failure mayBeAnotherAccount(String changed) {
    return new Failure(
        ResultCode.FAILED,
        "A call in doubt is not repeated with a change to its %s, since that may name an account that does not know its key. Go back to the first value, or resolve the call. To let later calls' credentials and headers change, declare Service.withAccount"
            .formatted(changed));
  }

  /** What a blocking call of this build is saved as, in format 6. */
  public BlockingWork blockingWork() {
    return new BlockingWork(BlockingWork.ONE.code(), Scope.accountOf(keys));
  }

  /**
   * Returns if the action may make a blocking call.
   *
   * @param underKey whether that is declared to run under the action's key
   * @param lookedUp as for {@link #admit}
   */
  public void admitBlocking(boolean underKey, boolean lookedUp) throws Failure {
    if (progress.request() != null) {
      throw new Failure(ResultCode.FAILED, secondEffect("a blocking call"));
    }
    long account = progress.work().account();
    if (account != Scope.NO_ACCOUNT && account != Scope.accountOf(keys)) {
      throw mayBeAnotherAccount("declared account");
    }
    if (restored && !progress.blocked() && (!underKey || lookedUp)) {
      String why = underKey ? "follows a look-up" : "chooses its own keys";
      throw keyUnknown("Its blocking code " + why);
    }
  }

  /** The same rule, for the rest of an attempt that has added its effect to the trail. */
  public Repeats with(CallProgress longer) {
    return new Repeats(longer, keys, actionKey, restored);
  }

  /** Why {@code second} is not let through after the trail's effect, and what to do instead. */
  public String secondEffect(String second) {
    SavedRequest saved = progress.request();
    String first =
        saved != null ? saved.summary() : progress.blocked() ? "a blocking call" : "a request";
    return ("An action has one effect, with the same key in every attempt, so a second was not made. Hand over to an action of its own with attempt.then(next), or use attempt.fetch if it changes nothing."
            + " The first is %s, and the second %s")
        .formatted(first, second);
  }

  private static Failure keyUnknown(String why) {
    return Failure.keyUnknown(why + ", so " + Restores.KEY_UNKNOWN);
  }

  private @Nullable String whyNotFirst(SavedRequest fresh, boolean lookedUp) throws Failure {
    if (progress.effects() > 0) {
      return secondEffect(fresh.summary());
    } else if (restored && !fresh.key().contains(actionKey)) {
      throw keyUnknown("A request has a key of its own");
    } else if (restored && lookedUp) {
      throw keyUnknown("A request follows a look-up");
    } else if (fresh.headLength() > MOST_HEAD_CHARS) {
      return "A request's host, path, key and content type may have %d characters"
          .formatted(MOST_HEAD_CHARS);
    }
    return null;
  }

  private @Nullable String whyNotRepeated(SavedRequest saved, SavedRequest fresh) {
    boolean replaced = replaces(saved, fresh);
    if (!replaced && !(saved.key().equals(fresh.key()) && saved.sameTarget(fresh))) {
      return secondEffect(fresh.summary());
    }
    if (saved.digested() && !saved.sameBody(fresh)) {
      return "A request's body differs from the first attempt's, which was too large to save. Build the same one in every attempt. Its key is "
          + saved.key();
    }
    if (!replaced && !saved.sameBody(fresh)) {
      return "An action has one effect, and this request's body differs from that of the one saved under its key. Build it only from the action's fields, and pass anything that varies to a successor with attempt.then(next). The first is "
          + saved.summary();
    }
    return whyNotSentTo(saved, fresh);
  }

  /**
   * Whether an {@code HttpAction}'s saved request is sent whatever the action now builds. Format 2
   * did not tell such a request from the first of several, so its path must agree.
   */
  private static boolean replaces(SavedRequest saved, SavedRequest fresh) {
    return fresh.sole() && saved.sole() && (!saved.host().isEmpty() || saved.sameTarget(fresh));
  }

  /** Why the saved key may be unknown where {@code fresh} would take it, or null. */
  private @Nullable String whyNotSentTo(SavedRequest saved, SavedRequest fresh) {
    if (!saved.keyHeader().equalsIgnoreCase(fresh.keyHeader())) {
      return "A request in doubt had its key in %s, so the service may not know it in %s. Look it up there, and resolve the call"
          .formatted(saved.keyHeader(), fresh.keyHeader());
    }
    if (!keys.sharedByHosts() && !saved.host().isEmpty() && !saved.host().equals(fresh.host())) {
      return "A request in doubt is not sent to another host, which may not know its key. Go back to the first, resolve the call, or declare in the service's KeyPolicy that its hosts share keys. It went to %s, and would now go to %s"
          .formatted(saved.host(), fresh.host());
    }
    return null;
  }
}
