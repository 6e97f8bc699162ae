package dev.skald.node.backup;

import dev.skald.core.backup.Backup;
import dev.skald.core.backup.ShardCut;
import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import dev.skald.model.deploy.BuildsView;
import dev.skald.model.json.Json;
import dev.skald.model.wire.Bytes;
import dev.skald.node.api.Core;
import dev.skald.node.peer.PeerQueries;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;

/** The way from the node that runs a backup to the cluster's shards and nodes. It blocks. */
public final class Peers implements Backup.Cluster, AncestryCheck.Cluster {
  private static final int TIMEOUT_MILLIS = Jobs.POLL_MILLIS + 2000;

  /** A frame may be lost, and a host that is starved may be silent for many seconds. */
  private static final int MOST_ASKINGS = 5;

  private final Core core;
  private final PeerQueries queries;
  private final IntFunction<String> names;

  /** {@code core} must take requests from any thread. */
  public Peers(Core core, PeerQueries queries, IntFunction<String> names) {
    this.core = core;
    this.queries = queries;
    this.names = names;
  }

  @Override
  public List<Backup.Timed> ask(List<Request.OfCut> requests) throws IOException {
    record Heard(long at, Response response) {}
    long askedAt = millis();
    List<CompletableFuture<Heard>> sent = new ArrayList<>();
    for (Request request : requests) {
      CompletableFuture<Heard> heard = new CompletableFuture<>();
      core.submit(List.of(request), all -> heard.complete(new Heard(millis(), all.getFirst())));
      sent.add(heard);
    }
    List<Backup.Timed> answers = new ArrayList<>();
    for (CompletableFuture<Heard> each : sent) {
      Heard heard = Attempts.await(each);
      answers.add(
          new Backup.Timed(askedAt, heard.at(), read(heard.response(), Backup.Reached.class)));
    }
    return answers;
  }

  /** Who leads the directory's shard, and its latest cut. */
  Backup.Reached directory() throws IOException {
    return ask(List.of(new Request.Cut(0, 0))).getFirst().reached();
  }

  BuildsView builds() throws IOException {
    Request request = new Request.Cluster("builds", "", Bytes.EMPTY);
    return submit(request, BuildsView.class);
  }

  @Override
  public Backup.Founding founding() throws IOException {
    Request request = new Request.Cluster("founding", "", Bytes.EMPTY);
    return submit(request, Backup.Founding.class);
  }

  @Override
  public long latestCut() throws IOException {
    return directory().number();
  }

  private <T> T submit(Request request, Class<T> type) throws IOException {
    CompletableFuture<List<Response>> responses = new CompletableFuture<>();
    core.submit(List.of(request), responses::complete);
    return read(Attempts.await(responses).getFirst(), type);
  }

  private static <T> T read(Response response, Class<T> type) throws IOException {
    if (response.code() != ResultCode.OK) {
      throw new IOException(Json.tree(response.body()).path("detail").asString(""));
    }
    return Json.read(response.body(), type);
  }

  @Override
  public Optional<ShardCut> describe(int node, int shard, long number) throws IOException {
    return Attempts.await(
            query(node, BackupRequest.BACKUP_DESCRIBE, new BackupRequest.Cut(shard, number)))
        .resultAs(ShardCut.class);
  }

  @Override
  public void release(ShardCut cut) throws IOException {
    var unused =
        Attempts.await(
            query(
                cut.node(),
                BackupRequest.BACKUP_RELEASE,
                new BackupRequest.Cut(cut.shard(), cut.number())));
  }

  /** Fails with an IOException if the node is silent. */
  CompletableFuture<Progress> query(int node, BackupRequest question, Object subject) {
    return query(MOST_ASKINGS, node, question.text(subject));
  }

  /** The same, for a question that would be stale by the time that it was repeated. */
  CompletableFuture<Progress> queryOnce(int node, BackupRequest question, Object subject) {
    return query(1, node, question.text(subject));
  }

  private CompletableFuture<Progress> query(int times, int node, String text) {
    return askUpTo(times, node, text)
        .thenCompose(
            answer ->
                answer.isPresent()
                    ? CompletableFuture.completedFuture(Json.read(answer.get(), Progress.class))
                    : CompletableFuture.failedFuture(
                        new IOException(nameOf(node) + " does not answer")));
  }

  private CompletableFuture<Optional<byte[]>> askUpTo(int times, int node, String text) {
    return queries
        .ask(node, text, TIMEOUT_MILLIS)
        .thenCompose(
            answer ->
                answer.isPresent() || times == 1
                    ? CompletableFuture.completedFuture(answer)
                    : askUpTo(times - 1, node, text));
  }

  /**
   * Whether a deploy has yet to reach every node. Builds that differ only in their methods' bodies
   * have one manifest, so files count too. It fails unless the {@code needed} nodes answer.
   */
  boolean isUpgrading(BuildsView builds, Set<Integer> needed) throws IOException {
    if (builds.next() != null
        || builds.nodes().stream().map(BuildsView.Node::build).distinct().count() > 1) {
      return true;
    }
    Set<Integer> nodes = new HashSet<>(needed);
    builds.nodes().forEach(node -> nodes.add(node.id()));
    Map<Integer, String> code = codeOf(nodes, needed);
    for (int node : needed) {
      if (!code.containsKey(node)) {
        throw new IOException(nameOf(node) + " does not answer");
      }
    }
    return Set.copyOf(code.values()).size() > 1;
  }

  /** For each of these nodes that answers, the hash of its application's files, or empty. */
  private Map<Integer, String> codeOf(Set<Integer> nodes, Set<Integer> needed) throws IOException {
    Map<Integer, CompletableFuture<Optional<byte[]>>> views = new TreeMap<>();
    for (int node : nodes) {
      views.put(node, askUpTo(needed.contains(node) ? MOST_ASKINGS : 1, node, PeerQueries.VIEW));
    }
    Map<Integer, String> code = new TreeMap<>();
    for (var view : views.entrySet()) {
      Attempts.await(view.getValue())
          .ifPresent(json -> code.put(view.getKey(), Json.tree(json).path("code").asString("")));
    }
    return code;
  }

  String nameOf(int node) {
    return names.apply(node);
  }

  @Override
  public void sleep(long millis) throws IOException {
    Attempts.sleep(millis);
  }

  @Override
  public long millis() {
    return Attempts.millis();
  }
}
