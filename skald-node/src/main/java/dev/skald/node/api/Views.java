package dev.skald.node.api;

import dev.skald.core.host.CutReader;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Catalog;
import dev.skald.node.http.Answer;
import java.net.URI;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** The answers that come from the node rather than from a shard. Any loop may ask for them. */
public interface Views {
  boolean healthy();

  String whyUnhealthy();

  /** Whether the cluster has routers in service, and this node is not one of them. */
  boolean behindRouters();

  /** The cluster's id and this node's history, with a slash between them. */
  String history();

  boolean steady();

  boolean alive();

  CompletableFuture<Boolean> safeToStop();

  CompletableFuture<Answer> openApi();

  CompletableFuture<Answer> node();

  /** Asks the nodes with these names, or all if there are none. */
  CompletableFuture<Answer> cluster(Set<String> nodes);

  CompletableFuture<Answer> clusterPage(int page);

  /** Leaves out the shards if their version is the {@code known} one. */
  Answer routes(String known);

  Catalog catalog();

  CutReader cuts();

  CompletableFuture<Answer> backUp(String id, byte[] order);

  /** See {@link dev.skald.node.backup.OldCluster#markOf}. */
  String clusterMark();

  /** A node that still runs of the cluster from which this one was restored. */
  CompletableFuture<Optional<URI>> oldClustersSurvivor();

  Answer locate(Address address);

  CompletableFuture<Answer> metrics();

  /** Commas separate the names. */
  CompletableFuture<Answer> assumeLost(String nodes);

  CompletableFuture<Answer> found(String volumes);
}
