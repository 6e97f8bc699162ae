package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Fallback;
import dev.skald.core.request.Offer;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.saga.SagaRow.Signal;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.deploy.Parts;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a webhook's signal from when it is acknowledged until its saga completes having
 * passed the wait, or undoes the step that the wait declares as {@code refundedBy}.
 *
 * <p>Any other undo may give a payment back too, and nothing says whether it does. So a saga that
 * is undone otherwise sends the fallback only if it had nothing to undo, and else lists the signal.
 *
 * <p>Anyone's signal is listed if its saga ends without coming to its wait.
 */
record UnusedSignals(TurnContext context, SagaStore store, Planner planner, Outbox outbox) {
  static final String REASON =
      "it was acknowledged, but the saga may have ended without using it; see what any undos or fallbacks gave back before you settle it";

  /** How long an undo waits for the reply of a step that follows a signal. */
  static final long REPLY_MILLIS = 30_000;

  /** Follows the kinds of row that {@link FinalPages} has in the same table. */
  private static final int KIND = 6;

  /** What a saga has made of a signal. Stored by position. */
  enum Use {
    /** It needs no fallback. Formats before 5 took that for granted. */
    SETTLED,
    NONE,
    /** It was not used, but an undo or a callback may have made up for it. */
    UNCLEAR
  }

  private record Kept(Fallback fallback, int version, byte[] value, @Nullable Offer offer)
      implements Row {
    static Kept read(Input in) {
      Offer offer = in.fields().get(Field.FALLBACK_OFFER, Offer::read);
      return new Kept(Fallback.read(in), in.varint(), in.bytes(), offer);
    }

    @Override
    public void writeTo(Output out) {
      out.fields(Fields.NONE.with(Field.FALLBACK_OFFER, offer, (to, made) -> made.writeTo(to)));
      fallback.writeTo(out).varint(version).bytes(value);
    }
  }

  /**
   * The saga has that signal, from this request or an earlier one. Keeps the request's fallback, or
   * fails so that its sender does.
   */
  void acknowledge(SagaRow saga, Request.Signal request) throws Failure {
    Signal signal = requireNonNull(saga.signal(request.name()));
    boolean unused =
        saga instanceof RunningSaga running
            ? waitOf(running, signal) == null
            : signal.use() == Use.NONE;
    if (unused && !request.mayBeEarly()) {
      int step = signal.step();
      boolean mayYetWait =
          saga instanceof RunningSaga running
              && saga.status != SagaRow.Status.COMPENSATING
              && running.branches.stream().noneMatch(branch -> branch.step > step);
      throw mayYetWait
          ? notYetWaiting()
          : new Failure(ResultCode.CONFLICT, "the saga has left that signal unused");
    }
    if (request.isFromWebhook()) {
      signal = new Signal(signal.step(), signal.name(), signal.digest(), signal.use(), true);
      set(saga, signal, signal.use());
      store.saveEither(saga);
    }
    Fallback fallback = request.fallback();
    if (fallback == null || signal.use() == Use.SETTLED) {
      return;
    }
    Offer offer = context.rows.writes(Format.V7) ? request.offer() : null;
    Kept kept =
        new Kept(
            fallback, request.planVersion(), request.body(), offer == null ? null : offer.next());
    if (saga instanceof RunningSaga running) {
      context.rows.put(key(running, signal), kept);
    } else {
      passOn(saga, signal, kept);
      store.saveEither(saga);
    }
  }

  static Failure notYetWaiting() {
    return new Failure(ResultCode.BUSY, "the saga is not yet waiting for that signal");
  }

  /**
   * Notes what a saga that is being undone has made of its signals, before any more undos begin.
   * Gives the stage whose steps on objects must not be overtaken by their undos, or -1.
   */
  int beforeUndos(RunningSaga saga) {
    int awaitedStage = -1;
    for (Signal signal : saga.signals) {
      Branch first = firstWorkAfter(saga, signal);
      if (first != null && context.passed() < saga.phaseAt + REPLY_MILLIS) {
        awaitedStage = Math.max(awaitedStage, first.stage);
      }
    }
    for (Signal signal : saga.signals) {
      if (signal.use() == Use.SETTLED || waitOf(saga, signal) == null) {
        continue;
      }
      if (isRefunded(saga, signal)) {
        set(saga, signal, Use.SETTLED);
      } else if (mayCompensate(saga, awaitedStage)) {
        set(saga, signal, Use.UNCLEAR);
      }
    }
    return awaitedStage;
  }

  /** A build that lacks the saga's plan can't know, so the signal is listed. */
  private boolean isRefunded(RunningSaga saga, Signal signal) {
    SagaModel plan = planner.planOf(saga);
    int step = plan == null ? -1 : plan.step(signal.step()).options().refundedBy().orElse(-1);
    List<Branch> pieces = saga.branches.stream().filter(branch -> branch.step == step).toList();
    return !pieces.isEmpty() && pieces.stream().allMatch(branch -> isApplied(saga, branch));
  }

