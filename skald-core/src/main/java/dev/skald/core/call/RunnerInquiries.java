package dev.skald.core.call;

import static java.util.Objects.requireNonNull;

import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.context.Context;
import dev.skald.core.environment.Environment;
import dev.skald.core.frame.Frames;
import dev.skald.model.wire.Input;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Asks a call's {@linkplain CallProgress#runners earlier leaders} whether its blocking code still
 * runs there. Such code has no sure end, and a silent node may only be paused or cut off, so
 * nothing but a node's own word, or its removal, shows that the code has stopped.
 */
public final class RunnerInquiries {
  private static final long PATIENCE_MILLIS = 2000;

  /**
   * @param unheard the nodes that have yet to say that they run none of the call's code
   * @param sequel is given why the code may still be running, or null
   */
  private record Inquiry(
      String callKey, SortedSet<Integer> unheard, long until, Consumer<@Nullable String> sequel) {}

  private final Context context;

  /** By a random number, so that a late answer to an earlier question counts for nothing. */
  private final Map<Long, Inquiry> open = new LinkedHashMap<>();

  private final ArrayDeque<Runnable> ended = new ArrayDeque<>(0);

  RunnerInquiries(Context context) {
    this.context = context;
  }

  /** Any node's answer to a question, which it gives whether or not it still has the shard. */
  public static byte[] answer(Environment env, Input question) {
    int shard = question.i32();
    long id = question.i64();
    boolean running = env.lingering().hasThreads(question.string());
    return Frames.start(Frames.Kind.RUNNER_ANSWER, shard, 9).i64(id).bool(running).toBytes();
  }

  /** The other nodes that may still be running the call's code. */
  SortedSet<Integer> suspects(Call call) {
    SortedSet<Integer> nodes = new TreeSet<>(call.stats().progress().runners());
    nodes.removeIf(node -> node == context.env.node() || nameOf(node) == null);
    return nodes;
  }

  /**
   * Asks the call's {@link #suspects}, of which it must have some. {@code sequel} runs in a turn.
   */
  void ask(Call call, Consumer<@Nullable String> sequel) {
    SortedSet<Integer> nodes = suspects(call);
    long id = context.loop.random().nextLong();
    Inquiry inquiry =
        new Inquiry(call.idempotencyKey(), nodes, context.loop.millis() + PATIENCE_MILLIS, sequel);
    open.put(id, inquiry);
    send(id, inquiry);
  }

  /** Null if the node has been removed, or was only in the cluster that was backed up. */
  private @Nullable String nameOf(int node) {
    NodeSpec spec = context.env.clusterMap().node(node);
    return spec == null || spec.state() == NodeSpec.State.REMOVED ? null : spec.name();
  }

  private void send(long id, Inquiry inquiry) {
    for (int node : inquiry.unheard) {
      context.loop.send(
          node,
          Frames.start(Frames.Kind.RUNNER_QUESTION, 0, 64)
              .i32(context.shard.id())
              .i64(id)
              .string(inquiry.callKey)
              .toBytes());
    }
  }

  void receive(int node, Input answer) {
    long id = answer.i64();
    boolean running = answer.bool();
    Inquiry inquiry = open.get(id);
    if (inquiry == null) {
      return;
    }
    if (running) {
      end(
          id,
          "its blocking code is still running on %s: wait for it to return, or restart that node"
              .formatted(nameOf(node)));
    } else if (inquiry.unheard.remove(node) && inquiry.unheard.isEmpty()) {
      end(id, null);
    }
  }

  /** Asks again, until the nodes have had their time. */
  void tick(long now) {
    for (var each : new LinkedHashMap<>(open).entrySet()) {
      long id = each.getKey();
      Inquiry inquiry = each.getValue();
      if (now < inquiry.until) {
        send(id, inquiry);
      } else {
        end(
            id,
            "%s does not answer, and may still be running an attempt that it began: bring that node back, or stop and remove it"
                .formatted(nameOf(inquiry.unheard.first())));
      }
    }
  }

  private void end(long id, @Nullable String obstacle) {
    Inquiry inquiry = requireNonNull(open.remove(id));
    ended.add(() -> inquiry.sequel.accept(obstacle));
  }

  boolean anyEnded() {
    return !ended.isEmpty();
  }

  /** Runs the sequel of an inquiry that has ended. */
  void finishNext() {
    ended.remove().run();
  }
}
