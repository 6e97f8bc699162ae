package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.ExternalRead;
import dev.skald.api.ExternalStep;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Step;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.api.Work;
import dev.skald.core.call.Call;
import dev.skald.core.call.CallIntake;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Envelope.StepReply.Kind;
import dev.skald.core.channel.Inbox;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.channel.RefusedMessages;
import dev.skald.core.channel.StepKey;
import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.Topology;
import dev.skald.core.context.LoneShard;
import dev.skald.core.context.TurnContext;
import dev.skald.core.index.Postings;
import dev.skald.core.journal.Head;
import dev.skald.core.journal.Journal;
import dev.skald.core.metrics.Counters;
import dev.skald.core.port.Observer;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.routing.Leaders;
import dev.skald.core.state.Key;
import dev.skald.core.state.KeyPage;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.core.usercode.Failure;
import dev.skald.core.usercode.SlowCode;
import dev.skald.core.usercode.StalledWork;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.model.deploy.Agreement;
import dev.skald.model.deploy.Parts;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionStage;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One saga that holds two seats and then pays, with the test as its objects and its service. */
public class SagaEngineTest {
  private static final Address SAGA = new Address("booking", "b1");

  public record Seat(boolean held) {
    public record Hold() implements Step<Seat> {
      @Override
      public Seat apply(Seat seat, Turn<Seat> turn) {
        return new Seat(true);
      }

      @Override
      public Seat undo(Seat seat, Turn<Seat> turn) {
        return new Seat(false);
      }
    }

    public record Assign() implements StepWithResult<Seat, String> {
      @Override
      public Reply<Seat, String> apply(Seat seat, Turn<Seat> turn) {
        return turn.reply(seat, "1A");
      }

      @Override
      public Seat undo(Seat seat, String place, Turn<Seat> turn) {
        return seat;
      }
    }
  }

