package dev.skald.core.index;

import static java.util.Objects.requireNonNullElse;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.BatchContext;
import dev.skald.core.state.DueQueue;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Filing;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.Ranks;
import dev.skald.model.catalog.Term;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Notes the terms that each of a shard's objects and sagas has posted, and posts every change. So
 * taking an entry back needs neither the owner's earlier state nor the index's definition.
 */
public final class Postings {
  /**
   * @param dueAt when its owner expires, or is to be read again
   * @param failures how often in a row its owner could not be read
   */
  record Posted(List<Term> terms, long dueAt, int failures) implements Row {
    static final Posted NONE = new Posted(List.of(), Owners.NEVER, 0);

    static Posted read(Input in) {
      List<UnaryOperator<Term>> details =
          in.fields().get(Field.INDEX_TERMS, all -> all.list(Posted::readDetails));
      List<Term> terms = new ArrayList<>(in.list(Term::read));
      for (int i = 0; details != null && i < terms.size(); i++) {
        terms.set(i, details.get(i).apply(terms.get(i)));
      }
      return new Posted(terms, in.i64(), in.varint());
    }

    private static UnaryOperator<Term> readDetails(Input in) {
      String rank = in.string();
      Long amount = in.bool() ? in.i64() : null;
      return term -> term.with(rank, amount);
    }

    private static Output writeDetails(Output out, List<Term> terms) {
      out.varint(terms.size());
      for (Term term : terms) {
        Long amount = term.amount();
        out.string(term.rank()).bool(amount != null);
        if (amount != null) {
          out.i64(amount);
        }
      }
      return out;
    }

    /** Only an ended saga expires. */
    boolean isFinal() {
      return dueAt != Owners.NEVER && failures == 0;
    }

    @Override
    public void writeTo(Output out) {
      if (!terms.stream().allMatch(Term::isPlain)) {
        out.fields(Fields.NONE.with(Field.INDEX_TERMS, terms, Posted::writeDetails));
      }
      out.list(terms, term -> term.writeTo(out));
      out.i64(dueAt).varint(failures);
    }
  }

  private final BatchContext context;
  private final Outbox outbox;
  private final DueQueue timers;

  /** That of the {@link Fill}. */
  FillState fill = FillState.UNUSED;

  /** Told the type of an owner that has changed and can't be filed. */
  Consumer<String> doubt = type -> {};

  /** Told of an index in which the application's code has filed an owner. */
  Consumer<IndexModel> unseal = index -> {};

  public Postings(BatchContext context, Outbox outbox) {
    this.context = context;
    this.outbox = outbox;
    timers = context.newQueue(Table.INDEX_TIMER.key());
  }

  /** The owner has just these terms, from this batch until it expires. */
  public void set(Address owner, List<Term> terms, long expiresAt) {
    replace(owner, terms.isEmpty() ? Posted.NONE : new Posted(terms, dueTime(expiresAt), 0));
  }

  /** The same for an owner that this build has not just written. */
  public void set(Address owner, Filing filing, long expiresAt) {
    filing.byCode().forEach(unseal);
    set(owner, filing.terms(), expiresAt);
  }

  /** Whether giving the owner these terms would add an entry at a shard that is too far behind. */
  public boolean anyCongested(Address owner, List<Term> terms) {
    for (Term term : terms) {
      if (outbox.congested(term.hashFor(owner), Lane.EVENTS, false)
          && !of(owner).terms().contains(term)) {
        return true;
      }
    }
    return false;
  }

  /** A saga outlives its expiry after a raise of the retention, or if it ended in a gap. */
  private long dueTime(long expiresAt) {
    if (expiresAt == Owners.NEVER) {
      return expiresAt;
    }
    return expiresAt >= context.passed() ? expiresAt + 1 : context.forgetsAt(expiresAt);
  }

  /** The owner has changed, and can't be read. Its type's indexes don't answer until it can. */
  public void lose(Address owner, Failure cause) {
    if (of(owner).failures() == 0) {
      doubt.accept(owner.type());
    }
    fail(owner, List.of(), cause);
  }

  /** The owner can't be read. It has only those terms, and is stalled, until it can. */
  void fail(Address owner, List<Term> kept, Failure cause) {
    int failures = of(owner).failures() + 1;
    replace(owner, new Posted(kept, context.time.retryTime(failures), failures));
    context.stalledWork.report(
        owner, StalledWork.Kind.INDEX, "", cause.reason(), failures, Bytes.EMPTY);
  }

  /** Takes back the owner's entries in the indexes that are not whole. */
  void prepareFill(Address owner, List<Long> whole) {
    Posted posted = of(owner);
    List<Term> kept = posted.terms().stream().filter(term -> whole.contains(term.index())).toList();
    boolean gone = kept.isEmpty() && posted.failures() == 0;
    replace(owner, gone ? Posted.NONE : new Posted(kept, posted.dueAt(), posted.failures()));
  }

  Posted of(Address owner) {
    return requireNonNullElse(context.rows.get(keyOf(owner), Posted::read), Posted.NONE);
  }

  private void replace(Address owner, Posted next) {
    Posted last = of(owner);
    if (last.equals(next)) {
      return;
    }
    postDifference(owner, last, next, false);
    postDifference(owner, next, last, true);
    if (last.dueAt() != next.dueAt() && last.dueAt() != Owners.NEVER) {
      timers.remove(timerOf(owner, last));
    }
    if (last.dueAt() != next.dueAt() && next.dueAt() != Owners.NEVER) {
      timers.add(timerOf(owner, next), Row.Raw.EMPTY);
    }
    if (last.failures() > 0 && next.failures() == 0) {
      context.stalledWork.clear(owner, StalledWork.Kind.INDEX, "");
    }
    if (next.equals(Posted.NONE)) {
      context.rows.delete(keyOf(owner));
    } else if (last.equals(Posted.NONE)) {
      context.rows.insert(keyOf(owner), next);
    } else {
      context.rows.put(keyOf(owner), next);
    }
  }

  /** An entry whose amount alone has changed is replaced, so that its count never drops. */
  private void postDifference(Address owner, Posted these, Posted less, boolean present) {
    for (Term term : these.terms()) {
      boolean stays = less.terms().stream().anyMatch(term::hasPlaceOf);
      // Release 0.5.0 stored marks as terms, which have no entries.
      if (term.high() == 0 || (stays && (!present || less.terms().contains(term)))) {
        continue;
      }
      Ranks.Place place = new Ranks.Place(term.rank(), owner.key());
      post(owner, term.with("", null), place.forward(), present, term.amount());
      if (!stays && !term.rank().isEmpty()) {
        post(owner, term.reversed(), place.reversed(), present, null);
      }
    }
  }

  private void post(
      Address owner, Term term, String place, boolean present, @Nullable Long amount) {
    long deletedAt = present ? 0 : context.passed();
    outbox.post(
        new Envelope.IndexEntry(
            term.hashFor(owner), term, place, present, fill.history(), deletedAt, amount));
  }

  /** Entries can't be brought back, so none expires while the retention may have been raised. */
  @Nullable Address firstDue() {
    Key timer = timers.firstDue(context.passed());
    return timer == null || context.mayHaveMissedRaise() ? null : Address.read(timers.rest(timer));
  }

  private Key timerOf(Address owner, Posted posted) {
    return Key.of(owner.writeTo(timers.key(posted.dueAt())));
  }

  private static Key keyOf(Address owner) {
    return Key.of(Table.INDEX_POSTED.key(owner));
  }
}
