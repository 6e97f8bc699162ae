package dev.skald.core.context;

import dev.skald.core.backup.Nonces;
import dev.skald.core.backup.Restoration;
import dev.skald.core.deploy.Agreement;
import dev.skald.core.model.Address;
import dev.skald.core.model.Catalog;
import dev.skald.core.model.ServiceModel;
import dev.skald.core.port.Observer;
import java.util.function.Supplier;

/**
 * A {@link BatchContext} with the application added, which is all that objects and sagas are given.
 * They can't reach the node or the cluster through it.
 */
public sealed class TurnContext extends BatchContext permits Context {
  /** How long a call that may be a repeat is tried, however old the backup. */
  private static final long REPEAT_MILLIS = 600_000;

  public final Catalog catalog;
  public final SlowCode slowCode;
  public final Observer observer;
  public final Counters counters;
  public final Pauses pauses;
  public final UserCode user;

  private final Supplier<Agreement> agreement;
  private Restoration restoration;

  public TurnContext(
      Replica replica,
      Catalog catalog,
      Supplier<Agreement> agreement,
      SlowCode slowCode,
      Observer observer,
      Counters counters) {
    super(replica);
    this.catalog = catalog;
    this.agreement = agreement;
    this.slowCode = slowCode;
    this.observer = observer;
    this.counters = counters;
    restoration = Restoration.load(rows);
    pauses = new Pauses(rows, slowCode, time::now);
    user =
        new UserCode(
            loop, slice, rows, stalledWork, counters, slowCode, pauses, this::afterEventualCommit);
  }

  /** Which parts of the application every node has, as far as this one knows. */
  public Agreement agreement() {
    return agreement.get();
  }

  public Restoration restoration() {
    return restoration;
  }

  /** Lets outside calls go on, if they have been held since a restore. */
  public void releaseCalls() {
    restoration = restoration.release(rows, now());
    nonces.release(restoration.backupAt(), passed(), now());
  }

  /** Lets a released shard also make the calls whose first keys can't be known. */
  public void acceptNewKeys() {
    restoration = restoration.acceptNewKeys(rows, now());
    nonces.acceptNewKeys();
  }

  /** See {@link Nonces#unsureAt}. */
  public long unsureAt() {
    return nonces.unsureAt(restoration.backupAt(), passed(), now());
  }

  /**
   * The {@link Nonces#unsureAt} for what some work leads to: its own if it has one, and otherwise a
   * mark if the cluster that was backed up may have done that work too.
   */
  public long unsureAt(long own, long beganAt) {
    return own == 0 && restoration.covers(beganAt) ? markOf(beganAt) : own;
  }

  /** See {@link Restoration#markOf}. */
  public long markOf(long beganAt) {
    return Restoration.markOf(beganAt);
  }

  /**
   * Since when the cluster that was backed up counts as having perhaps made a call that is asked
   * for now, or 0 if it can't have.
   *
   * @param beganAt when its saga started, or its turn ran
   * @param fromSecret whether its key comes from {@link #nonce}, and not from chance
   * @param unsureAt its request's {@link Nonces#unsureAt}
   */
  public long doubtedSince(String service, long beganAt, boolean fromSecret, long unsureAt) {
    long askedAt = unsureAt == 0 ? beganAt : Math.min(beganAt, Math.abs(unsureAt));
    if (restoration.covers(askedAt)) {
      return restoration.doubtedSince(askedAt);
    }
    ServiceModel model = catalog.service(service);
    long oldest = model == null ? 0 : model.oldestKeyMillis();
    // A later link of the backup's work. The old cluster was as far ahead as the backup was old.
    if (unsureAt < 0 && restoration.releasedAt() - restoration.backupAt() >= oldest) {
      return restoration.backupAt();
    }
    if (!fromSecret || (unsureAt <= 0 && !restoration.covers(beganAt - retentionMillis()))) {
      return 0;
    }
    // A repeat's key may be as old as the backup. But nothing tells it from a new purchase, which
    // must be sent, so the date leaves it a little time. The hold counts against that.
    long date =
        unsureAt <= 0
            ? passed() - Math.max(0, oldest - REPEAT_MILLIS)
            : askedAt - Math.max(oldest / 4 * 3, oldest - REPEAT_MILLIS);
    return Math.max(restoration.backupAt(), date);
  }

  /** Records a span of a traced saga, if {@code trace} is not empty. */
  public void span(String trace, String name, Address address, String outcome, long from) {
    long to = now();
    if (!trace.isEmpty()) {
      afterEventualCommit(() -> observer.span(trace, name, address.toString(), outcome, from, to));
    }
  }
}
