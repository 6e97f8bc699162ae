package dev.skald.node;

import dev.skald.core.cluster.ClusterMap;
import dev.skald.core.cluster.History;
import dev.skald.core.cluster.NodeSpec;
import dev.skald.core.cluster.ShardSpec;
import dev.skald.core.cluster.Topology;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.node.http.Answer;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.peer.PeerQueries;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes on an operator's word that a node will never return, which begins a new {@link History}.
 * That can lose data, so every node is first asked whether it hears that one: the node that takes
 * the request may only be cut off from it. Every node must answer or be given up too, since a
 * silent one may alone remember a split that the shards are about to lose.
 */
final class LostNodes {
  private static final Logger LOG = LoggerFactory.getLogger(LostNodes.class);

  // Questions between nodes. The second goes on with a node's number, and the third with a history
  // and any shards.
  private static final String ALIVE = "alive";
  private static final String HEARS = "hears ";
  private static final String LOST = "lost ";

  /** A node has to sync a file before it answers {@link #LOST}. */
  private static final int SAVE_MILLIS = 2 * PeerQueries.TIMEOUT_MILLIS;

  record Outcome(String lost, List<String> told, List<String> unreachable, int knownHistory) {}

  /** Whether a node hears the one in question, its own history, and its map's shards. */
  private record Testimony(boolean hears, History history, List<ShardSpec> shards) {
    static Testimony read(Input in) {
      return new Testimony(in.bool(), History.read(in), readShards(in));
    }

    byte[] toBytes() {
      return endWith(shards, history.writeTo(new Output(16).bool(hears)));
    }
  }

  private final Node node;
  private final IntFunction<String> names;

  LostNodes(Node node, IntFunction<String> names) {
    this.node = node;
    this.names = names;
  }

  private static List<ShardSpec> readShards(Input in) {
    return in.remaining() == 0 ? List.of() : in.list(ShardSpec::read);
  }

  private static byte[] endWith(List<ShardSpec> shards, Output out) {
    if (!shards.isEmpty()) {
      out.list(shards, shard -> shard.writeTo(out));
    }
    return out.toBytes();
  }

  static boolean owns(String question) {
    return question.startsWith(HEARS) || question.startsWith(LOST);
  }

  CompletableFuture<byte[]> answer(String question) {
    String subject = question.substring(question.indexOf(' ') + 1);
    if (question.startsWith(HEARS)) {
      ClusterMap map = node.host.clusterMap();
      List<ShardSpec> shards = map.topology().shards();
      return node.peerQueries
          .insist(Integer.parseInt(subject), ALIVE, PeerQueries.TIMEOUT_MILLIS)
          .thenApply(heard -> new Testimony(heard.isPresent(), map.history(), shards).toBytes());
    }
    Input in = new Input(HexFormat.of().parseHex(subject));
    return node.host
        .assumeLost(History.read(in), readShards(in))
        .thenApply(taken -> new Output(1).bool(taken).toBytes());
  }

  /** The operator's command. */
  CompletableFuture<Answer> assumeLost(List<Integer> lost) {
    return CompletableFuture.supplyAsync(() -> askAndTell(lost), OffLoop.THREADS);
  }

  private Answer askAndTell(List<Integer> lost) {
    List<Integer> others =
        node.host.clusterMap().nodes().stream()
            .filter(each -> each.state() != NodeSpec.State.REMOVED)
            .map(NodeSpec::id)
            .filter(id -> !lost.contains(id) || id == node.config.node())
            .toList();
    // Each question takes its whole time-out, so they are asked side by side.
    var inquiries = lost.stream().map(each -> askWhoHears(each, others)).toList();
    Map<Integer, Testimony> witnesses = Map.of();
    for (int i = 0; i < lost.size(); i++) {
      witnesses = inquiries.get(i).join();
      String objection = objection(lost.get(i), others, witnesses);
      if (objection != null) {
        return Answer.problem(409, objection);
      }
    }
    if (outnumber(lost, others)) {
      return Answer.problem(
          409,
          "At least half of the nodes with replicas must remain, since the others may only be cut off from these. Restore a backup instead");
    }
    String shortage = shortage(lost, latestMap(witnesses.values()));
    if (shortage != null) {
      return Answer.problem(409, shortage);
    }
    History history = latestOf(witnesses);
    List<ShardSpec> news = notKnownToAll(witnesses.values());
    List<Integer> told = others;
    for (int each : lost) {
      History next = history.without(each);
      List<Integer> saved = tellInTurn(told, next, news);
      history = next.witnessedBy(saved);
      told = saved.isEmpty() ? saved : tellInTurn(saved, history, news);
      if (told.isEmpty()) {
        return Answer.problem(
            503,
            "%s has not confirmed it. It may be taking another node to be lost, or can't write to its disk"
                .formatted(names.apply(others.getFirst())));
      }
      LOG.warn("An operator has declared that {} will never return", names.apply(each));
    }
    return Answer.json(
        new Outcome(
            String.join(",", namesOf(lost)),
            namesOf(told),
            namesOf(without(others, told)),
            history.depth()));
  }

