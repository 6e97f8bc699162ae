package dev.skald.core.call.outgoing;

import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a call's attempts leave for the next one to go by.
 *
 * @param successor the action that now runs, or null for the call's first
 * @param requests the request that this action may have sent. Format 5 could save several.
 * @param runners the nodes that have run an attempt's code, and were not seen to finish
 * @param work what is known of that action's blocking call
 */
public record CallProgress(
    @Nullable Successor successor,
    List<SavedRequest> requests,
    List<Integer> runners,
    BlockingWork work) {
  public static final CallProgress NONE =
      new CallProgress(null, List.of(), List.of(), BlockingWork.NONE);

  // The first byte.
  private static final int FIRST_ACTION = 0;
  private static final int AFTER_EFFECTS = 1;
  private static final int AFTER_NO_EFFECT = 2;
  private static final int REFUSED_AFTER_EFFECTS = 3;

  public static CallProgress read(Input in, byte[] actionBody, String callKey) {
    Successor successor =
        switch (in.u8()) {
          case FIRST_ACTION -> null;
          case AFTER_NO_EFFECT -> Successor.read(in, Successor.Earlier.NONE);
          case REFUSED_AFTER_EFFECTS -> Successor.read(in, Successor.Earlier.MAY_BE_UNDONE);
          default -> Successor.read(in, Successor.Earlier.MAY_STAND);
        };
    byte[] body = successor == null ? actionBody : successor.body();
    long account = in.fields().number(Field.BLOCKING_ACCOUNT);
    return new CallProgress(
        successor,
        in.list(item -> SavedRequest.read(item, body, callKey)),
        in.list(Input::varint),
        BlockingWork.read(in, account));
  }

  public void writeTo(Output out, byte[] actionBody, String callKey) {
    if (successor == null) {
      out.u8(FIRST_ACTION);
    } else {
      out.u8(
          switch (successor.earlier()) {
            case NONE -> AFTER_NO_EFFECT;
            case MAY_BE_UNDONE -> REFUSED_AFTER_EFFECTS;
            case MAY_STAND -> AFTER_EFFECTS;
          });
      successor.writeTo(out);
    }
    out.fields(Fields.NONE.with(Field.BLOCKING_ACCOUNT, work.account())).varint(requests.size());
    for (SavedRequest request : requests) {
      request.writeTo(out, successor == null ? actionBody : successor.body(), callKey);
    }
    out.varint(runners.size());
    for (int node : runners) {
      out.varint(node);
    }
    work.writeTo(out);
  }

  public int weight() {
    int weight = successor == null ? 0 : successor.weight();
    for (int i = 0; i < requests.size(); i++) {
      weight += requests.get(i).weight();
    }
    return weight;
  }

  /** The request that the action may have sent, or null. */
  public @Nullable SavedRequest request() {
    return requests.isEmpty() ? null : requests.getFirst();
  }

  /** Whether the action may have sent a request or made a blocking call. */
  public boolean hasEffect() {
    return !requests.isEmpty() || blocked();
  }

  /**
   * How many effects are saved, apart from {@link BlockingWork#UNCOUNTED}. Only a format before 6
   * can have more than one.
   */
  public int effects() {
    return requests.size() + work.effects();
  }

  /** Whether the action may have made a blocking call. */
  public boolean blocked() {
    return work.begun();
  }

  /** How often the call has been handed over. */
  public int handOvers() {
    return successor == null ? 0 : successor.names().size();
  }

  /** Whether an action before the present one may have had an effect that needs an undo. */
  public boolean earlierMayStand() {
    return successor != null && successor.earlier().mayStand();
  }

  /** Whether an operator has been told that they may undo such an effect. */
  public boolean earlierMayBeUndone() {
    return successor != null && successor.earlier() == Successor.Earlier.MAY_BE_UNDONE;
  }

  /** Its action has been refused, which did not end the call. */
  public CallProgress refused() {
    return successor == null
        ? this
        : new CallProgress(successor.refused(), requests, runners, work);
  }

  /** The idempotency key of the action that now runs. */
  public String actionKey(String callKey) {
    return successor == null ? callKey : successor.key(callKey);
  }

  /** For an operator: any successor, and the keys to look up, unless that is the call's own. */
  public String describe(String callKey) {
    String handedOver = successor == null ? "" : ", handed over to " + successor.action();
    List<String> keys =
        requests.isEmpty()
            ? List.of(actionKey(callKey))
            : requests.stream().map(SavedRequest::key).toList();
    if (keys.equals(List.of(callKey))) {
      return handedOver;
    }
    String lead = requests.isEmpty() ? " (whose key is " : " (sent under ";
    return handedOver + lead + String.join(", ", keys) + ")";
  }

  public CallProgress sending(List<SavedRequest> saved) {
    return new CallProgress(successor, saved, runners, work);
  }

  public CallProgress blocking(BlockingWork known) {
    return new CallProgress(successor, requests, runners, known);
  }

  /** None of its action's requests was applied. What earlier actions decided still stands. */
  public CallProgress unapplied() {
    return successor == null
        ? NONE
        : new CallProgress(successor, List.of(), List.of(), BlockingWork.NONE);
  }

  public CallProgress handedTo(Successor next) {
    return new CallProgress(next, List.of(), runners, BlockingWork.NONE);
  }

  /**
   * A node is listed once for each such attempt, up to twice: that is enough to outlast one end.
   */
  public CallProgress runBy(int node) {
    if (runners.indexOf(node) != runners.lastIndexOf(node)) {
      return this;
    }
    List<Integer> more = new ArrayList<>(runners);
    more.add(node);
    return new CallProgress(successor, requests, more, work);
  }

  /** The latest attempt of that node has ended, with nothing left running. */
  public CallProgress finishedBy(int node) {
    List<Integer> fewer = new ArrayList<>(runners);
    fewer.remove(Integer.valueOf(node));
    return new CallProgress(successor, requests, fewer, work);
  }
}
