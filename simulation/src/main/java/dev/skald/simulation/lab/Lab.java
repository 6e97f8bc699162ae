package dev.skald.simulation.lab;

import static java.util.Objects.requireNonNull;

import dev.skald.api.App;
import dev.skald.api.Service;
import dev.skald.testkit.cluster.Timeline;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The application, and its handlers' window on the run that this thread is in: the true time, and
 * counts that no rollback undoes. Real handlers have no such thing.
 */
public final class Lab {
  private static final ThreadLocal<Lab> CURRENT = new ThreadLocal<>();

  private Timeline time;
  private final Map<String, Integer> runs = new HashMap<>();
  private final Set<String> mended = new HashSet<>();

  private Lab(Timeline time) {
    this.time = time;
  }

  /** Adds the lab's objects, sagas and services to an application that has Tidewell's payments. */
  public static App addTo(App app, Service<Post> post, Service<Till> till, Service<Kiosk> kiosk) {
    return app.object("tape", new Tape(List.of()))
        .object("relay", new Relay(Map.of(), Map.of(), List.of()))
        .object("account", new Account(0))
        .object("desk", new Desk(List.of()))
        .object("alarm", new Alarm(Map.of(), 0, List.of()))
        .object("procession", new Procession(0, 0, List.of()))
        .object("metronome", new Metronome(0, 0, 0, List.of()))
        .object("shelf", new Shelf(0))
        .object("gate", new Gate(List.of()))
        .object("purse", new Purse(List.of()))
        .saga(Sale.SAGA)
        .saga(Alarm.Snooze.SAGA)
        .saga(Challenge.SAGA)
        .saga(Trip.DIRECT)
        .saga(Trip.APPROVED)
        .saga(Tour.STOP)
        .saga(Tour.SAGA)
        .saga(Bill.FIRST)
        .saga(Bill.SECOND)
        .saga(Till.SAGA)
        .saga(Kiosk.SAGA)
        .service(kiosk)
        .service(post)
        .service(till)
        .addToFeed("account")
        .addToFeed("shelf")
        .addToFeed(Trip.DIRECT.name())
        .addToFeed(Tour.STOP.name());
  }

  /** Starts a new run on this thread. */
  public static void open(Timeline time) {
    CURRENT.set(new Lab(time));
  }

  /** Goes on with this thread's run in another cluster. */
  public static void moveTo(Timeline time) {
    current().time = time;
  }

  /** How often a handler with the flaw of that tag has run. */
  public static int runs(String tag) {
    return current().runs.getOrDefault(tag, 0);
  }

  /** Ends the flaw of that tag, as a new build would. */
  public static void mend(String tag) {
    current().mended.add(tag);
  }

  /** Counts a run, and says whether a flaw that lasts for {@code times} runs strikes in it. */
  static boolean strikes(String tag, int times) {
    return current().runs.merge(tag, 1, Integer::sum) <= times && !current().mended.contains(tag);
  }

  /** So many characters that don't compress, to fill logs and batches. */
  public static String padding(int length) {
    byte[] noise = new byte[length * 3 / 4];
    new SplittableRandom(time().micros() + length).nextBytes(noise);
    return Base64.getEncoder().encodeToString(noise);
  }

  static Timeline time() {
    return current().time;
  }

  static <T> List<T> with(List<T> list, T last) {
    List<T> more = new ArrayList<>(list);
    more.add(last);
    return more;
  }

  /** A sorted copy in which {@code key} has that value, or is absent if it is null. */
  static <V> Map<String, V> with(Map<String, V> map, String key, @Nullable V value) {
    Map<String, V> changed = new TreeMap<>(map);
    changed.compute(key, (same, old) -> value);
    return changed;
  }

  private static Lab current() {
    return requireNonNull(CURRENT.get(), "no run is open on this thread");
  }
}
