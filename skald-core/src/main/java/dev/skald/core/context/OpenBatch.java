package dev.skald.core.context;

import dev.skald.core.memory.Budget;
import dev.skald.core.port.Loop;
import dev.skald.core.port.Settings;
import dev.skald.core.scheduler.WorkClass;
import dev.skald.core.state.Rows;
import java.util.ArrayList;
import java.util.List;

/**
 * The batch that a leader is filling. It holds back the batch's outputs, says what the batch has
 * room for, and alone decides when it is to be committed.
 */
public final class OpenBatch {
  /** A batch takes no more work beyond this size. One more turn can add some megabytes. */
  private static final int MAX_BYTES = 2 << 20;

  /** New work stops here, so that an undo finds room even while commits are slow. */
  private static final int NEW_WORK_BYTES = MAX_BYTES / 2;

  /** Bulk work stops here, so that new work finds room too. */
  private static final int BULK_BYTES = NEW_WORK_BYTES / 2;

  /**
   * On a host that is short of CPU, bulk work stops here in a batch that is awaited. Most of its
   * cost falls on followers and stores, where the scheduler can't charge it. That slows commits,
   * and so slows it. See journal/the-whole-peak.md.
   */
  private static final int SHARED_BULK_BYTES = 128 << 10;

  /**
   * While turns are waiting for the loop, a batch stays open for up to this long. A busy loop would
   * otherwise make many small commits, just when it can least afford them.
   */
  private static final long FILL_NANOS = 10_000_000;

  /** The work in a batch of this size costs several times as much as a commit does by itself. */
  private static final int WORTHWHILE_BYTES = 64 << 10;

  /** Commits are {@link #flowing} after this many that were awaited, with no lull among them. */
  private static final int FLOWING_COMMITS = 16;

  private static final int LULL_TICKS = 10;

  /** Answers are copied into frames at the commit, so one batch takes only so much of them. */
  public final int maxAnswerBytes;

  private final Loop loop;
  private final Rows rows;
  private List<Runnable> outputs = new ArrayList<>();
  private long answerBytes;

  /** It is charged for this batch, and for the one before until that commits. */
  private final Budget.Account memory;

  private long sealedBytes;
  private long openedAt;
  private boolean awaited;
  private boolean bulkOverdue;

  /** Whether, at the last tick, it already had something in it that must not wait longer. */
  private boolean stale;

  /** How much of its {@link #extent} may wait for as long as commits are {@link #flowing}. */
  private long housekeeping;

  private int commitsSinceLull;
  private int ticksSinceAwaited;
  private final CommitSpacing spacing;

  OpenBatch(Loop loop, Rows rows, Settings settings, Budget.Account memory) {
    this.memory = memory;
    // The checkpoint size stands in for this replica's share of the node's memory.
    maxAnswerBytes = Math.clamp(settings.checkpointBytes(), 2 << 20, 16 << 20);
    this.loop = loop;
    this.rows = rows;
    spacing = new CommitSpacing(loop);
    openedAt = loop.nanos();
  }

  /** Holds an output that somebody is waiting for, until all that has been done is committed. */
  public void afterCommit(Runnable output) {
    outputs.add(output);
    awaited = true;
  }

  /** Holds an output that nobody is waiting for, and lets the commit take its time. */
  public void afterEventualCommit(Runnable output) {
    outputs.add(output);
  }

  /** Holds an output that is housekeeping, so that it shares the writes of the next commit's. */
  public void alongside(Runnable output) {
    outputs.add(output);
    housekeeping++;
  }

  /** Grows with all that is put in it. */
  public long extent() {
    return rows.weight() + outputs.size();
  }

  /** What has been put in it since it had that {@link #extent} is worth no commit of its own. */
  public void isHousekeepingSince(long earlier) {
    housekeeping += extent() - earlier;
  }

