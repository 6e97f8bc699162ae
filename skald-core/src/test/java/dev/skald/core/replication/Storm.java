package dev.skald.core.replication;

import dev.skald.core.port.Position;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** Random faults and proposals for one group, followed by calm in which it must recover. */
final class Storm {
  private static final long MILLIS = 40_000;

  private final Group group;
  private final SplittableRandom random;
  private final Machine.Backup[] backups;
  private final int size;
  private final int largePayload;
  private final int faultGapMillis;

  /**
   * Whether any number of stores and logs go missing, in place of as many old disks as are borne.
   */
  private final boolean losesFiles;

  private boolean raging = true;

  private Storm(int size, long seed, boolean losesFiles) {
    this.size = size;
    backups = new Machine.Backup[size];
    this.losesFiles = losesFiles;
    group = new Group(size, seed);
    random = group.random.split();
    group.badLuck = pick(0, 1, 5, 20, 50) / 1000.0;
    group.checkpointEvery = pick(1, 10, 100, 100_000);
    group.retainedEntries = pick(0, 20, 100_000);
    group.pinnedEntries = pick(0, 200);
    group.entryOverhead = pick(0, 100_000);
    group.snapshotBytes = pick(100, 100, 600_000);
    group.linkMicros = pick(100, 2000, 20_000);
    largePayload = pick(8, 8, 300_000);
    faultGapMillis = pick(300, 1200, 3000);
    for (int node = 0; node < size; node++) {
      group.machine(node).diskMicros = pick(300, 3000, 20_000);
      backups[node] = group.machine(node).backUp();
      group.start(node);
    }
  }

  static Group run(int size, long seed, boolean losesFiles) {
    try {
      return new Storm(size, seed, losesFiles).rage();
    } catch (RuntimeException | AssertionError e) {
      throw new AssertionError("seed " + seed + ": " + e, e);
    }
  }

  private Group rage() {
    propose();
    fault();
    group.pass(MILLIS);
    raging = false;
    group.badLuck = 0;
    mend();
    group.pass(5000);
    awaitLevel();
    group.pass(1000);
    group.commit(3, 8);
    group.await(1000, group::level);
    group.await(15_000, () -> group.runs().stream().allMatch(run -> run.store.openTransfers == 0));
    return group;
  }

  /**
   * Every group has 15 s. A larger group commits more, and a slow disk that must save a checkpoint
   * at every entry applies only 80 a second. It may take 15 s more, if it never rests.
   */
  private void awaitLevel() {
    boolean level = group.runUntil(15_000, group::level);
    for (int i = 0; i < 50 && !level && size > 3 && group.checkpointEvery == 1; i++) {
      Map<Run, Position> behind =
          group.runs().stream()
              .filter(run -> run.applied.index() < group.committed())
              .collect(Collectors.toMap(run -> run, run -> run.store.position()));
      level = group.runUntil(300, group::level);
      if (behind.keySet().stream().allMatch(run -> behind.get(run).equals(run.store.position()))) {
        break;
      }
    }
    group.await(0, group::level);
  }

  private void propose() {
    if (!raging) {
      return;
    }
    for (Run run : group.runs()) {
      if (run.leads() && run.pausedUntil <= group.micros()) {
        run.read();
        for (int left = pick(0, 1, 1, 1, 5); left > 0; left--) {
          run.propose(random.nextInt(20) == 0 ? largePayload : 8);
        }
      }
    }
    group.after(1 + random.nextInt(40), this::propose);
  }

  private void fault() {
    if (!raging) {
      return;
    }
    Run leader = group.leader();
    int node = leader != null && random.nextBoolean() ? leader.node : random.nextInt(size);
    int other = random.nextInt(size);
    Run run = group.run(node);
    switch (random.nextInt(20)) {
      case 0, 1, 2, 3, 4 -> mend();
      case 5 -> group.isolate(node);
      case 6 -> group.cut[node][other] = true;
      case 7 ->
          backups[node] = random.nextInt(3) == 0 ? Machine.Backup.empty() : run.machine.backUp();
      case 8 -> run.run(() -> run.replica.transferTo(other));
      case 9 ->
          run.run(random.nextBoolean() ? run.replica::stepDown : () -> run.replica.suspect(other));
      case 10 -> run.pausedUntil = group.micros() + random.nextInt(2_000_000);
      case 11 -> run.backlogged = true;
      case 12 -> run.machine.diskStuck = true;
      case 13 -> run.machine.diskFull = true;
      case 14 -> group.spec.nodes().forEach(this::crash);
      case 15, 16 -> crash(node);
      default -> {
        crash(node);
        if (losesFiles) {
          loseFile(run.machine, backups[node]);
        } else if (group.runs().stream()
                .filter(peer -> peer.node != node && peer.machine.recovering)
                .count()
            < mostBadDisks()) {
          run.machine.restore(backups[node]);
        }
      }
    }
    group.after(random.nextInt(faultGapMillis), this::fault);
  }

  private int mostBadDisks() {
    return group.spec.quorum() - 1;
  }

  private void loseFile(Machine machine, Machine.Backup older) {
    if (machine.missing == null) {
      switch (random.nextInt(4)) {
        case 0 -> machine.loseStore(MemoryStore.Contents.EMPTY);
        case 1 -> machine.loseStore(older.store());
        case 2 -> machine.rollBackLog(older.log());
        default -> machine.loseLog();
      }
    }
  }

  /** The losses that are borne must heal by themselves, so files return only after more. */
  private void putFilesBack() {
    List<Run> waiting =
        group.runs().stream()
            .filter(run -> run.machine.missing != null || run.machine.recovering)
            .toList();
    for (Run run : waiting) {
      if (run.machine.missing != null && waiting.size() > mostBadDisks()) {
        crash(run.node);
        run.machine.missing.run();
        run.machine.missing = null;
      }
    }
  }

  private void crash(int node) {
    if (!group.run(node).dead) {
      group.kill(node);
      group.after(random.nextInt(pick(10, 800)), () -> group.start(node));
    }
  }

  private void mend() {
    group.heal();
    putFilesBack();
    for (Run run : group.runs()) {
      run.backlogged = false;
      run.machine.diskFull = false;
      run.machine.diskStuck = false;
    }
  }

  private int pick(int... choices) {
    return choices[random.nextInt(choices.length)];
  }
}
