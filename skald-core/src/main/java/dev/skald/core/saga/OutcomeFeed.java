package dev.skald.core.saga;

import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.ChangeFeed;
import dev.skald.core.journal.Journal;
import dev.skald.core.request.FeedCursor;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.Map;
import java.util.TreeMap;

/**
 * The feed of sagas' outcomes. The journal says only which sagas ended, and in what order. Each is
 * shown from its row, so a purge holds here at once.
 */
final class OutcomeFeed {
  private static final Key SINCE = Key.of(Table.BACKUP.key().u8(19));

  /** For each type in the feed, the batch from which every leader has added its outcomes. */
  private record Since(Map<String, Long> batches) implements Row {
    static Since read(Input in) {
      Map<String, Long> batches = new TreeMap<>();
      for (int left = in.count(); left > 0; left--) {
        batches.put(in.string(), in.varlong());
      }
      return new Since(batches);
    }

    @Override
    public void writeTo(Output out) {
      out.varint(batches.size());
      batches.forEach((type, batch) -> out.string(type).varint(batch));
    }
  }

  interface Describer {
    JsonObject apply(SagaRow saga) throws Failure;
  }

  private final TurnContext context;
  private final SagaStore store;
  private final ChangeFeed feed;
  private final Map<String, Long> since = new TreeMap<>();

  OutcomeFeed(TurnContext context, Journal journal, SagaStore store) {
    this.context = context;
    this.store = store;
    feed = new ChangeFeed(context, journal, context.restores.history());
    Since stored = context.rows.get(SINCE, Since::read);
    Map<String, Long> before = stored == null ? Map.of() : stored.batches();
    for (SagaModel plan : context.catalog.sagas()) {
      String type = plan.saga().name();
      if (context.catalog.isInFeed(type)) {
        since.put(type, before.getOrDefault(type, context.rows.batch()));
      }
    }
    if (!since.equals(before)) {
      context.rows.put(SINCE, new Since(since));
    }
  }

  Response page(String type, String cursor, int limit, Describer describe) throws Failure {
    Long first = since.get(type);
    if (first == null) {
      throw new Failure(
          ResultCode.NOT_FOUND,
          "the outcomes of %s are not in the feed; add them with app.addToFeed(\"%s\")"
              .formatted(type, type));
    }
    long batch = feed.place(type, context.settings.retention(), ChangeFeed.decode(cursor)).batch();
    if (batch != FeedCursor.NOW && batch < first) {
      throw new Failure(
          ResultCode.GONE,
          "a build that leaves these outcomes out of the feed has run since this cursor or time; scan the sagas again");
    }
    return feed.page(type, context.settings.retention(), cursor, limit, outcomes(describe));
  }

  private ChangeFeed.View outcomes(Describer describe) {
    return new ChangeFeed.View() {
      @Override
      public JsonObject of(ChangeFeed.Change change) throws Failure {
        return describe.apply(ended(change.owner()));
      }

      // While two clocks disagree, the journal goes by the earlier and the saga by the later.
      @Override
      public long timeOf(ChangeFeed.Change change) {
        SagaRow saga = store.load(change.owner());
        return saga == null ? ChangeFeed.View.super.timeOf(change) : saga.phaseAt;
      }
    };
  }

  private SagaRow ended(Address address) throws Failure {
    SagaRow saga = store.load(address);
    if (saga == null) {
      throw new Failure(
          ResultCode.GONE, "an outcome after this cursor has expired; scan the sagas again");
    }
    return saga;
  }
}