  public static final class Bank {
    public record Rate() implements ExternalRead<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        throw new AssertionError("No call is made in this test");
      }
    }

    public record Pay() implements ExternalStep<Bank, String> {
      @Override
      public CompletionStage<String> run(Bank bank, Attempt attempt) {
        throw new AssertionError("No call is made in this test");
      }

      @Override
      public CompletionStage<Void> undo(Bank bank, String receipt, Attempt attempt) {
        throw new AssertionError("No call is made in this test");
      }
    }
  }

  public record Booking(String out, String back) {}

  /** Keeps the calls that the saga asks for. */
  private static final class Calls implements CallIntake {
    final List<Call> added = new ArrayList<>();
    boolean behind;
    boolean made;

    @Override
    public long add(String service, Call call, long since) {
      added.add(call);
      return 0;
    }

    @Override
    public long addLate(String service, Call call, long since, long lateMillis) {
      return add(service, call, since);
    }

    @Override
    public long lateMillis(String service, long tookMillis) {
      return 0;
    }

    @Override
    public void noteRead(String service, Call read, boolean optional) {}

    @Override
    public boolean drop(String service, long ticket, StepKey key) {
      return !made;
    }

    @Override
    public boolean admits(String service, @Nullable String action, int saga, long deadlineMillis) {
      return !behind;
    }

    @Override
    public boolean allAdmit(int saga, long deadlineMillis) {
      return !behind;
    }
  }

  private final Catalog catalog =
      new Catalog(
          App.named("travel")
              .object("seat", new Seat(false))
              .service(
                  Service.of("bank", Bank.class, new Bank()).withKeyLifetime(Duration.ofHours(3)))
              .saga(
                  Saga.of(
                      "booking",
                      Booking.class,
                      plan -> {
                        plan.deadline(Duration.ofSeconds(30));
                        plan.step("out", (booking, done) -> new Seat.Hold().to(booking.out()));
                        plan.step("back", (booking, done) -> new Seat.Hold().to(booking.back()));
                        return plan.step("pay", (booking, done) -> new Bank.Pay());
                      }))
              .saga(
                  Saga.of(
                      "hold",
                      String.class,
                      plan -> plan.awaitSignal("paid", String.class, Duration.ofSeconds(1))))
              .saga(
                  Saga.of(
                      "pair",
                      String.class,
                      plan -> {
                        plan.awaitSignal("paid", String.class, Duration.ofHours(1));
                        return plan.all(
                            "hold",
                            (input, done) -> Collections.nCopies(2, new Seat.Hold().to("1A")));
                      }))
              .saga(
                  Saga.of(
                      "quote",
                      String.class,
                      plan ->
                          plan.read("rate", (input, done) -> new Bank.Rate())
                              .within(Duration.ofMillis(300))
                              .orDefault("usual")))
              .saga(paidAfter("held", new Seat.Hold().to("1A")))
              .saga(paidAfter("assigned", new Seat.Assign().to("1A")))
              .saga(
                  Saga.of(
                      "bill",
                      String.class,
                      plan ->
                          plan.step("pay", (bill, done) -> new Bank.Pay())
                              .retryRefusals(Duration.ofMinutes(1)))));
  private final Topology topology = Topology.even(1, 1);
  private final LoneShard shard = new LoneShard(topology.shards().getFirst());
  private final Calls calls = new Calls();
  private TurnContext context;
  private Outbox outbox;
  private Inbox inbox;
  private SagaEngine sagas;

  private static <R> Saga<String, R> paidAfter(String name, Work<R> work) {
    return Saga.of(
        name,
        String.class,
        plan -> {
          var seat = plan.step("seat", (input, done) -> work);
          plan.pointOfNoReturn().finish("pay", (input, done) -> new Bank.Pay());
          return seat;
        });
  }

  @BeforeEach
  void electLeader() {
    context =
        new TurnContext(
            shard.replica(),
            catalog,
            () -> Agreement.INITIAL,
            new SlowCode(),
            Observer.NONE,
            new Counters());
    outbox = new Outbox(context, new Leaders(new ClusterMap(topology, List.of())), () -> topology);
    inbox = new Inbox(context, outbox);
    sagas =
        new SagaEngine(
            context,
            new Journal(context),
            outbox,
            calls,
            new RefusedMessages(context),
            new Postings(context, outbox));
  }

  @Test
  void aRoundIsMadeHoweverLateItsTimerRuns() throws Failure {
    Request.Start start = Request.start("bill", "may", Json.write(""), 0);
    sagas.start(start.address(), start, 0, answer -> {});
    sagas.callRefused(calls.added.getFirst(), "declined");

    shard.beginRound(context, 3_600_000);
    sagas.runTimers();

    assertThat(calls.added).hasSize(2);
    assertThat(sagas.isBeingUndone(calls.added.getLast())).isFalse();
  }

  private Address begin(String type, String id) throws Failure {
    Request.Start start = Request.start(type, id, Json.write(""), 0);
    sagas.start(start.address(), start, 0, answer -> {});
    return start.address();
  }

  @Test
  void aTimerThatDoesNotMoveListsItsSagaAndHoldsUpNoOther() throws Failure {
    Address stuck = begin("hold", "stuck");
    // No plan allows this, and so nothing ends the wait when it is due.
    SagaStore.spilled(context.rows, stuck).become(SagaRow.Status.FINISHING);
    shard.beginRound(context, 10);
    Address later = begin("hold", "later");

    shard.beginRound(context, 2000);
    sagas.runTimers();

    assertThat(sagas.anyTimerDue()).isFalse();
    assertThat(SagaStore.stored(context.rows, later).status).isEqualTo(SagaRow.Status.COMPENSATED);
    assertThat(context.stalledWork.find(stuck, StalledWork.Kind.SAGA, "").reason())
        .contains("still due");
  }

  @Test
  void aStepThatWillNotBeSentAgainHasNoTimer() throws Failure {
    Address pair = begin("pair", "p");
    sagas.signal(Request.signal("pair", "p", "paid", Json.write("")));
    RunningSaga saga = SagaStore.spilled(context.rows, pair);
    byte[] deferral =
        new Output(8).string("it needs another build").bytes(Json.write("")).toBytes();
    sagas.receive(
        new Envelope.StepReply(
            pair, saga.keyOf(1), Envelope.StepReply.Kind.DEFERRED, "hold", deferral));
    sagas.cancel(Request.cancel("pair", "p"));

    shard.beginRound(context, 5000);

    assertThat(sagas.anyTimerDue()).as("its undo awaits the other step's reply").isFalse();
  }

  @Test
  void aReadThatIsAnsweredAfterItsLimitButBeforeItsTimerTakesItsDefault() throws Failure {
    Address quote = begin("quote", "q");
    shard.beginRound(context, 310);

    sagas.callApplied(calls.added.getFirst(), Json.write("late"));

    assertThat(sagas.watch(quote).answer().body()).asString(UTF_8).contains("completed", "usual");
    assertThat(sagas.journal(quote, "", 100).body())
        .asString(UTF_8)
        .contains("takes its default")
        .doesNotContain("late");
  }

  @Test
  void aLateReplyToAnUndoDoesNotReopenItsBranch() throws Failure {
    Address pair = begin("pair", "p");
    sagas.signal(Request.signal("pair", "p", "paid", Json.write("")));
    RunningSaga saga = SagaStore.spilled(context.rows, pair);
    sagas.cancel(Request.cancel("pair", "p"));
    reply(saga, 1, Envelope.StepReply.Kind.APPLIED);
    reply(saga, 2, Envelope.StepReply.Kind.APPLIED);
    reply(saga, 1, Envelope.StepReply.Kind.UNDONE);

    reply(saga, 1, Envelope.StepReply.Kind.UNDO_FAILED);
    reply(saga, 2, Envelope.StepReply.Kind.UNDONE);

    assertThat(SagaStore.stored(context.rows, pair).status).isEqualTo(SagaRow.Status.COMPENSATED);
  }

  private void reply(RunningSaga saga, int branch, Envelope.StepReply.Kind kind) {
    sagas.receive(new Envelope.StepReply(saga.address, saga.keyOf(branch), kind, "", new byte[0]));
  }

  @Test
  void aNewLeaderUndoesAResidentSagaAtItsDeadline() throws Failure {
    reachThePayment();
    assertThat(sent()).isEmpty();
    assertThat(isSpilled()).isFalse();

    electLeader();
    shard.beginRound(context, 29_000);
    assertThat(sagas.anyDeadlineDue()).isFalse();
    assertThat(sagas.nextDue()).isEqualTo(sagas.deadline(calls.added.getFirst()));
    shard.beginRound(context, 1000);
    assertThat(sagas.anyDeadlineDue()).isTrue();
    sagas.runDeadlines();

    assertThat(only(Envelope.Undo.class).to().key()).isEqualTo("2B");
  }

  @Test
  void aResidentSagaKeepsItsDecisionAndItsResultsThroughATakeover() throws Failure {
    reachThePayment();
    calls.made = true;
    sagas.cancel(Request.cancel(SAGA.type(), SAGA.key()));
    assertThat(sent()).isEmpty();
    electLeader();
    sagas.callApplied(calls.added.getFirst(), Json.write("receipt"));
    assertThat(sent()).isEmpty();
    electLeader();

    List<String> needed = new ArrayList<>();
    SagaNeeds.ofResident(context.rows, needed::add);
    assertThat(needed).singleElement().asString().contains("bank");
    assertThat(status()).isEqualTo("compensating");
    assertThat(isSpilled()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aSagaSpillsBeforeASplitOrWhenIdleAndEndsAsRows(boolean split) throws Failure {
    reachThePayment();
    List<Response> answers = new ArrayList<>();
    sagas.status(SAGA, 60_000, 0, answers::add);
    shard.beginRound(context, 1000);
    sagas.tick();
    sagas.runDeadlines();
    assertThat(isSpilled()).isFalse();

    if (split) {
      context.prepareSplit();
    } else {
      shard.beginRound(context, 1000);
      sagas.tick();
      sagas.runDeadlines();
    }
    shard.commit(context);
    assertThat(isSpilled()).isTrue();
    if (split) {
      electLeader();
    } else { // As if the cache of rows had let it go.
      SagaRow reread = requireNonNull(SagaStore.stored(new Rows(shard.replica().state()), SAGA));
      context.rows.put(reread.key(), reread);
    }

    sagas.callApplied(calls.added.getFirst(), Json.write("receipt"));
    assertThat(status()).isEqualTo("completed");
    assertThat(isSpilled()).isFalse();
    assertThat(sagas.nextDue()).isEqualTo(Long.MAX_VALUE);
    assertThat(answers).hasSize(split ? 0 : 1);
  }

  @Test
  void sagasBeyondTheBoundSpillAndAllAreListedAndCountedOnce() throws Failure {
    byte[] booking = Json.write(new Booking("1A", "B".repeat(20_000)));
    List<String> ids = IntStream.range(0, 300).mapToObj(i -> "b" + i).toList();
    for (String id : ids) {
      Request.Start start = Request.start(SAGA.type(), id, booking, 0);
      sagas.start(start.address(), start, 0, answer -> {});
    }
    int spilled = context.rows.keys(Table.SAGA_INPUT.key(), ids.size()).size();
    assertThat(20_000 * (ids.size() - spilled))
        .isBetween(context.mostResidentBytes / 2, context.mostResidentBytes);

    List<String> listed = new ArrayList<>();
    Key first = Key.of(Table.SAGA_INPUT.key());
    for (Key from = first; from != null; ) {
      KeyPage page = sagas.counts().page(from, first.endOfPrefix(), 7);
      page.keys().forEach(key -> listed.add(Address.read(key.from(Table.OWNER_AT)).key()));
      from = page.next();
    }
    sagas.counts().countPage();

    assertThat(listed).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(sagas.counts().byType()).containsEntry(SAGA.type(), 300L);
  }

  private boolean isSpilled() {
    return !context.rows.keys(Table.SAGA_INPUT.key(), 1).isEmpty();
  }

  @Test
  void eachStepWaitsForTheLastAndKeysAreReleasedOnlyAtTheEnd() throws Failure {
    reachThePayment();
    assertThat(sent()).isEmpty();

    sagas.callApplied(calls.added.getFirst(), Json.write("receipt"));
    assertThat(status()).isEqualTo("completed");
    assertThat(sent()).hasSize(2).allMatch(Envelope.FreeKey.class::isInstance);
  }

  @Test
  void aStepThatIsStillOnItsWayAtTheDeadlineIsUndoneFirstAndItsLateReplyIsIgnored() throws Failure {
    start();
    Envelope.Step out = only(Envelope.Step.class);
    reply(out.key(), Kind.APPLIED);
    Envelope.Step back = only(Envelope.Step.class);
    shard.beginRound(context, 31_000);
    sagas.runDeadlines();

    assertThat(only(Envelope.Undo.class).key()).isEqualTo(back.key());
    reply(back.key(), Kind.APPLIED);
    assertThat(sent()).isEmpty();
    reply(back.key(), Kind.UNDONE);
    assertThat(only(Envelope.Undo.class).key()).isEqualTo(out.key());
    reply(out.key(), Kind.UNDONE);
    assertThat(status()).isEqualTo("compensated");
    assertThat(calls.added).isEmpty();
  }

  @Test
  void aPaymentThatMayHaveBeenMadeIsSettledBeforeItIsUndone() throws Failure {
    reachThePayment();
    calls.made = true;
    sagas.cancel(Request.cancel(SAGA.type(), SAGA.key()));
    assertThat(calls.added).hasSize(1);
    assertThat(sent()).isEmpty();

    sagas.callApplied(calls.added.getFirst(), Json.write("receipt"));
    assertThat(calls.added.getLast().purpose()).isEqualTo(Call.Purpose.UNDO);
    assertThat(status()).isEqualTo("compensating");
  }

  @Test
  void aStartIsRefusedIfTheServiceOfItsLastStepIsBehindThoughNoSagaHasYetReachedIt() {
    calls.behind = true;

    assertThatThrownBy(this::start).hasMessageContaining("calls to bank");
    assertThatThrownBy(this::status).hasMessageContaining("there is no saga");
    assertThat(sent()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1 | {"@version":3,"a":1}        | {"@version":3,"a":1}
          1 | {"@version":3}              | {"@version":3}
          2 | {"a":1}                     | {"a":1}
          2 | {"@version":0,"a":1}        | {"@version":0,"a":1}
          2 | {"@version":3,"a":1}        |
          3 | {"@version":3,"a":1}        | {"a":1}
          3 | {"\\u0040version":3,"a":1} | {"@version":3,"a":1}
          """)
  void anOldResultKeepsItsOwnVersionKeyOrIsRefused(
      int format, String stored, @Nullable String shown) throws Failure {
    Output row = new Output(64).i64(Long.MAX_VALUE - 1).u8(3).i64(7);
    Head.NONE.writeTo(row);
    row.string("").string("").string(stored).varint(0);
    if (format >= 2) {
      row.varint(1000).varint(5);
    }
    if (format == 3) {
      row.bool(false).i64(8).varint(1);
    }
    context.rows.put(Key.of(Table.SAGA.key(SAGA)), new Row.Raw(row.toBytes()));
    assertThat(sent()).isEmpty();

    List<Response> answers = new ArrayList<>();
    sagas.status(SAGA, 0, 0, answers::add);

    var answer = Json.tree(answers.getFirst().body());
    if (shown == null) {
      assertThat(answers.getFirst().status()).isEqualTo(410);
      assertThat(answer.path("detail").asString()).contains("completed", stored);
    } else {
      assertThat(answer.path("result")).hasToString(shown);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"held", "assigned"})
  void aStepOfWhichFormat4StoredNothingIsShownToTheCheckAndNeverReadAsANullResult(String type)
      throws Failure {
    Request.Start start = Request.start(type, "s", Json.write(""), 0);
    sagas.start(start.address(), start, 0, answer -> {});
    StepKey step = only(Envelope.Step.class).key();
    sagas.receive(new Envelope.StepReply(start.address(), step, Kind.APPLIED, "", new byte[0]));
    context.prepareSplit(); // It spills to rows.
    shard.commit(context);
    electLeader();
    RunningSaga row = SagaStore.spilled(context.rows, start.address());
    row.branches.getFirst().hasDetail = false;
    context.rows.put(row.key(), row);
    shard.commit(context);
    electLeader();

    List<String> needed = new ArrayList<>();
    SagaNeeds.ofSpilled(context.rows, start.address(), needed::add);
    assertThat(needed).contains(Parts.unnamedStep("seat"));

    sagas.callApplied(calls.added.getFirst(), Json.write("receipt"));

    assertThat(requireNonNull(SagaStore.stored(context.rows, start.address())).ended())
        .isEqualTo(type.equals("held")); // Only the other plan expects a result.
  }

  private void start() throws Failure {
    byte[] booking = Json.write(new Booking("1A", "2B"));
    sagas.start(SAGA, Request.start(SAGA.type(), SAGA.key(), booking, 0), 0, answer -> {});
  }

  private void reachThePayment() throws Failure {
    start();
    for (String seat : List.of("1A", "2B")) {
      assertThat(calls.added).isEmpty();
      Envelope.Step step = only(Envelope.Step.class);
      assertThat(step.to().key()).isEqualTo(seat);
      reply(step.key(), Kind.APPLIED);
    }
    assertThat(calls.added).hasSize(1);
  }

  private void reply(StepKey key, Kind kind) {
    sagas.receive(new Envelope.StepReply(SAGA, key, kind, "", new byte[0]));
  }

  /** What the saga has sent since this was last asked. */
  private List<Envelope> sent() {
    List<Envelope> messages = new ArrayList<>();
    shard.commit(context);
    shard.beginRound(context, 1);
    for (Lane lane : Lane.values()) {
      outbox.handOwnTo(inbox, lane);
      inbox.drain(lane, messages::add);
    }
    return messages;
  }

  private <T extends Envelope> T only(Class<T> kind) {
    List<Envelope> messages = sent();
    assertThat(messages).singleElement().isInstanceOf(kind);
    return kind.cast(messages.getFirst());
  }

  private String status() throws Failure {
    List<Response> answers = new ArrayList<>();
    sagas.status(SAGA, 0, 0, answers::add);
    return Json.tree(answers.getFirst().body()).path("status").asString();
  }
}
