package dev.skald.core.object;

import dev.skald.api.Recurrence;
import dev.skald.core.context.Scan;
import dev.skald.core.context.TurnContext;
import dev.skald.core.index.Owners;
import dev.skald.core.journal.ChangeFeed;
import dev.skald.core.journal.Journal;
import dev.skald.core.object.schedule.Schedule;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.request.JsonObject;
import dev.skald.core.request.Response;
import dev.skald.core.request.Search;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.watch.Watchers;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.json.AnswerTypes;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.value.UnknownFields;
import dev.skald.model.wire.Input;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Shows objects to clients: one's state or schedules, or all those of a type and their changes. */
public final class ObjectReader implements Owners {
  private static final int DUE_SCHEDULES_EXAMINED = 64;

  private final TurnContext context;
  private final ChangeFeed feed;
  private final StateSeals seals = new StateSeals();
  private final ScheduleBook schedules;

  ObjectReader(TurnContext context, Journal journal, ScheduleBook schedules) {
    feed = new ChangeFeed(context, journal, context.restores.history());
    this.context = context;
    this.schedules = schedules;
  }

  Response read(Address address) throws Failure {
    ObjectModel model = model(address.type());
    ObjectRow object = ObjectRow.load(context.rows, address);
    JsonObject answer = new JsonObject().json("state", state(model, object));
    answer.text("typeHash", typeHash(model));
    return Response.ok(
        (object.state.length > 0 ? answer : answer.json("written", Json.write(false))).toBytes());
  }

  /** A read, for a watch. */
  public Watchers.View watch(Address address) throws Failure {
    Response answer = read(address);
    ObjectRow object = ObjectRow.load(context.rows, address);
    return new Watchers.View(answer, object.journalBegan, object.journal.number(), true);
  }

  /** Its state in the form of this build, so after any migration. */
  private byte[] state(ObjectModel model, ObjectRow object) throws Failure {
    return show(model, object.address, object.version, object.state);
  }

  private byte[] show(ObjectModel model, Address object, int version, byte[] state) throws Failure {
    return context.user.show(
        object, () -> model.show(context.states.read(model, version, state, null)));
  }

  public Response find(Search.Objects search, String cursor, int limit) throws Failure {
    ObjectModel model = model(search.type());
    CollectionReader collections = new CollectionReader(context, model);
    return Scan.ofShard(
        context,
        context.rows::page,
        Table.OBJECT,
        cursor,
        rows -> rows >= limit || collections.hasReadEnough(),
        "objects",
        key -> describe(model, search, key, collections));
  }

  public Response collections(Search.Collections search, String cursor, int limit) throws Failure {
    CollectionReader reader = new CollectionReader(context, model(search.type()));
    return reader.page(
        ObjectRow.load(context.rows, context.catalog.address(search.type(), search.key())),
        cursor,
        limit);
  }

  private @Nullable JsonObject describe(
      ObjectModel model, Search.Objects search, Key key, CollectionReader collections) {
    Address address = Address.read(key.from(Table.OWNER_AT));
    if (!address.type().equals(search.type()) || !address.key().startsWith(search.prefix())) {
      return null;
    }
    JsonObject row = rowOf(model, address, search.withState());
    return row != null && search.withCollections()
        ? collections.addFirst(ObjectRow.load(context.rows, address), row)
        : row;
  }

  @Override
  public Owners.Reading readTerms(Address owner) throws Failure {
    ObjectModel model = context.catalog.object(owner.type());
    ObjectRow object = ObjectRow.load(context.rows, owner);
    if (model == null || !model.isIndexed() || object.state.length == 0) {
      return Owners.Reading.NOTHING;
    }
    return new Owners.Reading(
        context.user.read(owner, () -> context.states.file(model, object.version, object.state)),
        NEVER);
  }

  @Override
  public @Nullable JsonObject rowOf(Address owner, boolean withState) {
    ObjectModel model = context.catalog.object(owner.type());
    JsonObject row = model == null ? null : rowOf(model, owner, withState);
    return model == null || row == null || !withState ? row : row.text("typeHash", typeHash(model));
  }

  private String typeHash(ObjectModel model) {
    return AnswerTypes.text(context.catalog.answerTypes().hashOf(model.stateType()));
  }

