package dev.skald.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.api.App;
import dev.skald.api.Command;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ObjectType;
import dev.skald.api.Reply;
import dev.skald.api.Saga;
import dev.skald.api.StepWithResult;
import dev.skald.api.Turn;
import dev.skald.core.port.Settings;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.json.Json;
import dev.skald.testkit.cluster.Cluster;
import dev.skald.testkit.cluster.Layout;
import dev.skald.testkit.cluster.Pace;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeat is the same value under the same key, however it is written. */
class SameValueTest {
  /** It has no {@code equals}. */
  public static final class Label {
    public String text = "";

    static Label of(String text) {
      Label label = new Label();
      label.text = text;
      return label;
    }
  }

  public record Receipt(Label label, byte[] scan, List<Integer> lines) {}

  public record Till(int payments) {
    @Exposed
    public record File(Set<Receipt> receipts) implements Command<Till, Integer> {
      @Override
      public Reply<Till, Integer> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, receipts.size());
      }
    }

    public record Print() implements StepWithResult<Till, String> {
      @Override
      public Reply<Till, String> apply(Till till, Turn<Till> turn) {
        return turn.reply(till, "x".repeat(60_000));
      }

      @Override
      public Till undo(Till till, String page, Turn<Till> turn) {
        return till;
      }
    }

    @Exposed
    public record Pay(Set<Set<String>> tags, List<Integer> lines, Optional<String> note)
        implements Command<Till, Integer> {
      @Override
      public Reply<Till, Integer> apply(Till till, Turn<Till> turn) {
        return turn.reply(new Till(till.payments + 1), till.payments + 1);
      }
    }
  }

  public record Brief() {
    @Exposed
    public record Pay(Set<Set<String>> tags, List<Integer> lines) implements Event<Brief> {
      @Override
      public Brief apply(Brief brief, Turn<Brief> turn) {
        return brief;
      }
    }
  }

  private static final String FIRST = "{'tags':[['a','b'],['c']],'lines':[1,2]}";

  private final Cluster cluster =
      new Cluster(
          App.named("tills")
              .storeAs(Label.class, String.class, label -> label.text, Label::of)
              .object("till", new Till(0))
              .object(
                  ObjectType.of("brief", new Brief()).withJournalRetention(Duration.ofMinutes(1)))
              .saga(
                  Saga.of(
                      "slow",
                      Till.Pay.class,
                      plan -> plan.awaitSignal("go", Till.Pay.class, Duration.ofDays(2))))
              .saga(
                  Saga.of(
                      "print",
                      Till.Pay.class,
                      plan ->
                          plan.all(
                                  "pages",
                                  (pay, done) -> Collections.nCopies(200, new Till.Print().to("t")))
                              .map(List::size)))
              .saga(
                  Saga.of(
                      "order",
                      Till.Pay.class,
                      plan -> plan.awaitSignal("go", Till.Pay.class, Duration.ofDays(1)))),
          new Layout(1, 1, 1, Settings.DEFAULT),
          1,
          null);

  @BeforeEach
  void start() {
    cluster.time().runUntil(cluster::healthy, 60_000);
    cluster.time().runFor(3000);
  }

  private Response call(String body) {
    return ask(Request.invoke("till", "t", "pay", json(body), "key"));
  }

  private Response startOrder(String body) {
    return ask(Request.start("order", "o", json(body), 0));
  }

  private Response signal(String body) {
    return ask(Request.signal("order", "o", "go", json(body)));
  }

  /** The saga is repeated while it runs, and again once its signal has ended it. */
  private List<Integer> statusesOfRepeats(String first, String repeat) {
    List<Function<String, Response>> requests =
        List.of(this::call, this::startOrder, this::signal, this::startOrder);
    return requests.stream()
        .map(
            request -> {
              assertThat(request.apply(first).status()).isIn(200, 202);
              return request.apply(repeat).status();
            })
        .toList();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'tags':[['c'],['b','a']],'lines':[1,2]}",
        "{'tags':[['a','b'],['c']],'lines':[1,2],'note':null}"
      })
  void theSameValueGetsTheFirstAnswer(String repeat) {
    assertThat(statusesOfRepeats(FIRST, repeat)).isSubsetOf(200, 202);
    assertThat(call(repeat).body()).asString(UTF_8).isEqualTo("1");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'tags':[['a','b'],['c']],'lines':[2,1]}",
        "{'tags':[['a','c'],['b']],'lines':[1,2]}",
        "{'tags':[['a','b'],['c']],'lines':[1,2],'note':''}"
      })
  void anotherValueConflicts(String repeat) {
    assertThat(statusesOfRepeats(FIRST, repeat)).containsOnly(409);
  }

  @Test
  void aBodyThatWasMadeToHaveTheSameFingerprintConflicts() {
    String first = "{'tags':[],'lines':[],'note':'pay ada!'}";
    String forged = "{'tags':[],'lines':[],'note':'rob \\u53b9\\uf4e8\\u2291\\uae07'}";
    assertThat(Json.fingerprint(json(forged))).isEqualTo(Json.fingerprint(json(first)));
    assertThat(statusesOfRepeats(first, forged)).containsOnly(409);
  }

  @Test
  void theFirstBodyIsFoundHoweverBusyItsObjectHasBeenSince() {
    call(FIRST);
    byte[] large = json("{'tags':[],'lines':[],'note':'" + "x".repeat(900_000) + "'}");
    for (int i = 0; i < 12; i++) {
      ask(Request.invoke("till", "t", "pay", large, ""));
    }
    assertThat(call("{'tags':[['c'],['a','b']],'lines':[1,2]}").status()).isEqualTo(200);
  }

  @Test
  void membersWithoutEqualsAreComparedByWhatTheyHold() {
    String a = "{'label':{'text':'a'},'scan':'AQ==','lines':[1,2]}";
    String b = "{'label':{'text':'b'},'scan':'Ag==','lines':[1,2]}";
    String turned = a.replace("1,2", "2,1");
    assertThat(file(a, a, b, turned)).isEqualTo(200);
    assertThat(file(turned, b, a, a)).isEqualTo(200);
    assertThat(file(b, a, turned, a)).isEqualTo(200);
    assertThat(file(turned, b, a, turned)).isEqualTo(409);
    assertThat(file(b, b, a, turned)).isEqualTo(409);
  }

  private int file(String... receipts) {
    byte[] body = json("{'receipts':[" + String.join(",", receipts) + "]}");
    return ask(Request.invoke("till", "t", "file", body, "key")).status();
  }

  public record Longer(
      Set<Set<String>> tags, List<Integer> lines, Optional<String> note, Optional<String> gift) {}

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '"',
      value = {
        "{'tags':[['c'],['b','a']],'lines':[1,2]} | 200",
        "{'tags':[['c'],['b','a']],'lines':[2,1]} | 409"
      })
  void repeatsFinishTheSearchOfALongJournal(String repeat, int status) {
    Response ended = ask(Request.start("print", "p", json(FIRST), 30_000));
    assertThat(ended.body()).asString(UTF_8).contains("completed");

    Request again = Request.start("print", "p", json(repeat), 0);
    assertThat(ask(again).status()).as("while its hash can tell").isEqualTo(status);

    cluster.node(0).crash();
    cluster
        .node(0)
        .install(
            App.named("tills")
                .saga(
                    Saga.of(
                        "print",
                        2,
                        Longer.class,
                        plan -> plan.awaitSignal("go", Boolean.class, Duration.ofDays(1)))));
    cluster.node(0).start();
    start();
    List<Integer> statuses = Stream.generate(() -> ask(again).status()).limit(5).toList();
    assertThat(statuses).startsWith(503).endsWith(status).containsOnly(503, status);
  }

  @Test
  void halfACharacterDoesNotNameTheCallWhoseKeyIsAQuestionMark() {
    ask(Request.invoke("till", "t", "pay", json(FIRST), "?"));
    Request next = Request.invoke("till", "t", "pay", json(FIRST), "next").following("\uD800");
    assertThat(ask(next).status()).isEqualTo(400);
  }

  @Test
  void theSameValueIsARepeatEvenAfterAPurge() {
    startOrder(FIRST);
    signal(FIRST);
    assertThat(ask(new Request.Purge(new Address("order", "o"), "")).status()).isEqualTo(200);
    String same = "{'tags':[['c'],['a','b']],'lines':[1,2],'note':null}";
    assertThat(List.of(startOrder(same), signal(same))).allMatch(answer -> answer.status() == 200);
    String other = same.replace("1,2", "2,1");
    assertThat(List.of(startOrder(other), signal(other)))
        .allMatch(answer -> answer.status() == 409);
  }

  @Test
  void orOnceItsJournalEntryHasExpired() {
    Function<String, Integer> pay =
        body -> ask(Request.invoke("brief", "t", "pay", json(body), "key")).status();
    assertThat(pay.apply(FIRST)).isEqualTo(200);
    new Pace(cluster).advance(Duration.ofHours(1));

    assertThat(pay.apply("{'tags':[['c'],['b','a']],'lines':[1,2]}")).isEqualTo(200);
    assertThat(pay.apply("{'tags':[['c'],['b','a']],'lines':[2,1]}")).isEqualTo(409);
  }

  @Test
  void orIfItsSagaRanForLongerThanTheRetention() {
    ask(Request.start("slow", "s", json(FIRST), 0));
    new Pace(cluster).advance(Settings.DEFAULT.retention().plusHours(1));
    ask(Request.signal("slow", "s", "go", json(FIRST)));
    cluster.time().runFor(1000);

    Response repeat =
        ask(Request.start("slow", "s", json("{'tags':[['c'],['b','a']],'lines':[1,2]}"), 0));
    assertThat(repeat.body()).asString(UTF_8).contains("completed");
  }

  private static byte[] json(String text) {
    return text.replace('\'', '"').getBytes(UTF_8);
  }

  private Response ask(Request request) {
    return cluster.ask(cluster.node(0), request);
  }
}
