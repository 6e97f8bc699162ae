package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.request.Fallback;
import dev.skald.core.request.Request;
import dev.skald.core.request.ResultCode;
import dev.skald.core.saga.SagaRow.Signal;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.deploy.Parts;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Answers for a webhook's signal from when it is acknowledged until the plan does. The plan takes
 * over when the first step after the wait is applied, or the saga completes having passed the wait.
 * See journal/bugs/paid-sale-undone-without-refund.md.
 */
record UnusedSignals(TurnContext context, SagaStore store, Outbox outbox) {
  static final String REASON =
      "its webhook was acknowledged, but the saga may have ended without using it";

  /** How long an undo waits for the reply of a step that follows a signal. */
  static final long REPLY_MILLIS = 30_000;

  private static final int FORMAT = 5;

  /** Follows the kinds of row that {@link FinalPages} has in the same table. */
  private static final int KIND = 6;

  /** What a saga has made of a signal. Stored by position. */
  enum Use {
    /** It needs no fallback. Formats before 5 took that for granted. */
    SETTLED,
    NONE,
    /** Some later work may have been applied, but the first is not known to have been. */
    UNCLEAR
  }

  /** {@code early} if it has no fallback of its own, and only needs its wait to begin. */
  private record Kept(Fallback fallback, boolean early, int version, byte[] value) implements Row {
    static Kept read(Input in) {
      return new Kept(Fallback.read(in), in.bool(), in.varint(), in.bytes());
    }

    @Override
    public void writeTo(Output out) {
      fallback.writeTo(out).bool(early).varint(version).bytes(value);
    }
  }

  Use ofNewSignal() {
    return context.rows.format() < FORMAT ? Use.SETTLED : Use.NONE;
  }

  void checkFormat(Request.Signal request) throws Failure {
    if (request.fallback() != null && context.rows.format() < FORMAT) {
      throw Failure.duringDeploy("this shard has not yet heard that all nodes are upgraded");
    }
  }

  /**
   * The saga has that signal, from this request or an earlier one. Keeps the request's fallback, or
   * fails so that its sender does.
   */
  void acknowledge(SagaRow saga, Request.Signal request) throws Failure {
    Signal signal = requireNonNull(saga.signal(request.name()));
    boolean early = !saga.ended() && waitOf(saga, signal) == null;
    if (request.mayBeEarly() && !early) {
      return;
    }
    if (!request.mayBeEarly() && (early || (saga.ended() && signal.use() == Use.NONE))) {
      boolean mayYetWait =
          early
              && saga.status != SagaRow.Status.COMPENSATING
              && saga.branches.stream().noneMatch(branch -> branch.step > signal.step());
      throw mayYetWait
          ? notYetWaiting()
          : new Failure(ResultCode.CONFLICT, "the saga has left that signal unused");
    }
    Fallback fallback = request.fallback();
    if (fallback == null || signal.use() == Use.SETTLED) {
      return;
    }
    Kept kept = new Kept(fallback, early, request.planVersion(), request.body());
    if (saga.ended()) {
      passOn(saga, signal, kept);
      store.saveProgress(saga);
    } else {
      context.rows.put(key(saga, signal), kept);
    }
  }

  static Failure notYetWaiting() {
    return new Failure(ResultCode.BUSY, "the saga is not yet waiting for that signal");
  }

  /**
   * Notes what a saga that is being undone has made of its signals, before any more undos begin.
   * Gives the stage whose steps on objects must not be overtaken by their undos, or -1.
   */
  int beforeUndos(SagaRow saga) {
    int awaitedStage = -1;
    for (Signal signal : saga.signals) {
      Branch first = firstWorkAfter(saga, signal);
      if (first == null) {
        continue;
      }
      boolean waits = context.passed() < saga.phaseAt + REPLY_MILLIS;
      awaitedStage = waits ? Math.max(awaitedStage, first.stage) : -1;
      if (signal.use() != Use.SETTLED) {
        set(saga, signal, useOf(saga, signal, first, waits));
      }
    }
    return awaitedStage;
  }

  private static Use useOf(SagaRow saga, Signal signal, Branch first, boolean waits) {
    Use use = signal.use();
    for (Branch branch : saga.branches) {
      if (branch.stage < first.stage || branch.isWait()) {
        continue;
      }
      boolean applied = branch.state == Branch.State.APPLIED;
      if (applied && branch.step == first.step) {
        return Use.SETTLED;
      }
      // The reply to an undo does not say whether there was anything to undo.
      boolean undoneUnseen =
          branch.state == Branch.State.PENDING
              && (branch.kind == Branch.Kind.CHILDREN
                  || (branch.kind == Branch.Kind.OBJECT && !waits));
      use = applied || undoneUnseen ? Use.UNCLEAR : use;
    }
    return use;
  }

  /** Call it when a saga has ended, while it still has its branches. */
  void ended(SagaRow saga) {
    for (Signal signal : saga.signals) {
      Kept kept = context.rows.get(key(saga, signal), Kept::read);
      boolean awaited = waitOf(saga, signal) != null;
      if (awaited && saga.status == SagaRow.Status.COMPLETED) {
        set(saga, signal, Use.SETTLED);
      } else if (kept != null && signal.use() != Use.SETTLED && !(kept.early && awaited)) {
        passOn(saga, signal, kept);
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
            ? new Envelope.Signal(from, from, kept.version, signal.name(), kept.value, null)
            : new Envelope.Event(
                from, to, call.handler(), call.body(), false, Bytes.EMPTY, saga.epoch));
    set(saga, signal, Use.SETTLED);
  }

  /** A saga sends a signal to itself only to have it refused, and so listed. */
  static boolean isForOperator(Envelope.Signal message) {
    return message.from().equals(message.saga());
  }

  /** Names the handlers of a running saga's fallbacks. */
  static void partsNeeded(Rows rows, SagaRow saga, Consumer<String> needed) {
    for (Signal signal : saga.signals) {
      Kept kept = rows.get(key(saga, signal), Kept::read);
      Address to = kept == null ? null : kept.fallback.object();
      Branch first = firstWorkAfter(saga, signal);
      if (kept != null
          && to != null
          && (first == null || useOf(saga, signal, first, true) != Use.SETTLED)) {
        needed.accept(Parts.handler(to.type(), kept.fallback.handler()));
      }
    }
  }

  private static @Nullable Branch waitOf(SagaRow saga, Signal signal) {
    return saga.branches.stream().filter(b -> b.step == signal.step()).findFirst().orElse(null);
  }

  private static @Nullable Branch firstWorkAfter(SagaRow saga, Signal signal) {
    Branch wait = waitOf(saga, signal);
    return saga.branches.stream()
        .filter(branch -> wait != null && branch.stage > wait.stage && !branch.isWait())
        .findFirst()
        .orElse(null);
  }

  private static void set(SagaRow saga, Signal signal, Use use) {
    Signal changed = new Signal(signal.step(), signal.name(), signal.digest(), use);
    saga.signals = saga.signals.stream().map(s -> s.step() == signal.step() ? changed : s).toList();
  }

  private static Key key(SagaRow saga, Signal signal) {
    return Key.of(SagaStore.partKey(saga, KIND).varint(signal.step()));
  }
}