  private CompletableFuture<Map<Integer, Testimony>> askWhoHears(int lost, List<Integer> others) {
    int millis = (PeerQueries.TRIES + 1) * PeerQueries.TIMEOUT_MILLIS;
    return CompletableFuture.supplyAsync(
        () ->
            askEach(
                others, id -> node.peerQueries.insist(id, HEARS + lost, millis), Testimony::read),
        OffLoop.THREADS);
  }

  private List<String> namesOf(List<Integer> nodes) {
    return nodes.stream().map(names::apply).toList();
  }

  private static List<Integer> without(List<Integer> nodes, Collection<Integer> leftOut) {
    return nodes.stream().filter(id -> !leftOut.contains(id)).toList();
  }

  private static History latestOf(Map<Integer, Testimony> witnesses) {
    return witnesses.values().stream()
        .map(Testimony::history)
        .max(Comparator.comparingInt(History::depth))
        .orElse(History.FIRST);
  }

  private Topology latestMap(Collection<Testimony> witnesses) {
    Topology latest = node.host.clusterMap().founding();
    for (Testimony witness : witnesses) {
      latest = latest.with(witness.shards());
    }
    return latest;
  }

  /** The latest account of each shard on which the witnesses differ. */
  private List<ShardSpec> notKnownToAll(Collection<Testimony> witnesses) {
    Map<ShardSpec, Long> knownTo =
        witnesses.stream()
            .flatMap(witness -> witness.shards().stream())
            .collect(Collectors.groupingBy(shard -> shard, Collectors.counting()));
    return latestMap(witnesses).shards().stream()
        .filter(shard -> shard.epoch() > 0 && knownTo.getOrDefault(shard, 0L) < witnesses.size())
        .toList();
  }

  private @Nullable String objection(
      int lost, List<Integer> others, Map<Integer, Testimony> witnesses) {
    History latest = latestOf(witnesses);
    for (Map.Entry<Integer, Testimony> witness : witnesses.entrySet()) {
      String name = names.apply(witness.getKey());
      if (witness.getValue().hears()) {
        return "%s still answers %s, so it is not lost".formatted(names.apply(lost), name);
      } else if (!latest.continues(witness.getValue().history())) {
        return "%s is of an unrelated history. See: skald status".formatted(name);
      }
    }
    List<Integer> silent = without(others, witnesses.keySet());
    return silent.isEmpty()
        ? null
        : "All the other nodes must answer, and these do not: %s. Start them, or name them as lost too"
            .formatted(String.join(", ", namesOf(silent)));
  }

  /**
   * A shard elects no leader without a quorum of its members, whoever is given up. If any would
   * lack one, this says which of the lost nodes must first be replaced by empty ones.
   */
  private @Nullable String shortage(List<Integer> lost, Topology topology) {
    List<Integer> gone = new ArrayList<>(lost);
    for (ShardSpec shard : topology.shards()) {
      List<Integer> its = gone.stream().filter(shard::isOn).toList();
      gone.removeAll(its.subList(0, Math.max(0, its.size() - shard.spareMembers())));
    }
    return gone.size() == lost.size()
        ? null
        : "Nothing was done, since a shard would be left without a majority. First start %s again, with an empty data folder, on any machine. Then name only %s"
            .formatted(
                String.join(", ", namesOf(without(lost, gone))), String.join(",", namesOf(gone)));
  }

  /** A few nodes that are cut off could otherwise give up the rest, which may be serving. */
  private boolean outnumber(List<Integer> lost, List<Integer> others) {
    Topology topology = node.host.clusterMap().topology();
    Predicate<Integer> hasReplicas = id -> !topology.shardsOn(id).isEmpty();
    return lost.stream().filter(hasReplicas).count() > others.stream().filter(hasReplicas).count();
  }

  /** One node goes first, so that two commands at once can't begin two histories. */
  private List<Integer> tellInTurn(List<Integer> nodes, History next, List<ShardSpec> shards) {
    List<Integer> told = new ArrayList<>(tell(nodes.subList(0, 1), next, shards));
    if (!told.isEmpty()) {
      told.addAll(tell(nodes.subList(1, nodes.size()), next, shards));
    }
    return told;
  }

  /** Gives those that have taken it. */
  private List<Integer> tell(List<Integer> nodes, History next, List<ShardSpec> shards) {
    String question =
        LOST + HexFormat.of().formatHex(endWith(shards, next.writeTo(new Output(16))));
    Map<Integer, Boolean> taken =
        askEach(nodes, id -> node.peerQueries.ask(id, question, SAVE_MILLIS), Input::bool);
    return nodes.stream().filter(id -> taken.getOrDefault(id, false)).toList();
  }

  /** Gives the answers that come in time, by node. */
  private <T> SortedMap<Integer, T> askEach(
      List<Integer> nodes,
      IntFunction<CompletableFuture<Optional<byte[]>>> ask,
      Function<Input, T> reader) {
    var asked = nodes.stream().map(ask::apply).toList();
    SortedMap<Integer, T> answers = new TreeMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      int id = nodes.get(i);
      asked.get(i).join().ifPresent(answer -> answers.put(id, reader.apply(new Input(answer))));
    }
    return answers;
  }
}
