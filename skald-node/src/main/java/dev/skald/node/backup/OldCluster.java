package dev.skald.node.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.model.json.Json;
import dev.skald.node.security.Secrets;
import dev.skald.node.storage.folder.DataFolder;
import dev.skald.node.storage.folder.Folders;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;

/**
 * The cluster that a backup was taken of. While it runs, a restored cluster's calls would repeat
 * its own. So each restored node keeps this in its data folder, until a release finds that cluster
 * gone.
 *
 * @param mark see {@link #markOf}
 * @param addresses its nodes' URLs, or none if the backup is of format 6 or earlier
 */
public record OldCluster(String mark, List<URI> addresses) {
  /** The header of {@code /health/alive} that has a node's mark. */
  public static final String HEADER = "skald-cluster";

  private static final Duration PATIENCE = Duration.ofSeconds(3);

  /** Tells a cluster from whatever has taken over its addresses, as a restored one often does. */
  public static String markOf(String cluster) {
    return Long.toHexString(Json.fingerprint(Json.write(cluster)));
  }

  public static OldCluster of(BackupStore.Contents backup) {
    return new OldCluster(
        markOf(backup.origin().cluster()),
        Objects.requireNonNullElse(backup.addresses(), List.of()));
  }

  public void saveIn(Path data) throws IOException {
    Secrets.write(data.resolve(DataFolder.OLD_CLUSTER), new String(Json.write(this), UTF_8));
  }

  /** A node that still runs of the cluster which this folder was restored from. It blocks. */
  public static synchronized Optional<URI> survivorFor(Path data) throws IOException {
    Path file = data.resolve(DataFolder.OLD_CLUSTER);
    if (!Folders.exists(file)) {
      return Optional.empty();
    }
    Optional<URI> survivor = Json.read(Files.readAllBytes(file), OldCluster.class).survivor();
    if (survivor.isEmpty()) {
      Folders.delete(file);
    }
    return survivor;
  }

  /** The first of its nodes that answers. It blocks for a few seconds at most. */
  public Optional<URI> survivor() {
    if (addresses.isEmpty()) {
      return Optional.empty();
    }
    HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .sslContext(anyCertificate())
            .build();
    try {
      List<CompletableFuture<Boolean>> answers =
          addresses.stream().map(node -> answers(client, node)).toList();
      return IntStream.range(0, answers.size())
          .filter(i -> answers.get(i).join())
          .mapToObj(addresses::get)
          .findFirst();
    } finally {
      client.shutdownNow();
    }
  }

  private CompletableFuture<Boolean> answers(HttpClient client, URI node) {
    return CompletableFuture.completedFuture(node.resolve("/health/alive"))
        .thenApply(url -> HttpRequest.newBuilder(url).timeout(PATIENCE).build())
        .thenCompose(request -> client.sendAsync(request, BodyHandlers.ofInputStream()))
        .thenApply(answer -> answer.headers().allValues(HEADER).contains(mark))
        .exceptionally(silent -> false);
  }

  /** A backup holds no authority. Nothing secret is sent, and a forged answer can only refuse. */
  private static SSLContext anyCertificate() {
    try {
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, InsecureTrustManagerFactory.INSTANCE.getTrustManagers(), null);
      return context;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JVM has TLS", e);
    }
  }
}
