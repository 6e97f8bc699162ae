package dev.skald.core.saga;

import dev.skald.core.channel.ReplyTo;
import dev.skald.core.context.StalledWork;
import dev.skald.core.context.TurnContext;
import dev.skald.core.identity.CallKey;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.journal.Redactor;
import dev.skald.core.legacy.keys.OldKeys;
import dev.skald.core.model.Address;
import dev.skald.core.model.SagaModel;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.wire.Bytes;
import dev.skald.core.wire.Input;
import dev.skald.core.wire.Output;
import org.jspecify.annotations.Nullable;

/** The rows of a shard's sagas: their progress, input, details, timers and journals. */
final class SagaStore {
  /**
   * What a saga was started with. It is written once, apart from the progress, which changes often.
   */
  record Origin(byte[] input, @Nullable ReplyTo replyTo) implements Row {
    static Origin read(Input in) {
      return new Origin(in.bytes(), ReplyTo.read(in));
    }

    @Override
    public void writeTo(Output out) {
      ReplyTo.write(replyTo, out.bytes(input));
    }
  }

  /**
   * What is needed to resend a branch, undo its call, or read its result.
   *
   * @param callKey that of its call, for the undo
   */
  record Detail(String name, byte[] body, byte[] result, @Nullable CallKey callKey) implements Row {
    /** It comes before a key. No name is empty, so no other detail starts with it. */
    private static final int KEYED = 0;

    Detail(String name, byte[] body, byte[] result) {
      this(name, body, result, null);
    }

    static Detail read(Input in, SagaRow saga, int branch) {
      if (in.duplicate().u8() == KEYED) {
        in.skip(1);
        return new Detail(in.string(), in.bytes(), in.bytes(), CallKey.read(in));
      }
      boolean call = saga.branches.get(branch).kind == Branch.Kind.CALL;
      return new Detail(
          in.string(),
          in.bytes(),
          in.bytes(),
          call ? OldKeys.readKey(in, saga.address, saga.nonce, branch) : null);
    }

    @Override
    public void writeTo(Output out) {
      (callKey == null ? out : out.u8(KEYED)).string(name).bytes(body).bytes(result);
      if (callKey != null) {
        callKey.writeTo(out);
      }
    }
  }

  private final TurnContext context;
  private final Rows rows;
  private final Journal journal;
  private final Redactor redactor;
  private final DueQueue timers;
  final RunningSagas running;

  SagaStore(TurnContext context, Journal journal, Redactor redactor) {
    this.context = context;
    this.journal = journal;
    this.redactor = redactor;
    rows = context.rows;
    running = new RunningSagas(rows);
    timers = context.newQueue(Table.SAGA_TIMER.key());
  }

  @Nullable SagaRow load(Address address) {
    SagaRow saga = stored(rows, address);
    return saga == null || context.hasExpired(saga.expiresAt) ? null : saga;
  }

  /** Its row, even if that has expired. */
  static @Nullable SagaRow stored(Rows rows, Address address) {
    Key key = Key.of(Table.SAGA.key(address));
    return rows.get(key, in -> new SagaRow(address, key).restore(in));
  }

  /** A new saga, which is not stored until {@link #begin}. */
  SagaRow draft(Address address, SagaModel.Terms terms, int epoch) {
    SagaRow saga = new SagaRow(address, Key.of(Table.SAGA.key(address)));
    saga.nonce = context.loop.random().nextLong();
    saga.terms = terms;
    saga.epoch = epoch;
    saga.startedAt = saga.phaseAt = context.now();
    return saga;
  }

  void begin(SagaRow saga, Origin origin) {
    saga.hasCallback = origin.replyTo() != null;
    Key input = originKey(saga);
    rows.insert(input, origin);
    running.changed(saga.address, input, 1);
  }

  Origin origin(SagaRow saga) {
    return origin(rows, saga);
  }