  private @Nullable JsonObject rowOf(ObjectModel model, Address address, boolean withState) {
    ObjectRow object = ObjectRow.load(context.rows, address);
    if (object.state.length == 0) {
      return null; // It has only refused or parked messages.
    }
    JsonObject row =
        new JsonObject().text("key", address.key()).number("number", object.journal.number());
    try {
      return withState ? row.json("state", state(model, object)) : row;
    } catch (Failure unreadable) {
      return row.text("error", unreadable.reason());
    }
  }

  public Response changes(Search.Changes search, String cursor, int limit) throws Failure {
    Duration retention = model(search.type()).journalRetention(context.settings.retention());
    return feed.page(search.type(), retention, cursor, limit, new ChangeView());
  }

  private final class ChangeView implements ChangeFeed.View {
    @Override
    public JsonObject of(ChangeFeed.Change change) throws Failure {
      return describeChange(change);
    }

    @Override
    public boolean hasStates(String type) {
      return context.catalog.isInFeed(type);
    }
  }

  private JsonObject describeChange(ChangeFeed.Change change) throws Failure {
    Address object = change.owner();
    JsonObject json = change.describe(new JsonObject().text("object", object.key()));
    Input sealed = change.sealedState();
    if (sealed == null) {
      return change.lacksState()
          ? json.text(
              "error",
              "a build without addToFeed made this change, and recorded no state; read the object")
          : json;
    }
    byte[] state = seals.open(ObjectRow.load(context.rows, object), sealed);
    if (state == null) {
      return json.json("erased", Json.write(true));
    }
    ObjectModel model = model(object.type());
    int version = ObjectModel.versionOf(state);
    if (version > model.version()) {
      throw Failure.duringDeploy(
          "the feed's next state of " + object.type() + " needs a later build");
    }
    try {
      return json.json("state", showWhole(model, object, version, state))
          .text("typeHash", typeHash(model));
    } catch (Failure unreadable) {
      if (unreadable.code().isTransient()) {
        throw unreadable;
      }
      return json.text("error", unreadable.reason());
    }
  }

  /**
   * A follower gets each state once, so it also gets the fields that only another build has. If
   * this build's turns wait for such a field, so does the follower.
   */
  private byte[] showWhole(ObjectModel model, Address object, int version, byte[] state)
      throws Failure {
    UnknownFields unknown = new UnknownFields();
    byte[] whole =
        context.user.show(object, () -> context.states.showWhole(model, version, state, unknown));
    if (unknown.anyLost()) {
      throw Failure.duringDeploy(
          "the feed's next state of " + object.type() + " has a field that needs another build");
    }
    return whole;
  }

  /** For every type, how far overdue its oldest schedule is, if that is at the queue's front. */
  public Map<String, Long> lateSchedulesMillis() {
    Map<String, Long> late = new HashMap<>();
    context.catalog.objects().forEach(model -> late.put(model.name(), 0L));
    schedules.findLate(
        DUE_SCHEDULES_EXAMINED, (type, millis) -> late.merge(type, millis, Math::max));
    return late;
  }

  public Response schedules(Search.Schedules search, String cursor, int limit) throws Failure {
    model(search.type());
    ObjectRow object =
        ObjectRow.load(context.rows, context.catalog.address(search.type(), search.key()));
    return Scan.ofPrefix(
        context, object.childKey(Table.SCHEDULE), cursor, limit, "schedules", this::describe);
  }

  private JsonObject describe(Key row) {
    ScheduleBook.Due pending = schedules.at(row);
    Schedule schedule = pending.schedule();
    JsonObject json =
        new JsonObject()
            .text("name", pending.timer().name())
            .number("dueAt", schedule.occurrence())
            .text("message", schedule.handler())
            .json("body", Stored.json(schedule.body()));
    if (schedule.failures() > 0) {
      json.number("failures", schedule.failures());
    }
    try {
      return switch (schedule.latest().recurrence()) {
        case null -> json;
        case Recurrence.Every every -> json.number("everyMillis", every.period().toMillis());
        case Recurrence.Cron cron ->
            json.text("cron", cron.expression()).text("zone", cron.zone().getId());
      };
    } catch (Failure unknownZone) {
      return json.text("error", unknownZone.reason());
    }
  }

  private ObjectModel model(String type) throws Failure {
    return ObjectEngine.model(context, type);
  }
}