  /** Whether awaited commits come so steadily that housekeeping can wait for them. */
  public boolean flowing() {
    return commitsSinceLull >= FLOWING_COMMITS;
  }

  /** Somebody is waiting for the commit itself, though it lets nothing out. */
  public void await() {
    awaited = true;
  }

  /** Counts an answer that will be sent at the commit. */
  public void addAnswer(int bytes) {
    answerBytes += bytes;
  }

  public boolean hasRoomForAnswers() {
    return answerBytes < maxAnswerBytes;
  }

  public boolean hasRoomFor(WorkClass work) {
    return hasRoomFor(work, rows.weight());
  }

  /** A wide saga's row could fill a batch by itself, though each further change adds little. */
  private boolean hasRoomFor(WorkClass work, long weight) {
    int most =
        work == WorkClass.BULK ? BULK_BYTES : work == WorkClass.NEW ? NEW_WORK_BYTES : MAX_BYTES;
    return weight - rows.heaviest() < most && hasRoomForAnswers();
  }

  /** Whether both the batch and the node have room for another turn. */
  public boolean takes(WorkClass work) {
    long weight = rows.weight();
    memory.hold(sealedBytes + weight + answerBytes);
    return hasRoomFor(work, weight)
        && !(work == WorkClass.BULK && bulkYields(weight))
        && memory.pollForRoom();
  }

  private boolean bulkYields(long weight) {
    return weight >= SHARED_BULK_BYTES && awaited && !bulkOverdue && spacing.isShortOfCpu();
  }

  /** Bulk work that is overdue may fill its whole part of each batch. */
  public void setBulkOverdue(boolean overdue) {
    bulkOverdue = overdue;
  }

  /** Tells the node what the turns so far have taken. */
  public void charge() {
    memory.hold(sealedBytes + rows.weight() + answerBytes);
  }

  /** The batch before this one has committed. */
  public void committed() {
    spacing.committed(ageNanos(), awaited);
    sealedBytes = 0;
    charge();
  }

  public boolean isEmpty() {
    return outputs.isEmpty() && rows.weight() == 0;
  }

  public void tick() {
    commitsSinceLull = ++ticksSinceAwaited > LULL_TICKS ? 0 : commitsSinceLull;
    stale = flowing() ? extent() > housekeeping : !isEmpty();
  }

  /**
   * Whether to commit it, if no other commit is under way. That is at once if it is full or
   * awaited, and otherwise at the next tick. {@code turnsWait} says that the last round ended with
   * work left that a client is waiting for.
   */
  public boolean due(boolean turnsWait) {
    // A group's first answers await nothing, yet only a commit frees the room for its others.
    if (!hasRoomFor(WorkClass.NEW) || (answerBytes > 0 && !memory.hasRoom())) {
      return true;
    }
    return (awaited || (stale && !isEmpty()) || !hasRoomFor(WorkClass.BULK))
        && !(turnsWait && ageNanos() < FILL_NANOS);
  }

  /** Whether it should stay open a little longer, though it is {@link #due}, to save the CPU. */
  public boolean gathers() {
    return rows.weight() + answerBytes < WORTHWHILE_BYTES
        && memory.hasRoom()
        && spacing.holds(ageNanos());
  }

  /** How long it has been open. Under load, that is the wait for the commit before it. */
  public long ageNanos() {
    return loop.nanos() - openedAt;
  }

  /** Hands over the outputs of the batch that is being sealed, and begins the next. */
  public List<Runnable> takeOutputs() {
    List<Runnable> held = outputs;
    outputs = new ArrayList<>(held.size());
    sealedBytes = rows.weight() + answerBytes;
    memory.hold(sealedBytes);
    answerBytes = housekeeping = 0;
    if (awaited) {
      commitsSinceLull = Math.min(FLOWING_COMMITS, commitsSinceLull + 1);
      ticksSinceAwaited = 0;
    }
    awaited = stale = false;
    openedAt = loop.nanos();
    return held;
  }
}
