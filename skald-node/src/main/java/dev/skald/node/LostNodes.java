package dev.skald.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.peer.PeerQueries;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on an operator's word that a node will never return. That can lose data, so every node is
 * first asked whether it hears that one: the node that takes the request may only be cut off from
 * it.
 */
final class LostNodes {
  private static final Logger LOG = LoggerFactory.getLogger(LostNodes.class);

  // Questions between nodes. The last two go on with the node's number.
  private static final String ALIVE = "alive";
  private static final String HEARS = "hears ";
  private static final String LOST = "lost ";

  /** A release that does not know a question gives an empty answer. */
  private static final byte[] YES = {1};

  /** A question is dropped while a connection is being made, so one silence shows little. */
  private static final int TRIES = 2;

  record Outcome(String lost, List<String> told, List<String> unreachable) {}

  private final Node node;
  private final IntFunction<String> names;

  LostNodes(Node node, IntFunction<String> names) {
    this.node = node;
    this.names = names;
  }

  static boolean owns(String question) {
    return question.startsWith(HEARS) || question.startsWith(LOST);
  }

  CompletableFuture<byte[]> answer(String question) {
    int subject = Integer.parseInt(question.substring(question.indexOf(' ') + 1));
    if (question.startsWith(HEARS)) {
      return hears(subject, TRIES).thenApply(heard -> heard ? YES : Bytes.EMPTY);
    }
    LOG.warn("An operator has declared that {} will never return", names.apply(subject));
    node.host.assumeLost(subject);
    return completedFuture(Bytes.EMPTY);
  }

  private CompletableFuture<Boolean> hears(int subject, int tries) {
    return node.peerQueries
        .ask(subject, ALIVE)
        .thenCompose(
            answer ->
                answer.isPresent() || tries == 1
                    ? completedFuture(answer.isPresent())
                    : hears(subject, tries - 1));
  }

  /** The operator's command. */
  CompletableFuture<Answer> assumeLost(int lost) {
    return CompletableFuture.supplyAsync(() -> askAndTell(lost), OffLoop.THREADS);
  }

  private Answer askAndTell(int lost) {
    List<Integer> others =
        node.host.clusterMap().nodes().stream()
            .filter(each -> each.state() != NodeSpec.State.REMOVED)
            .map(NodeSpec::id)
            .filter(id -> id != lost || id == node.config.node())
            .toList();
    List<Optional<byte[]>> heard =
        askEach(others, HEARS + lost, (TRIES + 1) * PeerQueries.TIMEOUT_MILLIS);
    for (int i = 0; i < others.size(); i++) {
      if (heard.get(i).filter(answer -> answer.length > 0).isPresent()) {
        return Answer.problem(
            409,
            "%s still answers %s, so it is not lost"
                .formatted(names.apply(lost), names.apply(others.get(i))));
      }
    }
    List<Integer> witnesses = thoseThatAnswered(others, heard);
    List<Integer> told =
        thoseThatAnswered(witnesses, askEach(witnesses, LOST + lost, PeerQueries.TIMEOUT_MILLIS));
    return Answer.json(
        new Outcome(
            names.apply(lost),
            told.stream().map(names::apply).toList(),
            others.stream().filter(id -> !told.contains(id)).map(names::apply).toList()));
  }

  private List<Optional<byte[]>> askEach(List<Integer> nodes, String question, int millis) {
    var asked = nodes.stream().map(id -> node.peerQueries.ask(id, question, millis)).toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  private static List<Integer> thoseThatAnswered(
      List<Integer> nodes, List<Optional<byte[]>> answers) {
    return IntStream.range(0, nodes.size())
        .filter(i -> answers.get(i).isPresent())
        .mapToObj(nodes::get)
        .toList();
  }
}
