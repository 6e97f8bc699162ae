package dev.skald.verify.figures;

import dev.skald.verify.audit.Audit;
import dev.skald.verify.history.Entry;
import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Entry.Checkout;
import dev.skald.verify.history.Entry.Header;
import dev.skald.verify.history.Entry.ProbeWrite;
import dev.skald.verify.history.Entry.Timed;
import dev.skald.verify.history.Names;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Every figure that comes from histories. */
public final class Timeline implements Audit.Listener {
  /** The series of reminders' firings, whose waits are their lateness by the cluster's clocks. */
  public static final String FIRED = "reminders fired";

  /** Quicker writes are not kept as gaps. */
  private static final long SHORTEST_GAP_MICROS = 20_000;

  private final Map<String, Series> series = new HashMap<>();
  private final Map<String, List<ProbeWrite>> gaps = new TreeMap<>();
  private long epochMillis;

  public Series series(String label) {
    return series.computeIfAbsent(label, unused -> new Series());
  }

  /** Each client's slow probe writes. */
  public Map<String, List<ProbeWrite>> gaps() {
    return gaps;
  }

  /**
   * The longest probe write in a stretch of one client's run. One that crosses an edge counts in
   * full where its middle lies, and elsewhere only for its part.
   */
  public double longestGapMillis(long fromMicros, long toMicros) {
    return gaps.values().stream()
            .flatMap(List::stream)
            .mapToLong(write -> share(write, fromMicros, toMicros))
            .reduce(SHORTEST_GAP_MICROS, Math::max)
        / 1000.0;
  }

  private static long share(ProbeWrite write, long from, long to) {
    long middle = (write.began() + write.ended()) / 2;
    return middle >= from && middle < to
        ? write.ended() - write.began()
        : Math.min(write.ended(), to) - Math.max(write.began(), from);
  }

  @Override
  public void entry(Names names, Entry entry) {
    switch (entry) {
      case Header header -> epochMillis = header.epochMillis();
      case Calls calls -> {
        int sent = calls.keys().length;
        int acknowledged = count(calls, Calls.ACKNOWLEDGED);
        Series to = series(calls.label());
        to.offered(calls.intended(), sent, sent - acknowledged, count(calls, Calls.REFUSED));
        to.finished(
            calls.intended(), calls.ended(), calls.ended() - calls.intended(), acknowledged);
      }
      case Timed timed -> {
        int missed = timed.answered() ? 0 : 1;
        Series to = series(timed.label());
        to.offered(timed.intended(), 1, missed, 0);
        to.finished(timed.intended(), timed.ended(), timed.ended() - timed.intended(), 1 - missed);
      }
      case ProbeWrite write when write.ended() - write.began() > SHORTEST_GAP_MICROS ->
          gaps.computeIfAbsent(names.client(), unused -> new ArrayList<>()).add(write);
      default -> {}
    }
  }

  private static int count(Calls calls, char outcome) {
    return (int) calls.outcomes().chars().filter(letter -> letter == outcome).count();
  }

  @Override
  public void checkout(Checkout checkout, boolean finished, long providerMicros) {
    Series to = series(checkout.label());
    boolean refused = !finished && checkout.seen().isEmpty() && !checkout.uncertain();
    to.offered(checkout.intended(), 1, finished ? 0 : 1, refused ? 1 : 0);
    if (finished) {
      long wait = checkout.ended() - checkout.intended() - providerMicros;
      to.finished(checkout.intended(), checkout.ended(), wait, checkout.weight());
    }
  }

  @Override
  public void reminder(long dueAt, long firedAt) {
    long due = 1000 * Math.max(0, dueAt - epochMillis);
    long late = 1000 * (firedAt - dueAt);
    series(FIRED).offered(due, 1, 0, 0);
    series(FIRED).finished(due, due + late, late, 1);
  }
}
