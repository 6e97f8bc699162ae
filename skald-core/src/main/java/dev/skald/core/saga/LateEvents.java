package dev.skald.core.saga;

import dev.skald.core.channel.Envelope;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.usercode.Failure;

/**
 * Judges a webhook's event whose saga has expired. The ledger answers the repeats of every event
 * that the saga took, so any other is too late and goes to its fallback. The exception is a signal
 * that the saga took outside the ledger, as from an operator, since that may have been this
 * payment.
 */
record LateEvents(TurnContext context) {
  /** A saga has taken that signal. */
  void taken(Request.Signal signal) {
    if (signal.offer() == null && (signal.isFromWebhook() || context.catalog.hasWebhooks())) {
      context.names.use(rowOf(signal));
    }
  }

  /** The same for one that a handler has sent. */
  void taken(Envelope.Signal signal) {
    if (context.catalog.hasWebhooks()) {
      context.names.use(context.names.rowOfSignalOutsideLedger(signal.saga(), signal.name()));
    }
  }

  /** What to answer a signal whose saga was not found for that reason. */
  Failure answer(Request.Signal signal, Failure missing) {
    if (missing.code() != ResultCode.GONE || signal.offer() == null) {
      return missing;
    }
    return context.names.isUsed(rowOf(signal))
        ? new Failure(
            ResultCode.GONE,
            "the saga has expired, and had that signal from a client, a handler or an event with no id. Settle this event if it is another payment")
        : new Failure(ResultCode.CONFLICT, "the saga ended without that event, and has expired");
  }

  private Key rowOf(Request.Signal signal) {
    return context.names.rowOfSignalOutsideLedger(signal.address(), signal.name());
  }
}
