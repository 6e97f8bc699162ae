package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;

/**
 * Judges a webhook's event whose saga has expired. The ledger answers the repeats of every event
 * that the saga took. Any other goes to its fallback, but only on proof that the saga did not have
 * that signal outside the ledger, as from an operator, since that may have been this payment.
 *
 * <p>The proof is in the row of the saga's id, which outlasts it. As the saga ends, that row gets
 * the names of the signals that came from no event. Before format 7 it stayed empty.
 */
record LateEvents(TurnContext context) {
  /** A saga has taken that signal. An event with no id is not in the ledger either. */
  void taken(Request.Signal signal, SagaRow saga) {
    if (signal.isFromWebhook() && signal.offer() == null) {
      context.names.use(rowOfUnnamedEvent(signal));
    } else if (signal.isFromWebhook() && saga instanceof EndedSaga) {
      storeProof(saga); // The event may have ended it before it was known to be one.
    }
  }

  void ended(RunningSaga saga) {
    SagaModel plan = context.catalog.saga(saga.address.type(), saga.terms.version());
    if (plan == null || plan.awaitsSignals()) {
      storeProof(saga);
    }
  }

  private void storeProof(SagaRow saga) {
    if (context.rows.writes(Format.V7)) {
      List<SagaRow.Signal> others = saga.signals.stream().filter(each -> !each.ofEvent()).toList();
      Output names = new Output(16).varint(others.size());
      others.forEach(each -> names.string(each.name()));
      context.rows.put(context.names.rowOf(saga.address), new Row.Raw(names.toBytes()));
    }
  }

  /** What to answer a signal whose saga was not found for that reason. */
  Failure answer(Request.Signal signal, Failure missing) {
    if (missing.code() != ResultCode.GONE || signal.offer() == null) {
      return missing;
    }
    return mayHaveHad(signal)
        ? new Failure(
            ResultCode.GONE,
            "the saga has expired, and may have had that signal from a client, a handler or an event with no id. Settle this event if it is another payment")
        : new Failure(ResultCode.CONFLICT, "the saga ended without that event, and has expired");
  }

  private boolean mayHaveHad(Request.Signal signal) {
    byte[] proof =
        context.rows.require(context.names.rowOf(signal.address()), Row.Raw::read).bytes();
    return proof.length == 0
        || new Input(proof).list(Input::string).contains(signal.name())
        || context.names.isUsed(rowOfUnnamedEvent(signal));
  }

  private Key rowOfUnnamedEvent(Request.Signal signal) {
    return context.names.rowOfSignalOutsideLedger(signal.address(), signal.name());
  }
}
