package dev.skald.core.object;

import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.context.TurnContext;
import dev.skald.core.index.Postings;
import dev.skald.core.journal.Journal;
import dev.skald.core.object.schedule.ScheduleBook;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.CodeName;
import dev.skald.model.catalog.ObjectModel;
import dev.skald.model.wire.Input;
import java.util.List;
import java.util.function.Consumer;

/** The way in to a shard's objects. */
public final class ObjectEngine {
  private final TurnContext context;
  private final Journal journal;
  private final ScheduleBook schedules;
  private final Purger purger;
  private final Invocations clients;
  private final StepKeys stepKeys;
  private final Steps steps;
  private final Events events;
  private final Firings firings;
  private final ObjectReader reader;
  private final SlowTurns slow;
  private final StepWarmer warmer;

  public ObjectEngine(
      TurnContext context,
      Journal journal,
      Outbox outbox,
      CallIntake calls,
      RefusedMessages refused,
      Postings postings) {
    this.context = context;
    this.journal = journal;
    schedules = new ScheduleBook(context);
    reader = new ObjectReader(context, journal, schedules);
    purger = new Purger(context, schedules, refused);
    slow = new SlowTurns(context);
    RetrySpacing spacing = new RetrySpacing();
    ParkedMessages parking = new ParkedMessages(context);
    stepKeys = new StepKeys(context);
    warmer = new StepWarmer(context.rows, stepKeys.resident);
    HeldSchedules held = new HeldSchedules(context, stepKeys);
    ScheduleOrder order = new ScheduleOrder(context, schedules, held);
    Turns turns =
        new Turns(
            context, journal, outbox, calls, schedules, order, purger, stepKeys, slow, postings);
    clients = new Invocations(context, journal, turns);
    steps = new Steps(context, turns, outbox, stepKeys, parking, slow, held);
    events = new Events(context, turns, outbox, refused, slow, spacing, parking, steps);
    firings = new Firings(context, turns, outbox, schedules, order, slow, spacing);
    turns.fireOwedThrough(new OwedFirings(context, order, firings, slow)::fireBefore);
  }

  public Response call(Address address, Request.Invoke request) throws Failure {
    return clients.call(address, request);
  }

  /** Whether the call must wait in line for a slow handler, its own or an earlier one's. */
  public boolean mustQueue(Request.Invoke call) {
    return slow.mustQueue(call.address(), new CodeName(call.address().type(), call.handler()));
  }

  /**
   * Has {@code attempt} make the call when its turn comes, perhaps more than once, or runs {@code
   * refuse} if there is no room or the wait is too long.
   */
  public void enqueue(Request.Invoke call, Runnable attempt, Runnable refuse) {
    ObjectModel model = context.catalog.object(call.address().type());
    // Clients choose these names, so those that are unknown must not each be remembered.
    String name = model != null && model.handler(call.handler()) != null ? call.handler() : "";
    if (!slow.enqueue(
        call.address(),
        new CodeName(call.address().type(), name),
        call.body().length,
        attempt,
        refuse)) {
      refuse.run();
    }
  }

  public boolean anySlowTurnReady() {
    return slow.hasWork();
  }

  public void runSlowTurns() {
    slow.run();
  }

  public boolean awaitsQuarantine(Address object) {
    return slow.awaitsQuarantine(object);
  }

  public int slowTurns() {
    return slow.size();
  }

  public void tick(boolean inboxCongested) {
    events.tick(inboxCongested);
    stepKeys.tick();
    clients.expect(List.of()); // An idle shard must not keep calls that it has refused.
  }

  /** Names the code that resident work may need. {@link StoredWork} does so for rows. */
  public void residentNeeds(Consumer<String> needed) {
    StoredWork.residentNeeds(stepKeys.resident, needed);
  }

  public Response read(Address address) throws Failure {
    return reader.read(address);
  }

  public ObjectReader reader() {
    return reader;
  }

  public Response journal(Address address, String cursor, int limit) throws Failure {
    model(context, address.type());
    ObjectRow object = ObjectRow.load(context.rows, address);
    return journal.page(address, object.journal, object.journalBegan, cursor, limit);
  }

  public void deliver(Envelope.Event event) {
    events.deliver(event);
  }

  /** Delivers an event that was refused, behind any that its sender has parked. */
  public void deliverAgain(Envelope.Event event) {
    events.deliverAgain(event);
  }

  /** These messages are about to be handled. */
  public void warm(List<Envelope> messages) {
    warmer.warm(messages);
  }

  public void apply(Envelope.Step step) {
    steps.apply(step);
  }

  public void undo(Envelope.Undo undo) {
    steps.undo(undo);
  }

  public void freeKey(Envelope.FreeKey message) {
    steps.freeKey(message);
  }

  /** Names the key's row, if it may have one. */
  public void listRows(Envelope.FreeKey message, Consumer<Key> needed) {
    steps.listRows(message, needed);
  }

  /** Names the rows that a call will read. */
  public static void listRows(Request.Invoke call, Consumer<Key> needed) {
    needed.accept(Key.of(Table.OBJECT.key(call.address())));
    for (String key : List.of(call.idempotencyKey(), call.after())) {
      if (!key.isEmpty()) {
        needed.accept(Invocations.keyOf(call.address(), key));
      }
    }
  }

  /** These requests are about to be run. */
  public void readAhead(List<Request> requests) {
    clients.expect(requests);
  }

  public boolean anyScheduleDue() {
    return firings.anyDue();
  }

  /** Whether the last to fire was so late that schedules should no longer wait for spare time. */
  public boolean schedulesOverdue() {
    return firings.overdue();
  }

  public boolean anyScheduleAside() {
    return firings.anyAside();
  }

  public void fireSchedulesAside() {
    firings.runAside();
  }

  public void fireSchedules() {
    firings.run();
  }

  /** Whether events should stay in the inbox a little longer, after a slow one. */
  public boolean eventsRest() {
    return events.resting();
  }

  public boolean anyEventDue() {
    return events.anyDue();
  }

  public void runParkedEvents() {
    events.run();
  }

  public boolean anyToPurge() {
    return purger.hasWork();
  }

  /** Removes some of the rows of objects that have been deleted. */
  public void purge() {
    purger.run();
  }

  public long nextScheduleDue() {
    return schedules.nextDue();
  }

  /** When a parked event or a deletion is next worked on. */
  public long nextWorkDue() {
    return Math.min(events.nextDue(), purger.nextDue());
  }

  public void retryState(StalledWork.Item item) {
    clients.recheck(item.owner());
  }

  public void retrySchedule(StalledWork.Item item) {
    firings.retry(item.owner(), item.name());
  }

  public void retryEvents(StalledWork.Item item) {
    events.retry(item.owner(), Address.read(new Input(item.work())));
  }

  static ObjectModel model(TurnContext context, String type) throws Failure {
    ObjectModel model = context.catalog.object(type);
    if (model == null) {
      throw new Failure(ResultCode.NOT_FOUND, "there is no object type \"" + type + "\"");
    }
    return model;
  }
}
