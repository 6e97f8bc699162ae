package dev.skald.node.peer;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.node.loop.Reactor;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Operators' questions from one node to another, such as for its status. They travel as frames of
 * kinds that the core does not use, and are handled on loop {@link #LOOP}.
 */
public final class PeerQueries {
  public static final int LOOP = 0;
  public static final int TIMEOUT_MILLIS = 1000;
  public static final int TRIES = 2;

  /** Asks for all that a node says of itself. */
  public static final String VIEW = "view";

  private static final Logger LOG = LoggerFactory.getLogger(PeerQueries.class);
  private static final int QUESTION = 0xFE;
  private static final int ANSWER = 0xFF;

  private final Reactor loop;
  private final BiConsumer<Integer, byte[]> send;
  private final Function<String, CompletableFuture<byte[]>> answers;
  private final Map<Long, CompletableFuture<Optional<byte[]>>> open = new HashMap<>();
  private long nextId = ThreadLocalRandom.current().nextLong();

  /** {@code send} takes a node and a frame for it, on that loop. */
  public PeerQueries(
      Reactor loop,
      BiConsumer<Integer, byte[]> send,
      Function<String, CompletableFuture<byte[]>> answers) {
    this.loop = loop;
    this.send = send;
    this.answers = answers;
  }

  public static boolean owns(byte[] frame) {
    return (frame[0] & 0xFF) >= QUESTION;
  }

  /** Asks a node, this one included, from any thread. Gives nothing if no answer comes in time. */
  public CompletableFuture<Optional<byte[]>> ask(int node, String question) {
    return ask(node, question, TIMEOUT_MILLIS);
  }

  public CompletableFuture<Optional<byte[]>> ask(int node, String question, int timeoutMillis) {
    CompletableFuture<Optional<byte[]>> answer = new CompletableFuture<>();
    loop.execute(
        () -> {
          long id = nextId++;
          open.put(id, answer);
          send.accept(node, new Output(64).u8(QUESTION).i64(id).string(question).toBytes());
          loop.after(timeoutMillis, () -> settle(id, Optional.empty()));
        });
    return answer;
  }

  /**
   * Asks a question that is safe to repeat up to {@link #TRIES} times. A frame is dropped when a
   * dial fails, as it may just after a node has started, so one silence shows little.
   */
  public CompletableFuture<Optional<byte[]>> insist(int node, String question, int millisEach) {
    CompletableFuture<Optional<byte[]>> answer = ask(node, question, millisEach);
    for (int tries = 1; tries < TRIES; tries++) {
      answer =
          answer.thenCompose(
              last -> last.isPresent() ? completedFuture(last) : ask(node, question, millisEach));
    }
    return answer;
  }

  public void receive(int sender, byte[] frame) {
    try {
      take(sender, new Input(frame));
    } catch (MalformedException malformed) {
      LOG.error("Dropped a frame from node {}: {}", sender + 1, malformed.getMessage());
    }
  }

  private void take(int sender, Input in) {
    int kind = in.u8();
    long id = in.i64();
    if (kind == ANSWER) {
      settle(id, Optional.of(in.bytes()));
      return;
    }
    answers
        .apply(in.string())
        .thenAcceptAsync(
            answer ->
                send.accept(
                    sender,
                    new Output(answer.length + 16).u8(ANSWER).i64(id).bytes(answer).toBytes()),
            loop);
  }

  private void settle(long id, Optional<byte[]> answer) {
    CompletableFuture<Optional<byte[]>> waiting = open.remove(id);
    if (waiting != null) {
      waiting.complete(answer);
    }
  }
}
