package dev.skald.verify.trial;

import dev.skald.verify.audit.Findings;
import dev.skald.verify.cluster.Fault;
import dev.skald.verify.cluster.LocalCluster;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Timeline;
import dev.skald.verify.http.Pause;
import dev.skald.verify.load.Engine;
import java.io.PrintStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * Mixed load and a troubled provider, while faults strike one after another.
 *
 * @param rate checkouts a second
 * @param seconds about how long each fault lasts
 * @param gapTargetMillis the longest gap in service to accept while a majority is in touch
 */
public record FaultRun(
    List<Fault> faults, double rate, double seconds, double gapTargetMillis, long seed) {
  private static final double CALM_SECONDS = 2;

  private static final Map<String, Number> TROUBLED =
      Map.of(
          "latencyMedianMs", 50,
          "latencyP99Ms", 500,
          "conflictShare", 0.01,
          "failBeforeShare", 0.01,
          "failAfterShare", 0.01,
          "lostReplyShare", 0.01,
          "lateShare", 0.005,
          "lateMs", 5000);

  private record Episode(Fault fault, String name, long began, long mended, long ended) {}

  public Verdict run(Trial trial, PrintStream out) {
    LocalCluster cluster = trial.cluster();
    Engine engine = trial.engine();
    SplittableRandom random = new SplittableRandom(seed);
    cluster.provider().set(TROUBLED);
    MixedLoad.start(engine, rate, (int) ((faults.size() + 1) * (seconds + 5)), true);
    Pause.seconds(2 * CALM_SECONDS);
    List<Episode> episodes = new ArrayList<>();
    for (Fault fault : faults) {
      int node = random.nextInt(fault.suitsRouters() ? cluster.size() : cluster.founders());
      String name = fault + (fault == Fault.KILL_ALL ? "" : " " + cluster.node(node).name());
      long began = engine.now();
      out.printf("%6.1f s  %-18s", began / 1e6, name);
      out.flush();
      fault.inflict(cluster, node, seconds * random.nextDouble(0.75, 1.25));
      long mended = engine.now();
      boolean healthy = trial.mend();
      out.printf(
          "ended at %.1f s; %s %.1f s later%n",
          mended / 1e6, healthy ? "healthy" : "NOT healthy", (engine.now() - mended) / 1e6);
      Pause.seconds(CALM_SECONDS);
      // A gap that runs on past the last fault has no other to be blamed on.
      boolean last = !healthy || episodes.size() == faults.size() - 1;
      episodes.add(new Episode(fault, name, began, mended, last ? Long.MAX_VALUE : engine.now()));
      if (!healthy) {
        break;
      }
    }
    out.println("Auditing");
    Findings findings = trial.audit(1, false);
    Scorecard card = new Scorecard();
    MixedLoad.describe(trial.timeline(), card);
    card.heading("Longest gap in service");
    episodes.forEach(episode -> score(episode, trial.timeline(), card));
    return Verdict.announce(findings, card, out);
  }

  private void score(Episode episode, Timeline timeline, Scorecard card) {
    double gap = timeline.longestGapMillis(episode.began, episode.ended);
    double afterwards = timeline.longestGapMillis(episode.mended, episode.ended);
    String name = "%-18s (%,.0f ms after it ended)".formatted(episode.name, afterwards);
    if (episode.fault.leavesMajority() && gapTargetMillis > 0) {
      card.atMost(name, gap, "ms", gapTargetMillis);
    } else {
      card.figure(name, gap, "ms");
    }
  }
}
