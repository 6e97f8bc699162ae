package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.shard.ShardStatus;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.storage.folder.FoundingFile;
import dev.skald.node.storage.folder.FoundingFile.State;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Founds a cluster whose nodes all started with empty disks, when an operator says so. Nodes never
 * do that by themselves, since an empty disk looks the same when its data has been lost.
 */
final class Founding {
  private static final String ADVICE =
      "This node started with an empty disk, and waits to copy its shards from its peers. Only if the cluster has never run, start all its nodes and run: skald found";

  private static final String RESTORED =
      "This cluster was made from a backup, so founding it would hide its data. A node with an empty disk copies its shards from its peers. If they are empty too, give each node the data folder that skald restore wrote for it";

  private static final String UNCONFIRMED =
      "Nothing was founded. All the founders have empty disks, as they would if their volumes were lost. If this cluster has run before, mount those or restore a backup. Only if it has never run, send POST /v1/admin/found/";

  private static final Logger LOG = LoggerFactory.getLogger(Founding.class);

  /** The question for a node's {@link State}. A ticket may follow, for the node to take first. */
  private static final String QUESTION = "found ";

  /** Long enough for a cluster that runs on other nodes to call on its silent founders. */
  private static final Duration LISTENING = Duration.ofSeconds(4);

  private final Node node;
  private final NodeConfig config;
  private final FoundingFile file;

  /** Make it before the node opens its storage. */
  Founding(Node node, NodeConfig config) {
    this.node = node;
    this.config = config;
    file = FoundingFile.prepare(config.data());
    if (waiting()) {
      LOG.warn(advice());
    }
  }

  /** What an operator should do while this node is {@link #waiting}. */
  String advice() {
    return config.restored() ? RESTORED : ADVICE;
  }

  /** Whether this node's disk has been neither founded nor filled from its peers. */
  boolean waiting() {
    return file.unfounded();
  }

  /** Call it every so often. */
  void check() {
    if (waiting() && node.healthy()) {
      recordJoining();
    } else if (file.due()) {
      var unused = node.host.found().thenAcceptAsync(this::recordIf, OffLoop.THREADS);
    }
  }

  private void recordIf(boolean durable) {
    if (durable) {
      recordJoining();
    }
  }

  private void recordJoining() {
    try {
      file.joined();
    } catch (IOException e) {
      LOG.warn("Could not record that this node has joined its cluster: {}", e.toString());
    }
  }

  static boolean owns(String question) {
    return question.startsWith(QUESTION);
  }

  CompletableFuture<byte[]> answer(String question) {
    String ticket = question.substring(QUESTION.length());
    return node.host
        .status()
        .thenApplyAsync(
            shards -> stateAfter(ticket, shards).text().getBytes(UTF_8), OffLoop.THREADS);
  }

  private State stateAfter(String ticket, List<ShardStatus> shards) {
    try {
      if (file.take(ticket)) {
        LOG.info("Founding this node's replicas, as an operator has asked");
        check();
      }
    } catch (IOException e) {
      LOG.error("Could not save the ticket that founds this node", e);
      throw new UncheckedIOException(e);
    }
    // A node that has heard of a term, of more nodes or of a loss belongs to a cluster that has
    // run.
    boolean untouched =
        shards.stream().allMatch(shard -> shard.term() == 0 && shard.applied() == 0)
            && node.host.clusterMap().nodes().size() == config.firstNodes()
            && config.knownNodes() == config.firstNodes()
            && config.knownHistory() == 0;
    return untouched ? file.state() : new State("", file.state().ticket());
  }

  /**
   * The operator's command. A repeat finishes what an earlier one began, and does no more.
   *
   * @param volumes the code of the only empty volumes that may be founded, or empty for none
   */
  CompletableFuture<Answer> found(String volumes) {
    if (config.restored()) {
      return completedFuture(Answer.problem(409, RESTORED));
    }
    if (config.node() >= config.firstNodes()) {
      return completedFuture(alreadyFounded(config.name()));
    }
    return CompletableFuture.supplyAsync(() -> askAll(""), OffLoop.THREADS)
        .thenCompose(
            first -> {
              if (!first.stream().allMatch(state -> state.filter(Founding::blank).isPresent())) {
                return CompletableFuture.supplyAsync(() -> conclude(first), OffLoop.THREADS);
              }
              String code = codeOf(first);
              if (volumes.isEmpty()) {
                return completedFuture(Answer.problem(409, UNCONFIRMED + code));
              }
              return volumes.equals(code)
                  ? askAgainLater(first)
                  : completedFuture(Answer.json(Map.of("founded", false, "volumes", code)));
            });
  }

  /** It changes whenever one of these volumes is replaced. */
  private static String codeOf(List<Optional<State>> founders) {
    String ids =
        founders.stream().flatMap(Optional::stream).map(State::id).collect(Collectors.joining());
    return UUID.nameUUIDFromBytes(ids.getBytes(UTF_8)).toString();
  }

  private static boolean blank(State state) {
    return !state.id().isEmpty() && state.ticket().isEmpty();
  }

  /**
   * Empty founders prove nothing, since the cluster may have moved to nodes that they never knew.
   */
  private CompletableFuture<Answer> askAgainLater(List<Optional<State>> first) {
    return CompletableFuture.supplyAsync(
        () -> {
          List<Optional<State>> second = askAll("");
          boolean replaced =
              !second.equals(first)
                  && second.stream().allMatch(state -> state.filter(Founding::blank).isPresent());
          return replaced
              ? Answer.problem(503, "A node has only just started with a new disk; try again")
              : conclude(second);
        },
        CompletableFuture.delayedExecutor(
            LISTENING.toMillis(), TimeUnit.MILLISECONDS, OffLoop.THREADS));
  }

  private Answer conclude(List<Optional<State>> answers) {
    List<State> states = answers.stream().flatMap(Optional::stream).toList();
    String ticket =
        states.stream().map(State::ticket).filter(t -> !t.isEmpty()).findFirst().orElse("");
    if (ticket.isEmpty()) {
      for (int i = 0; i < answers.size(); i++) {
        if (answers.get(i).filter(state -> state.id().isEmpty()).isPresent()) {
          return alreadyFounded(name(i));
        }
      }
      if (states.size() < answers.size()) {
        return unreachable(answers);
      }
      ticket = states.stream().map(State::id).collect(Collectors.joining(" "));
    }
    List<Optional<State>> takers = askAll(ticket);
    return takers.contains(Optional.<State>empty())
        ? unreachable(takers)
        : Answer.json(Map.of("founded", true));
  }

  private List<Optional<State>> askAll(String ticket) {
    var asked =
        IntStream.range(0, config.founders())
            .mapToObj(founder -> node.peerQueries.ask(founder, QUESTION + ticket))
            .toList();
    return asked.stream()
        .map(answer -> answer.join().map(text -> State.parse(new String(text, UTF_8))))
        .toList();
  }

  private static Answer alreadyFounded(String witness) {
    return Answer.problem(
        409,
        "This cluster has been founded already, as "
            + witness
            + " shows. A node with an empty disk copies its shards from its peers by itself");
  }

  private Answer unreachable(List<Optional<State>> answers) {
    String names =
        IntStream.range(0, answers.size())
            .filter(i -> answers.get(i).isEmpty())
            .mapToObj(this::name)
            .collect(Collectors.joining(", "));
    return Answer.problem(
        503, "Founding needs every node, and " + config.name() + " can't reach " + names);
  }

  private String name(int number) {
    return config.nodes().get(number).name();
  }
}
