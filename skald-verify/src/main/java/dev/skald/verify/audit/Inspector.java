package dev.skald.verify.audit;

import dev.skald.verify.history.Status;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Pause;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.MissingNode;

/** Reads final state in bulk, and gives what is still changing a limited time to settle. */
final class Inspector {
  private static final int CHUNK = 50_000;
  private static final int MAX_FAILED_ROUNDS = 5;

  private final Function<List<String>, List<Answer>> source;
  private final Findings findings;
  private final long deadline;
  private final boolean sagasExpire;
  private final List<Query> queued = new ArrayList<>();

  private record Query(String path, Predicate<JsonNode> settled, Consumer<JsonNode> check) {}

  Inspector(Function<List<String>, List<Answer>> source, Findings findings, Audit.Options options) {
    sagasExpire = options.sagasExpire();
    this.source = source;
    this.findings = findings;
    deadline = System.nanoTime() + options.patience().toNanos();
  }

  /** Checks an object's state, by the next {@link #flush}. */
  void state(String path, Consumer<JsonNode> check) {
    state(path, state -> true, check);
  }

  void state(String path, Predicate<JsonNode> settled, Consumer<JsonNode> check) {
    add(path, body -> settled.test(body.path("state")), body -> check.accept(body.path("state")));
  }

  /** Checks a saga's status once it has ended, is missing or has run out of time. */
  void saga(String path, BiConsumer<Status, JsonNode> check) {
    add(
        path,
        body -> status(body).ended() || status(body) == Status.MISSING,
        body -> check.accept(status(body), body));
  }

  private static Status status(JsonNode body) {
    return Objects.requireNonNullElse(Status.of(body), Status.MISSING);
  }

  private void add(String path, Predicate<JsonNode> settled, Consumer<JsonNode> check) {
    queued.add(new Query(path, settled, check));
    if (queued.size() >= CHUNK) {
      flush();
    }
  }

  /** Returns when every check has run, those that checks add included. */
  void flush() {
    int failedRounds = 0;
    while (!queued.isEmpty()) {
      List<Query> round = List.copyOf(queued);
      queued.clear();
      boolean late = System.nanoTime() - deadline > 0;
      List<Answer> answers = source.apply(round.stream().map(Query::path).toList());
      List<Query> again = new ArrayList<>();
      for (int i = 0; i < round.size(); i++) {
        if (!settle(round.get(i), answers.get(i), late)) {
          again.add(round.get(i));
        }
      }
      if (!again.isEmpty()) {
        if (late && ++failedRounds > MAX_FAILED_ROUNDS) {
          throw new Unreadable(again.size() + " reads, such as " + again.getFirst().path);
        }
        Pause.seconds(0.25);
        queued.addAll(again);
      }
    }
  }

  private boolean settle(Query query, Answer answer, boolean late) {
    if (answer.passing()) {
      return false;
    }
    boolean allowed =
        answer.status() == 200 || answer.status() == 404 || (answer.status() == 410 && sagasExpire);
    findings.check(Promise.ANSWERS, allowed, () -> "GET " + query.path + " got " + answer);
    JsonNode body = answer.status() == 200 ? answer.json() : MissingNode.getInstance();
    if (allowed && !late && !query.settled.test(body)) {
      return false;
    }
    if (allowed) {
      query.check.accept(body);
    }
    return true;
  }

  /** The cluster would not answer, so the audit can't go on. */
  static final class Unreadable extends RuntimeException {
    Unreadable(String what) {
      super("The cluster never answered " + what);
    }
  }
}
