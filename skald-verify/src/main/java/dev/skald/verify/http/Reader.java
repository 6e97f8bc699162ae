package dev.skald.verify.http;

import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** Blocking requests to a cluster, for set-up and audits. */
public final class Reader implements AutoCloseable {
  private static final int READS_A_LOOP = 256;

  private final Loops loops;
  private final List<Line> lines = new ArrayList<>();

  private record Line(EventLoop loop, List<Pool> pools) {}

  public Reader(Target target, int threads) {
    loops = new Loops(threads);
    for (int i = 0; i < threads; i++) {
      EventLoop loop = loops.next();
      List<Pool> pools =
          target.nodes().stream().map(node -> new Pool(loop, target, node, READS_A_LOOP)).toList();
      lines.add(new Line(loop, pools));
    }
  }

  /** One attempt through one node. */
  public Answer send(int node, Call call) {
    CompletableFuture<Answer> answer = new CompletableFuture<>();
    Line line = lines.getFirst();
    line.loop.execute(() -> line.pools.get(node).send(call, answer::complete));
    return answer.join();
  }

  public boolean healthy(int node) {
    return send(node, Call.get("/health/steady").timeout(1000)).status() == 200;
  }

  /** Reads many paths at a time, each through a node at random, or the next if that is silent. */
  public List<Answer> get(List<String> paths) {
    Answer[] answers = new Answer[paths.size()];
    AtomicInteger next = new AtomicInteger();
    List<CompletableFuture<?>> chains = new ArrayList<>();
    for (int i = 0; i < Math.min(paths.size(), READS_A_LOOP * lines.size()); i++) {
      Line line = lines.get(i % lines.size());
      CompletableFuture<Boolean> done = new CompletableFuture<>();
      chains.add(done);
      line.loop.execute(() -> getNext(line, paths, next, answers, done));
    }
    chains.forEach(CompletableFuture::join);
    return Arrays.asList(answers);
  }

  private static void getNext(
      Line line,
      List<String> paths,
      AtomicInteger next,
      Answer[] answers,
      CompletableFuture<Boolean> done) {
    int index = next.getAndIncrement();
    if (index >= paths.size()) {
      done.complete(true);
      return;
    }
    int nodes = line.pools.size();
    sendToAny(
        line.pools,
        ThreadLocalRandom.current().nextInt(nodes),
        nodes,
        Call.get(paths.get(index)),
        answer -> {
          answers[index] = answer;
          getNext(line, paths, next, answers, done);
        });
  }

  private static void sendToAny(
      List<Pool> pools, int node, int left, Call call, Consumer<Answer> then) {
    pools
        .get(node % pools.size())
        .send(
            call,
            answer -> {
              if (left > 1 && (answer.equals(Answer.NOT_SENT) || answer.equals(Answer.LOST))) {
                sendToAny(pools, node + 1, left - 1, call, then);
              } else {
                then.accept(answer);
              }
            });
  }

  @Override
  public void close() {
    loops.close();
  }
}
