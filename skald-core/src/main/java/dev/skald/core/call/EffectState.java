package dev.skald.core.call;

import dev.skald.api.NotSent;
import dev.skald.api.Refusal;
import dev.skald.api.RetryLater;
import org.jspecify.annotations.Nullable;

/**
 * What one attempt knows of its action's one effect, which is a request or a blocking call. Only
 * the request's reader, or the blocking code itself, says what became of it.
 */
enum EffectState {
  /** The action has not asked for it. It may be using a client of its own. */
  NONE,

  /** It waits to be built, saved or given a thread. */
  ASKED,

  /** It has left, and the action has yet to hear of it. */
  OPEN,

  /** It never left, or its blocking code has said so. */
  UNSENT,

  /** Its reader, or the blocking code, has returned. */
  APPLIED,

  /** That has thrown a plain {@link Refusal}, which says nothing of earlier sends. */
  REFUSED,

  /** That has thrown {@link Refusal#keyChecked}, which speaks for every send. */
  KEY_REFUSED,

  /** It had a 401, 403 or 429: the service did not let it in. */
  TURNED_AWAY,

  /** It had another 4xx, which no reader has judged. The action may take that for a refusal. */
  REJECTED,

  /** It may have been applied, or may yet be. */
  UNKNOWN;

  /** Gives {@code next}, and throws if that may not follow this state. */
  EffectState become(EffectState next) {
    boolean allowed =
        switch (next) {
          case NONE -> false;
          case ASKED -> this == NONE || mayBeSentAgain();
          case OPEN -> this == ASKED;
          case UNSENT -> this == ASKED || this == OPEN;
          case APPLIED, REFUSED, KEY_REFUSED, TURNED_AWAY, REJECTED, UNKNOWN -> this == OPEN;
        };
    if (!allowed) {
      throw new IllegalStateException("An effect can't be " + next + " after " + this);
    }
    return next;
  }

  /** Whether it has ended without success. */
  boolean mayBeSentAgain() {
    return switch (this) {
      case NONE, ASKED, OPEN, APPLIED -> false;
      case UNSENT, REFUSED, KEY_REFUSED, TURNED_AWAY, REJECTED, UNKNOWN -> true;
    };
  }

  /** The state after a request's answer. {@code thrown} is null if that counts as a success. */
  static EffectState ofAnswer(int status, @Nullable Throwable thrown, boolean hasReader) {
    if (thrown instanceof Refusal refusal) {
      return refusal.isKeyChecked() ? KEY_REFUSED : status < 500 ? REFUSED : UNKNOWN;
    } else if (thrown == null && (hasReader ? maySucceed(status) : status / 100 == 2)) {
      return APPLIED;
    } else if (turnsAway(status)) {
      return TURNED_AWAY;
    }
    return status / 100 == 4 && !(thrown instanceof RetryLater) ? REJECTED : UNKNOWN;
  }

  /** The state once blocking code has returned, or has thrown that. */
  static EffectState ofBlockingCall(@Nullable Throwable thrown) {
    if (thrown instanceof Refusal refusal) {
      return refusal.isKeyChecked() ? KEY_REFUSED : REFUSED;
    }
    return thrown == null
        ? APPLIED
        : thrown instanceof NotSent said && said.isBelieved() ? UNSENT : UNKNOWN;
  }

  static boolean turnsAway(int status) {
    return status == 401 || status == 403 || status == 429;
  }

  /** Whether a reader may take an answer with that status for a success. */
  static boolean maySucceed(int status) {
    return status < 500 && status != 401 && status != 408 && status != 429;
  }
}
