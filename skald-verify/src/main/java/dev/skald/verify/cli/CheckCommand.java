package dev.skald.verify.cli;

import dev.skald.verify.audit.Audit;
import dev.skald.verify.audit.Findings;
import dev.skald.verify.audit.Ledger;
import dev.skald.verify.cluster.ProviderControl;
import dev.skald.verify.figures.Scorecard;
import dev.skald.verify.figures.Series;
import dev.skald.verify.figures.Span;
import dev.skald.verify.figures.Timeline;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.History;
import dev.skald.verify.http.Reader;
import dev.skald.verify.trial.Checking;
import dev.skald.verify.trial.MixedLoad;
import dev.skald.verify.trial.Trial;
import dev.skald.verify.trial.Verdict;
import java.io.PrintStream;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code skald verify check}. */
@Command(
    name = "check",
    description = "Checks all of a run's histories against the cluster and the provider.")
final class CheckCommand extends Checking {
  private static final int GAPS_SHOWN = 40;
  private static final long NOTABLE_GAP_MICROS = 500_000;

  @Mixin private RemoteOptions remote = new RemoteOptions();

  @Option(
      names = "--provider",
      required = true,
      split = ",",
      paramLabel = "URL",
      description = "The payment simulator's URL, or that of each of its machines.")
  private List<URI> providers = new ArrayList<>();

  @Option(names = "--patience", description = "Seconds to wait for work to end (default: 90).")
  private long patience = Trial.PATIENCE.toSeconds();

  @Option(names = "--audit-one-in", description = "Reads back only a sample (default: 1, all).")
  private int oneIn = 1;

  @Option(
      names = "--finished-percent",
      description = "A target for the share of all checkouts that finish (default: none).")
  private double finishedPercent;

  @Parameters(arity = "1..*", paramLabel = "DIR", description = "Folders that hold the histories.")
  private List<Path> folders = new ArrayList<>();

  @Override
  protected Verdict run(PrintStream out) {
    History history = new History(folders);
    List<ProviderControl> machines = providers.stream().map(ProviderControl::new).toList();
    machines.forEach(ProviderControl::summary);
    AtomicBoolean quiet = new AtomicBoolean(true);
    Supplier<Ledger> ledger =
        () -> {
          quiet.set(ProviderControl.awaitQuiet(machines));
          return ProviderControl.ledgerNow(machines);
        };
    Timeline timeline = new Timeline();
    Audit.Options options = new Audit.Options(Duration.ofSeconds(patience), oneIn, false);
    Findings findings;
    try (Reader reader = new Reader(remote.target(), Trial.threads())) {
      findings = new Audit(reader::get, options, timeline).run(history, ledger);
    }
    Scorecard card = new Scorecard();
    MixedLoad.describe(timeline, card);
    listWaits("Checkouts", timeline.series("checkout"), card);
    if (finishedPercent > 0) {
      Series checkouts = timeline.series("checkout");
      card.atLeast("finished", checkouts.finishedPercent(checkouts.span()), "%", finishedPercent);
    }
    listWaits("Events", timeline.series("events"), card);
    timeline.gaps().forEach((client, writes) -> listGaps(client, writes, card));
    if (!quiet.get()) {
      card.print(out); // The waits stand, though money that still moves can't be audited.
      throw new IllegalStateException(ProviderControl.STILL_CALLED);
    }
    return Verdict.announce(findings, card, out);
  }

  private static void listWaits(String what, Series series, Scorecard card) {
    card.heading(what + " by each client's own clock, all clients together");
    for (int from = 0; from < series.span().to(); from += 10) {
      Span span = new Span(from, from + 10);
      card.note(
          "from %4d s: %8s a second finished (%s%% of those sent), p50 %s ms, p99 %s ms"
              .formatted(
                  from,
                  Scorecard.number(series.finishedRate(span)),
                  Scorecard.number(series.finishedPercent(span)),
                  Scorecard.number(series.waitMillis(span, 50)),
                  Scorecard.number(series.waitMillis(span, 99))));
    }
  }

  /** Lists the longest writes that don't overlap a longer one: about one for each fault. */
  private static void listGaps(String client, List<ProbeWrite> writes, Scorecard card) {
    List<ProbeWrite> longest = new ArrayList<>();
    writes.sort(Comparator.comparingLong(write -> write.began() - write.ended()));
    for (ProbeWrite write : writes) {
      if (longest.size() < GAPS_SHOWN
          && (longest.isEmpty() || write.ended() - write.began() > NOTABLE_GAP_MICROS)
          && longest.stream()
              .allMatch(other -> other.ended() < write.began() || write.ended() < other.began())) {
        longest.add(write);
      }
    }
    longest.sort(Comparator.comparingLong(ProbeWrite::began));
    card.heading("Longest gaps in service for " + client);
    for (ProbeWrite write : longest) {
      card.figure(
          "at %.1f s".formatted(write.began() / 1e6), (write.ended() - write.began()) / 1e3, "ms");
    }
  }
}
