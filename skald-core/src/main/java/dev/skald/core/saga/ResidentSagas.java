package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.journal.Head;
import dev.skald.core.state.Resident;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The sagas that are plain objects in a leader's memory, with their input and results. A batch has
 * at most one record for each that it changed, and none for one that it both began and ended.
 */
final class ResidentSagas extends Resident {
  /** All of a saga, as it starts or is decided. */
  private static final int WHOLE = 1;

  /** The stages that it has launched, and the branches that are new or have changed. */
  private static final int ADVANCED = 2;

  /** It has ended or spilled. */
  private static final int DROPPED = 3;

  private static final int RECORD_BYTES = 24;

  private final List<RunningSaga> changed = new ArrayList<>();

  /** Records name a saga by its place here. At least half are free, so one is soon found. */
  private @Nullable RunningSaga[] byNumber = new RunningSaga[16];

  /** A hash table of the same length, chained through the sagas, to spare replies cache misses. */
  private @Nullable RunningSaga[] byHash = new RunningSaga[byNumber.length];

  private int count;
  private int lastNumber;
  private long bytes;

  @Nullable RunningSaga get(Address address) {
    RunningSaga saga = byHash[bucketOf(address)];
    while (saga != null && !saga.address.equals(address)) {
      saga = saga.nextInBucket;
    }
    return saga;
  }

  /** The same, more cheaply, for the saga whose steps have that nonce. */
  @Nullable RunningSaga get(Address address, long nonce) {
    RunningSaga saga = byHash[bucketOf(address)];
    while (saga != null && saga.nonce != nonce) {
      saga = saga.nextInBucket;
    }
    return saga;
  }

  @Nullable RunningSaga firstInBucket(int hash) {
    return byHash[hash & (byHash.length - 1)];
  }

  private int bucketOf(Address address) {
    return address.hash() & (byHash.length - 1);
  }

  boolean isEmpty() {
    return count == 0;
  }

  /** Roughly what they would all take as rows. */
  long bytes() {
    return bytes;
  }

  /** The visitor may {@link #drop} its saga. */
  void forEach(Consumer<RunningSaga> visitor) {
    for (int i = 0; i < byNumber.length && !isEmpty(); i++) {
      RunningSaga saga = byNumber[i];
      if (saga != null) {
        visitor.accept(saga);
      }
    }
  }

  void add(RunningSaga saga) {
    if (2 * count >= byNumber.length) {
      lastNumber = byNumber.length;
    }
    while (lastNumber < byNumber.length && byNumber[lastNumber] != null) {
      lastNumber = (lastNumber + 1) & (byNumber.length - 1);
    }
    place(saga, lastNumber);
  }

  private void place(RunningSaga saga, int number) {
    if (number >= byNumber.length) {
      byNumber = Arrays.copyOf(byNumber, 2 * Integer.highestOneBit(number));
      byHash = new RunningSaga[byNumber.length];
      forEach(this::link);
    }
    saga.number = number;
    byNumber[number] = saga;
    count++;
    link(saga);
  }

  private void link(RunningSaga saga) {
    int bucket = bucketOf(saga.address);
    saga.nextInBucket = byHash[bucket];
    byHash[bucket] = saga;
  }

  private void unlink(RunningSaga saga) {
    int bucket = bucketOf(saga.address);
    RunningSaga before = null;
    for (RunningSaga each = byHash[bucket]; each != saga; each = before.nextInBucket) {
      before = requireNonNull(each);
    }
    if (before == null) {
      byHash[bucket] = saga.nextInBucket;
    } else {
      before.nextInBucket = saga.nextInBucket;
    }
    saga.nextInBucket = null;
  }

  /** Counts what a saga has gained. */
  void grew(RunningSaga saga, int more) {
    saga.residentBytes += more;
    bytes += more;
    defer(more);
  }

  /**
   * Has the open batch record what has become of a saga, which must be {@link RunningSaga#isPlain}.
   */
  void changed(RunningSaga saga) {
    if (!saga.unrecorded) {
      saga.unrecorded = true;
      changed.add(saga);
      defer(RECORD_BYTES);
    }
    if (saga.recordedStatus != saga.status) {
      recordAfresh(saga);
    }
  }

  /** Only a step's time limit moves it, and only a whole record holds it. */
  void setWake(RunningSaga saga, long time) {
    if (saga.wakeAt != time) {
      recordAfresh(saga);
    }
    saga.wakeAt = time;
  }

