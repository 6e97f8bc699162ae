package dev.skald.verify.load;

import dev.skald.verify.history.Entry.Calls;
import dev.skald.verify.history.Names;
import dev.skald.verify.http.Answer;
import dev.skald.verify.http.Call;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** Calls of one kind with idempotency keys, until each is settled. A lone call isn't batched. */
final class CallsRun {
  private final Lane lane;
  private final Calls plan;
  private final long patienceMicros;
  private final Runnable done;
  private final long firstId;
  private final char[] outcomes;
  private int failures;

  /** Gives up on calls that have only been refused once {@code patienceMicros} have passed. */
  CallsRun(Lane lane, Calls plan, long patienceMicros, Runnable done) {
    this.lane = lane;
    this.plan = plan;
    this.patienceMicros = patienceMicros;
    this.done = done;
    firstId = lane.engine.callIds.getAndAdd(plan.keys().length);
    outcomes = new char[plan.keys().length];
    Arrays.fill(outcomes, Calls.REFUSED);
  }

  void start() {
    startAt(lane.engine.balancer.pick(lane.random));
  }

  /** Only the first attempt goes through that node. */
  void startAt(int node) {
    attempt(node, IntStream.range(0, outcomes.length).toArray());
  }

  private void attempt(int node, int[] pending) {
    List<Invocation> calls = Arrays.stream(pending).mapToObj(this::invocation).toList();
    Call request = Invocation.request(calls);
    lane.send(node, request, answer -> answered(request, pending, answer));
  }

  private void answered(Call request, int[] pending, Answer answer) {
    int[] statuses = Invocation.statuses(answer, pending.length);
    boolean patient = lane.now() - plan.intended() < patienceMicros;
    int retryAfter = answer.retryAfterSeconds();
    IntStream.Builder again = IntStream.builder();
    for (int i = 0; i < pending.length; i++) {
      int call = pending[i];
      if (statuses[i] == 200) {
        outcomes[call] = Calls.ACKNOWLEDGED;
      } else if (Answer.refused(statuses[i])) {
        retryAfter = Math.max(retryAfter, statuses[i] == 429 ? 1 : 0);
        if (patient || outcomes[call] == Calls.UNKNOWN) {
          again.add(call);
        }
      } else {
        outcomes[call] = Calls.UNKNOWN;
        if (Answer.unknown(statuses[i])) {
          again.add(call);
        } else {
          lane.surprise(request, statuses[i] + " for " + invocation(call) + " in " + answer);
        }
      }
    }
    int[] next = again.build().toArray();
    if (next.length > 0 && !lane.engine.givingUp()) {
      lane.retry(
          failures++, retryAfter, () -> attempt(lane.engine.balancer.pick(lane.random), next));
      return;
    }
    lane.record(
        new Calls(
            plan.label(),
            plan.kind(),
            plan.keys(),
            plan.value(),
            new String(outcomes),
            plan.intended(),
            lane.now()));
    done.run();
  }

  private Invocation invocation(int index) {
    Names names = lane.names;
    int key = plan.keys()[index];
    long value = plan.value();
    String id = names.prefix() + "k" + (firstId + index);
    return switch (plan.kind()) {
      case RESTOCK ->
          new Invocation("stock", names.item(key), "restock", "{\"quantity\":" + value + "}", id);
      case DEPOSIT ->
          new Invocation("wallet", names.wallet(key), "deposit", "{\"amount\":" + value + "}", id);
      case EVENT -> Invocation.track(names.viewer(key), "{\"seq\":1}", id);
      case FORWARD ->
          Invocation.track(
              names.viewer(key), "{\"seq\":1,\"forwardTo\":\"" + names.listener(key) + "\"}", id);
      case REMIND ->
          new Invocation(
              "customer", names.sleeper(key), "remind", "{\"id\":\"r\",\"at\":" + value + "}", id);
    };
  }
}
