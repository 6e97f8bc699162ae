package dev.skald.core.leader;

import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Envelope.Surveyed.Part;
import dev.skald.core.channel.Loss;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.Context;
import dev.skald.core.journal.CounterpartyScan;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.saga.SagaEngine;
import dev.skald.core.saga.TornSagas;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Searches a shard for its side of what another has {@linkplain LostWrites lost}. It first reports
 * the steps that its objects took from that shard's sagas. It then lists its own sagas that dealt
 * with that shard. The shard that had the loss lists those that were under way, and had ever dealt
 * with another. A new leader begins an unfinished search again.
 */
final class LossSurveys {
  private static final int PAGE = 64;

  /** A saga's own shard knows whether it was lost, so steps are reported with a wide margin. */
  private static final long MARGIN_MILLIS = 10_000;

  /** Time for the replies that were only held up, so that their sagas are not listed. */
  private static final long SETTLING_MILLIS = 3000;

  private final Context context;
  private final Outbox outbox;
  private final Journal journal;
  private final SagaEngine sagas;
  private final List<Survey> surveys = new ArrayList<>();

  LossSurveys(Context context, Outbox outbox, Journal journal, SagaEngine sagas) {
    this.context = context;
    this.outbox = outbox;
    this.journal = journal;
    this.sagas = sagas;
    for (Key key : context.rows.keys(prefix(), Integer.MAX_VALUE)) {
      surveys.add(new Survey(Loss.read(key.from(prefix().size()))));
    }
  }

  private static Output prefix() {
    return Table.HISTORY.key().u8(1);
  }

  void begin(Loss loss) {
    Key key = Key.of(loss.writeTo(prefix()));
    // Whoever asks again may have lost the reports so far.
    surveys.removeIf(survey -> survey.loss.equals(loss));
    surveys.addFirst(new Survey(loss));
    context.rows.put(key, Row.Raw.EMPTY);
  }

  /** When a search goes on, or the end of time. */
  long nextDue() {
    return surveys.isEmpty()
        ? Long.MAX_VALUE
        : Math.max(context.passed(), surveys.getFirst().dueAt);
  }

  boolean hasWork() {
    return !surveys.isEmpty() && nextDue() <= context.passed();
  }

  void run() {
    while (hasWork() && context.hasRoom()) {
      surveys.getFirst().advance();
    }
  }

  private final class Survey {
    private final Loss loss;
    private final CounterpartyScan steps;
    private final CounterpartyScan entries;
    private final Queue<Address> unread = new ArrayDeque<>();
    private final Set<Address> others = new HashSet<>();
    private Part part = Part.STEPS;
    private long dueAt;

    /** The first saga that has not been queued, or null at the end. */
    private @Nullable Key cursor = Key.of(Table.SAGA.key());

    /** How far back the first unread saga's journal has been read. */
    private @Nullable Head place;

    Survey(Loss loss) {
      this.loss = loss;
      steps =
          new CounterpartyScan(
              context, journal, loss.since() - MARGIN_MILLIS, loss.until() + MARGIN_MILLIS);
      // A saga that went back may have lost its ending, which touches its steps of any age.
      entries =
          new CounterpartyScan(context, journal, isOwn() ? 0 : loss.earliestDate(), loss.until());
    }

    /** Whether this shard is, or was split from, the one that had the loss. */
    private boolean isOwn() {
      return loss.holds(context.shard.id());
    }

    void advance() {
      if (part == Part.STEPS) {
        reportSteps();
      } else if (!unread.isEmpty()) {
        read(unread.element());
      } else if (cursor != null) {
        var page = sagas.counts().page(cursor, Key.of(Table.SAGA.key()).endOfPrefix(), PAGE);
        page.keys().forEach(key -> unread.add(Address.read(key.from(Table.OWNER_AT))));
        cursor = page.next();
      } else {
        reportEnd();
        context.rows.delete(Key.of(loss.writeTo(prefix())));
        surveys.remove(this);
      }
    }

    private void reportSteps() {
      if (isOwn() || !steps.visitBatch(this::reportStep)) {
        reportEnd();
        part = Part.SAGAS;
        dueAt = context.passed() + SETTLING_MILLIS;
        surveys.sort(Comparator.comparingLong(survey -> survey.dueAt));
      }
    }

    private void reportStep(Address saga, @Nullable Address object, long time) {
      if (loss.holds(saga.hash()) && (object == null || context.shard.holds(object.hash()))) {
        outbox.post(new Envelope.StepFound(loss, saga, object == null ? saga : object, time));
      }
    }

    private void reportEnd() {
      outbox.postToAll(
          loss.from(),
          loss.to(),
          hash -> new Envelope.Surveyed(hash, loss, context.shard.id(), context.shard.end(), part));
    }

    private void read(Address saga) {
      TornSagas torn = sagas.torn();
      if (place == null) {
        place = torn.journalDuring(saga, loss);
        others.addAll(torn.stepsInDoubt(saga, loss)); // A long wait outlasts their entries.
      } else if (place.number() > 0 && others.size() <= TornSagas.MOST_NAMED) {
        place = entries.visitEntry(place, this::note);
      } else {
        if (!others.isEmpty() || torn.mayWaitInVain(saga, loss)) {
          torn.list(saga, loss, others);
        }
        unread.remove();
        others.clear();
        place = null;
      }
    }

    private void note(Address other) {
      if (loss.holds(other.hash()) != isOwn()) {
        others.add(other);
      }
    }
  }
}
