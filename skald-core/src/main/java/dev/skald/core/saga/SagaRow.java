package dev.skald.core.saga;

import dev.skald.core.digest.RequestDigest;
import dev.skald.core.journal.Head;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.state.WorkInvariant;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What is stored of any saga. An {@link EndedSaga} replaces a {@link RunningSaga} under one key.
 */
abstract sealed class SagaRow implements Row permits RunningSaga, EndedSaga {
  /** Stored by position: add only at the end. */
  enum Status {
    RUNNING("running"),
    /** Past its point of no return. */
    FINISHING("running"),
    COMPENSATING("compensating"),
    COMPLETED("completed"),
    COMPENSATED("compensated"),
    /** A child that has done all that can be undone, and waits for its parent's decision. */
    PREPARED("running");

    final String label;

    Status(String label) {
      this.label = label;
    }

    /** Gives {@code next}, if a saga may go there from here. No decision is ever reversed. */
    Status become(Status next) {
      boolean allowed =
          switch (next) {
            case RUNNING -> false;
            case PREPARED -> this == RUNNING;
            case FINISHING, COMPENSATING -> this == RUNNING || this == PREPARED;
            case COMPLETED -> this == RUNNING || this == FINISHING;
            case COMPENSATED -> this == COMPENSATING;
          };
      if (!allowed) {
        throw WorkInvariant.SAGA_TRANSITIONS.broken(next + " would follow " + this);
      }
      return next;
    }

    boolean isEnd() {
      return this == COMPLETED || this == COMPENSATED;
    }
  }

  /** {@code ofEvent} says whether an event with an id has been acknowledged as this signal. */
  record Signal(
      int step, String name, RequestDigest digest, UnusedSignals.Use use, boolean ofEvent) {
    /** Its use is stored above this many bits of its step. */
    private static final int STEP_BITS = 24;

    private static final int OF_EVENT = 1 << 27;

    static Signal read(Input in) {
      int tagged = in.varint();
      UnusedSignals.Use[] uses = UnusedSignals.Use.values();
      int use = (tagged & ~OF_EVENT) >>> STEP_BITS;
      if (use >= uses.length) {
        throw new MalformedException("no signal has the use " + use);
      }
      return new Signal(
          tagged & ((1 << STEP_BITS) - 1),
          in.string(),
          RequestDigest.read(in),
          uses[use],
          (tagged & OF_EVENT) != 0);
    }

    void writeTo(Output out) {
      int tagged = step | (use.ordinal() << STEP_BITS) | (ofEvent ? OF_EVENT : 0);
      digest.writeTo(out.varint(tagged).string(name));
    }
  }

  // Added to the status, for the parts of a row that are left out because they are empty.
  private static final int NO_OUTCOME = 0x40;
  static final int NO_RARITIES = 0x20;

  /** Added to the status of a saga that began in formats 1 to 3, whose steps went with events. */
  static final int BEFORE_STEPS_LANE = 0x10;

  private static final int STATUS_BITS = 0x0F;

  /** A bound on the encoding of the numbers of one part, such as a branch or a signal. */
  static final int PART_NUMBER_BYTES = 32;

  private static final Status[] STATUSES = Status.values();

  final Address address;

  /** It changes only by {@link Status#become}. */
  Status status = Status.RUNNING;

  RequestDigest digest = RequestDigest.NONE;
  Head journal = Head.NONE;
  long startedAt;

  /** When the latest stage, or the undoing, began; or when it ended. */
  long phaseAt;

  /** The step that made it undo, or empty. */
  String failedStep = "";

  /** Why it is undone, or why its result was not kept. Otherwise it is empty. */
  String reason = "";

  /** The signals that have come. They outlast its end, so that a repeat is known as one. */
  List<Signal> signals = List.of();

  /**
   * That of the work that started it, which {@code Restores} explains. An ended saga does not store
   * it, and so has it only until its end commits.
   */
  int epoch;

  private @Nullable Key key;

  SagaRow(Address address) {
    this.address = address;
  }

  /** Copies all that outlasts a saga's end. */
  SagaRow(SagaRow running) {
    address = running.address;
    status = running.status;
    digest = running.digest;
    journal = running.journal;
    startedAt = running.startedAt;
    failedStep = running.failedStep;
    reason = running.reason;
    signals = running.signals;
    epoch = running.epoch;
    key = running.key;
  }

  final Key key() {
    if (key == null) {
      key = Key.of(Table.SAGA.key(address));
    }
    return key;
  }

  final @Nullable Signal signal(String name) {
    return signals.stream().filter(signal -> signal.name().equals(name)).findAny().orElse(null);
  }

  final boolean ended() {
    return status.isEnd();
  }

  /** This row, or the one that has replaced it because the saga has ended since it was loaded. */
  abstract SagaRow current();

  abstract long expiresAt();

  abstract SagaResult result();

  /** Whether it has ended, and its reason, result and journal have since been removed. */
  abstract boolean isPurged();

  static SagaRow read(Address address, Input in) {
    long expiresAt = in.i64();
    SagaRow saga = readState(address, in);
    if (saga instanceof EndedSaga ended) {
      ended.expiresAt = expiresAt;
      ended.keptInput = in.remaining() > 0 ? KeptInput.read(in) : null;
    }
    return saga;
  }

  static SagaRow readState(Address address, Input stored) {
    int tagged = stored.u8();
    int ordinal = tagged & STATUS_BITS;
    if (ordinal >= STATUSES.length) {
      throw new MalformedException("no saga has the status " + ordinal);
    }
    SagaRow saga = STATUSES[ordinal].isEnd() ? new EndedSaga(address) : new RunningSaga(address);
    saga.status = STATUSES[ordinal];
    boolean old = (tagged & OldSagaRow.LATER_FORMAT) == 0;
    Input in = old ? OldSagaRow.translate(ordinal, stored) : stored;
    saga.digest = RequestDigest.read(in);
    saga.journal = Head.read(in);
    saga.startedAt = in.varlong();
    saga.phaseAt = saga.startedAt + in.varlong();
    if ((tagged & NO_OUTCOME) == 0) {
      saga.readOutcome(in);
    }
    saga.readRest(in, old ? tagged | BEFORE_STEPS_LANE : tagged);
    return saga;
  }

  private void readOutcome(Input in) {
    failedStep = in.string();
    reason = in.string();
    SagaResult result = SagaResult.read(in);
    boolean purged = in.bool();
    signals = in.list(Signal::read);
    if (this instanceof EndedSaga ended) {
      ended.result = result;
      ended.purged = purged;
    }
  }

  /** Reads what follows the part that {@link #writeShared} wrote with those flags. */
  abstract void readRest(Input in, int flags);

  final boolean hasOutcome() {
    return !(failedStep.isEmpty() && reason.isEmpty() && signals.isEmpty())
        || !result().isEmpty()
        || isPurged();
  }

  /** {@code flags} may have {@link #NO_RARITIES} and {@link #BEFORE_STEPS_LANE}. */
  final void writeShared(Output out, int flags) {
    boolean outcome = hasOutcome();
    out.u8(status.ordinal() | OldSagaRow.LATER_FORMAT | (outcome ? 0 : NO_OUTCOME) | flags);
    journal.writeTo(digest.writeTo(out)).varint(startedAt).varint(phaseAt - startedAt);
    if (outcome) {
      result().writeTo(out.string(failedStep).string(reason));
      out.bool(isPurged()).varint(signals.size());
      for (Signal signal : signals) {
        signal.writeTo(out);
      }
    }
  }
}