  /** Has its next record hold all of it. */
  void recordAfresh(RunningSaga saga) {
    if (saga.recordedStatus != null) {
      saga.recordedStatus = null;
      record(DROPPED).varint(saga.number);
      defer(saga.residentBytes);
    }
  }

  void drop(RunningSaga saga) {
    if (saga.recordedStatus != null) {
      record(DROPPED).varint(saga.number);
    }
    unlink(saga);
    count--;
    byNumber[saga.number] = null;
    bytes -= saga.residentBytes;
    saga.number = RunningSaga.NOT_RESIDENT;
  }

  @Override
  protected void recordDeferred() {
    for (int i = 0; i < changed.size(); i++) {
      RunningSaga saga = changed.get(i);
      if (saga.isResident()) {
        if (saga.recordedStatus == null) {
          recordWhole(saga);
        } else {
          recordAdvance(saga);
        }
        markRecorded(saga);
      }
    }
    changed.clear();
  }

  private static void markRecorded(RunningSaga saga) {
    saga.unrecorded = false;
    saga.recordedStatus = saga.status;
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      branch.recordedState = branch.state();
      branch.recordedTime = branch.time;
    }
  }

  @Override
  protected void recordImage() {
    forEach(this::recordWhole);
  }

  @Override
  protected void replay(int tag, Input in) {
    int number = in.varint();
    switch (tag) {
      case WHOLE -> replayWhole(number, in);
      case ADVANCED -> replayAdvance(requireNonNull(byNumber[number]), in);
      case DROPPED -> drop(requireNonNull(byNumber[number]));
      default -> throw new MalformedException("no saga's record has the tag " + tag);
    }
  }

  private void recordWhole(RunningSaga saga) {
    Output out = saga.address.writeTo(record(WHOLE).varint(saga.number));
    saga.writeState(out);
    requireNonNull(saga.origin).writeTo(out.varint(saga.residentBytes));
    for (int i = 0; i < saga.branches.size(); i++) {
      writeDetail(saga.branches.get(i), out);
    }
  }

  private void replayWhole(int number, Input in) {
    if (!(SagaRow.readState(Address.read(in), in) instanceof RunningSaga saga)) {
      throw new MalformedException("a resident saga has ended");
    }
    saga.residentBytes = in.varint();
    saga.origin = SagaStore.Origin.read(in);
    for (int i = 0; i < saga.branches.size(); i++) {
      readDetail(saga, i, in);
    }
    bytes += saga.residentBytes;
    place(saga, number);
    markRecorded(saga);
  }

  private void recordAdvance(RunningSaga saga) {
    Output out = saga.journal.writeTo(record(ADVANCED).varint(saga.number));
    out.varint(saga.phaseAt - saga.startedAt).varint(saga.stages);
    out.varint(saga.messageBytes).varint(saga.residentBytes);
    for (int i = 0; i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.recordedState == null) {
        branch.writeTo(out.varint(i + 1));
        writeDetail(branch, out);
      } else if (branch.recordedState != branch.state() || branch.recordedTime != branch.time) {
        branch.writeState(out.varint(i + 1));
        writeDetail(branch, out);
      }
    }
    out.varint(0);
  }

  private void replayAdvance(RunningSaga saga, Input in) {
    saga.journal = Head.read(in);
    saga.phaseAt = saga.startedAt + in.varlong();
    saga.stages = in.varint();
    saga.messageBytes = in.varint();
    bytes -= saga.residentBytes;
    saga.residentBytes = in.varint();
    bytes += saga.residentBytes;
    for (int index; (index = in.varint() - 1) >= 0; ) {
      if (index == saga.branches.size()) {
        saga.branches.add(Branch.read(in));
      } else {
        saga.branches.get(index).readState(in);
      }
      readDetail(saga, index, in);
    }
    markRecorded(saga);
  }

  private static void writeDetail(Branch branch, Output out) {
    if (branch.hasDetail) {
      requireNonNull(branch.detail).writeTo(out);
    }
  }

  private static void readDetail(RunningSaga saga, int index, Input in) {
    Branch branch = saga.branches.get(index);
    branch.detail = branch.hasDetail ? SagaStore.Detail.read(in, saga, index) : null;
  }
}