  static Origin origin(Rows rows, SagaRow saga) {
    return rows.require(originKey(saga), Origin::read);
  }

  /** Saves its progress, and brings its timer and its listing as stalled up to date. */
  void save(SagaRow saga) {
    long wake = saga.nextWake();
    if (wake != saga.wakeAt) {
      if (saga.wakeAt != 0) {
        timers.remove(saga.timerKey != null ? saga.timerKey : timerKey(saga));
      }
      saga.wakeAt = wake;
      if (wake != 0) {
        saga.timerKey = timerKey(saga);
        timers.add(saga.timerKey, Row.Raw.EMPTY);
      }
    }
    // A stalled call is listed by itself, with its key.
    String stalled = saga.ended() ? "" : saga.stalled(false);
    if (!stalled.isEmpty()) {
      int failures =
          saga.branches.stream()
              .mapToInt(branch -> branch.failures)
              .reduce(saga.failures, Math::max);
      context.stalledWork.report(
          saga.address, StalledWork.Kind.SAGA, "", stalled, failures, Bytes.EMPTY);
    } else if (saga.listed) {
      context.stalledWork.clear(saga.address, StalledWork.Kind.SAGA, "");
    }
    saga.listed = !stalled.isEmpty();
    saveRow(saga);
  }

  void saveRow(SagaRow saga) {
    rows.put(saga.key, saga);
  }

  /** Removes all that only a running saga needs. */
  void retire(SagaRow saga) {
    Key input = originKey(saga);
    rows.delete(input);
    running.changed(saga.address, input, -1);
    for (int i = 0; i < saga.branches.size(); i++) {
      if (saga.branches.get(i).hasDetail) {
        rows.delete(detailKey(saga, false, i));
      }
    }
    saga.signals.forEach(signal -> rows.delete(detailKey(saga, true, signal.step())));
    saga.expiresAt = context.expiry();
    saga.phaseAt = Math.max(saga.startedAt, context.now()); // Clocks can step back.
  }

  void putDetail(SagaRow saga, int index, Detail detail) {
    Branch branch = saga.branches.get(index);
    if (branch.hasDetail) {
      rows.put(detailKey(saga, false, index), detail);
    } else {
      rows.insert(detailKey(saga, false, index), detail);
    }
    branch.hasDetail = true;
    saga.lastDetail = detail;
    saga.lastDetailBranch = index;
  }

  Detail detail(SagaRow saga, int branch) {
    return detail(rows, saga, branch);
  }

  static Detail detail(Rows rows, SagaRow saga, int branch) {
    return rows.require(detailKey(saga, false, branch), in -> Detail.read(in, saga, branch));
  }

  void putSignal(SagaRow saga, SagaRow.Signal signal, byte[] value) {
    saga.signals.add(signal);
    rows.insert(detailKey(saga, true, signal.step()), new Row.Raw(value));
  }

  byte[] signal(SagaRow saga, int step) {
    return rows.require(detailKey(saga, true, step), Row.Raw::read).bytes();
  }

  void record(SagaRow saga, Entry entry) {
    Head before = saga.journal;
    saga.journal = journal.append(saga.address, before, context.settings.retention(), entry);
    redactor.appended(saga.address, before, saga.journal);
  }

  @Nullable Address firstDue() {
    Key key = timers.firstDue(context.passed());
    return key == null ? null : Address.read(timers.rest(key));
  }

  long nextDue() {
    return timers.nextDue();
  }

  private Key timerKey(SagaRow saga) {
    return Key.of(saga.address.writeTo(timers.key(saga.wakeAt)));
  }

  private static Key originKey(SagaRow saga) {
    return Key.of(Table.SAGA_INPUT.key(saga.address));
  }

  private static Key detailKey(SagaRow saga, boolean signal, int index) {
    return Key.of(
        Table.SAGA_DETAIL
            .key()
            .i32(saga.address.hash())
            .i64(saga.nonce)
            .bool(signal)
            .varint(index));
  }
}