  /** Whether its work is applied, by it or by a later try. */
  private static boolean isApplied(RunningSaga saga, Branch branch) {
    return (branch.attempt == null || branch.attempt.last())
        ? branch.state() == Branch.State.APPLIED
        : saga.branches.stream()
            .anyMatch(other -> other.step == branch.step && other.state() == Branch.State.APPLIED);
  }

  /** Whether the saga's undoing may run any of the application's code, in it or outside it. */
  private static boolean mayCompensate(RunningSaga saga, int awaitedStage) {
    return saga.parent != null
        || saga.hasCallback
        || saga.branches.stream().anyMatch(branch -> mayRunUndo(branch, awaitedStage));
  }

  /** Work whose outcome is still to come is judged when it does. */
  private static boolean mayRunUndo(Branch branch, int awaitedStage) {
    return switch (branch.kind) {
      case SIGNAL, OPTIONAL_SIGNAL -> false;
      case CHILDREN -> true; // Even one that refuses may have undone steps of its own.
      case OBJECT, CALL ->
          branch.state() == Branch.State.APPLIED
              || branch.state() == Branch.State.UNDOING
              // The reply to an undo does not say whether there was anything to undo.
              || (branch.awaitsReply() && branch.stage != awaitedStage);
    };
  }

  /** Call it when a saga has ended, while it still has its branches. */
  void ended(RunningSaga saga) {
    for (Signal signal : saga.signals) {
      Kept kept = context.rows.get(key(saga, signal), Kept::read);
      boolean awaited = waitOf(saga, signal) != null;
      if (awaited && saga.status == SagaRow.Status.COMPLETED) {
        set(saga, signal, Use.SETTLED);
      } else if (kept != null && signal.use() != Use.SETTLED) {
        passOn(saga, signal, kept);
      } else if (!awaited) {
        byte[] value = store.signal(saga, signal.step());
        outbox.post(forOperator(saga, signal, saga.terms.version(), value));
      }
      if (kept != null) {
        context.rows.delete(key(saga, signal));
      }
    }
  }

  private void passOn(SagaRow saga, Signal signal, Kept kept) {
    Address from = saga.address;
    Fallback call = kept.fallback;
    Address to = signal.use() == Use.NONE ? call.object() : null;
    outbox.post(
        to == null
            ? forOperator(saga, signal, kept.version, kept.value)
            : new Envelope.Event(
                from, to, call.handler(), call.body(), false, Bytes.EMPTY, saga.epoch, kept.offer));
    set(saga, signal, Use.SETTLED);
  }

  static Envelope forOperator(SagaRow saga, Signal signal, int version, byte[] value) {
    return new Envelope.Signal(saga.address, saga.address, version, signal.name(), value, null);
  }

  /** A saga sends a signal to itself only to have it refused, and so listed. */
  static boolean isForOperator(Envelope.Signal message) {
    return message.from().equals(message.saga());
  }

  /** Names the handlers of a running saga's fallbacks. None is sent once work has been applied. */
  static void partsNeeded(Rows rows, RunningSaga saga, Consumer<String> needed) {
    for (Signal signal : saga.signals) {
      Kept kept = rows.get(key(saga, signal), Kept::read);
      Address to = kept == null ? null : kept.fallback.object();
      if (kept != null
          && to != null
          && signal.use() == Use.NONE
          && !hasAppliedWorkAfter(saga, signal)) {
        needed.accept(Parts.handler(to.type(), kept.fallback.handler()));
      }
    }
  }

  private static boolean hasAppliedWorkAfter(RunningSaga saga, Signal signal) {
    Branch first = firstWorkAfter(saga, signal);
    return first != null && isApplied(saga, first);
  }

  private static @Nullable Branch waitOf(RunningSaga saga, Signal signal) {
    return saga.branches.stream().filter(b -> b.step == signal.step()).findFirst().orElse(null);
  }

  private static @Nullable Branch firstWorkAfter(RunningSaga saga, Signal signal) {
    Branch wait = waitOf(saga, signal);
    return saga.branches.stream()
        .filter(branch -> wait != null && branch.stage > wait.stage && !branch.isWait())
        .findFirst()
        .orElse(null);
  }

  private static void set(SagaRow saga, Signal signal, Use use) {
    Signal changed =
        new Signal(signal.step(), signal.name(), signal.digest(), use, signal.ofEvent());
    saga.signals = saga.signals.stream().map(s -> s.step() == signal.step() ? changed : s).toList();
  }

  private static Key key(RunningSaga saga, Signal signal) {
    return Key.of(SagaStore.partKey(saga, KIND).varint(signal.step()));
  }
}
