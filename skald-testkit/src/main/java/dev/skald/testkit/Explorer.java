package dev.skald.testkit;

import dev.skald.api.App;
import dev.skald.core.port.Settings;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Fault;
import dev.skald.testkit.cluster.Layout;
import java.util.EnumSet;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs scenarios under faults, on a node for each copy. It comes from {@link Sim#withReplicas}. */
public final class Explorer {
  private static final int SHARDS = 3;

  /** Small, so that a short scenario also meets checkpoints and snapshots. */
  private static final Settings CRAMPED = new Settings(Settings.DEFAULT.retention(), 8 << 10, 64);

  private final int replicas;

  Explorer(int replicas) {
    if (replicas != 3 && replicas != 5) {
      throw new IllegalArgumentException("A shard has 3 or 5 replicas, not " + replicas);
    }
    this.replicas = replicas;
  }

  /** As {@link Sim#explore}, with this number of copies. */
  public void explore(int seeds, Supplier<App> app, Sim.Scenario scenario) {
    if (seeds < 1) {
      throw new IllegalArgumentException("Explore at least one seed, not " + seeds);
    }
    for (long seed = 1; seed <= seeds; seed++) {
      run(seed, app.get(), scenario, null);
    }
  }

  /** As {@link Sim#replay}, with this number of copies. */
  public void replay(long seed, Supplier<App> app, Sim.Scenario scenario) {
    run(seed, app.get(), scenario, System.out::println);
  }

  void run(long seed, App app, Sim.Scenario scenario, @Nullable Consumer<String> reader) {
    Layout layout = new Layout(replicas, 1, SHARDS, CRAMPED).withCopies(replicas);
    Cluster cluster = new Cluster(app, layout, seed, reader);
    try {
      Sim sim = new Sim(cluster, faults());
      scenario.run(sim);
      sim.settle();
    } catch (Exception | AssertionError e) {
      String explorer = replicas == 3 ? "Sim" : "Sim.withReplicas(" + replicas + ")";
      throw new AssertionError(
          "Seed %d failed; %s.replay(%d, ...) repeats it with a trace. %s"
              .formatted(seed, explorer, seed, e),
          e);
    }
  }

  private static Set<Fault> faults() {
    Set<Fault> faults = EnumSet.allOf(Fault.class);
    // A wrong clock may rightly delay a deadline by a day, which few scenarios would expect.
    faults.removeIf(fault -> fault.spoilsAClock() || fault.reshapes());
    // These stage cases of the restart guard, and test nothing of an application's.
    faults.remove(Fault.LOST_STORE_AND_OLD_DISK);
    faults.remove(Fault.FORGOTTEN_ACKNOWLEDGEMENT);
    return faults;
  }
}
