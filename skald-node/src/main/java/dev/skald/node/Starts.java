package dev.skald.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.directory.Directory;
import dev.skald.model.json.Json;
import dev.skald.node.loop.OffLoop;
import dev.skald.node.storage.NodeStorage;
import dev.skald.node.storage.folder.StartsFile;
import dev.skald.node.storage.folder.StartsFile.Start;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Keeps the {@link StartsFile}, by exchanging starts once with each of the directory's nodes. */
final class Starts {
  private static final String QUESTION = "started ";

  private record News(int node, Start start) {}

  private final Node node;
  private final NodeStorage storage;

  /** Nobody is told of this start until it is durable. */
  private final CompletableFuture<byte[]> own;

  private final Set<Integer> told = ConcurrentHashMap.newKeySet();
  private StartsFile file;

  Starts(Node node, NodeStorage storage) {
    this.node = node;
    this.storage = storage;
    int self = node.config.node();
    told.add(self);
    file = StartsFile.in(node.config.data());
    News news = new News(self, file.nextOf(self));
    own = save(news).thenApply(saved -> Json.write(news));
  }

  static boolean owns(String question) {
    return question.startsWith(QUESTION);
  }

  CompletableFuture<byte[]> answer(String question) {
    return own.thenApplyAsync(
        news -> {
          hear(question.substring(QUESTION.length()).getBytes(UTF_8));
          return news;
        },
        OffLoop.THREADS);
  }

  /** Call it every so often. */
  void tell() {
    if (!own.isDone()) {
      return;
    }
    for (int peer : node.host.clusterMap().topology().shardOf(Directory.SHARD).nodes()) {
      if (told.add(peer)) {
        var unused =
            node.peerQueries
                .ask(peer, QUESTION + new String(own.join(), UTF_8))
                .thenAcceptAsync(
                    answer -> answer.ifPresentOrElse(this::hear, () -> told.remove(peer)),
                    OffLoop.THREADS);
      }
    }
  }

  private void hear(byte[] news) {
    var unused = save(Json.read(news, News.class));
  }

  private synchronized CompletableFuture<Void> save(News news) {
    file = file.with(news.node, news.start);
    CompletableFuture<Void> saved = new CompletableFuture<>();
    storage.saveStarts(Json.write(file), () -> saved.complete(null));
    return saved;
  }
}
