package dev.skald.core.context;

import dev.skald.core.identity.CallKey;
import dev.skald.core.metrics.Counters;
import dev.skald.core.port.Observer;
import dev.skald.core.usercode.Pauses;
import dev.skald.core.usercode.SlowCode;
import dev.skald.core.usercode.UserCode;
import dev.skald.model.catalog.ActionModel;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.catalog.ServiceModel;
import dev.skald.model.deploy.Agreement;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * A {@link BatchContext} with the application added, which is all that objects and sagas are given.
 * They can't reach the node or the cluster through it.
 */
public sealed class TurnContext extends BatchContext permits Context {
  public final Catalog catalog;
  public final SlowCode slowCode;
  public final Observer observer;
  public final Observer.Durations durations;
  public final Counters counters;
  public final Pauses pauses;
  public final UserCode user;
  public final StateReaders states;

  private final Supplier<Agreement> agreement;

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
    durations = observer.durations();
    this.counters = counters;

    states = new StateReaders(rows);
    pauses = new Pauses(rows, slowCode, time::now);
    user =
        new UserCode(
            loop, slice, rows, stalledWork, counters, slowCode, pauses, this::afterEventualCommit);
  }

  /** Which parts of the application every node has, as far as this one knows. */
  public Agreement agreement() {
    return agreement.get();
  }

  /** Counts an outcome once it has committed, since a successor would otherwise count it again. */
  public void count(Counters.Count outcome) {
    afterEventualCommit(() -> counters.add(outcome, 1));
  }

  /** The same for the time that it took. */
  public void measure(int measure, long millis) {
    afterEventualCommit(() -> durations.add(measure, millis));
  }

  /** Records a span of a traced saga, if {@code trace} is not empty. */
  public void span(String trace, String name, Address address, String outcome, long from) {
    long to = now();
    if (!trace.isEmpty()) {
      afterEventualCommit(() -> observer.span(trace, name, address.toString(), outcome, from, to));
    }
  }

  /** The key of a call to that action if it only reads. */
  public @Nullable CallKey keyIfRead(String service, String action) {
    ServiceModel model = catalog.service(service);
    ActionModel called = model == null ? null : model.action(action);
    return called != null && called.onlyReads()
        ? names.ofUnnamedCall().with(CallKey.Status.ONLY_READS)
        : null;
  }
}
