package dev.skald.cli.backup;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.Preflight;
import dev.skald.cli.roll.RollProgress;
import dev.skald.model.wire.Bytes;
import dev.skald.node.backup.ApplicationCode;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/**
 * Finds the code that a cluster runs among the installations in its folder. The cluster's file does
 * not say, since it names a build before any node has it, and the deploy may then be given up.
 *
 * <p>An answer has the entries of each build that runs, the latest first, or none if any is in
 * doubt.
 */
final class RunningCode {
  /**
   * What is known of one node's build.
   *
   * @param files the hash of its files, or empty
   * @param manifest its manifest's digest, or empty
   */
  record Reported(int id, String files, String manifest) {}

  private RunningCode() {}

  static List<List<Path>> of(ClusterFile cluster, Set<Reported> nodes)
      throws IOException, InterruptedException {
    Map<String, ClusterFile.Node> named = named(cluster);
    String noFiles = hashOf(List.of());
    NavigableMap<Integer, List<Path>> installed = Libraries.applicationsIn(Path.of(cluster.dir()));
    Map<Integer, String> hashes = new HashMap<>();
    Map<String, Integer> latest = new HashMap<>();
    for (Reported node : nodes) {
      Optional<String> files;
      if (!node.files().isEmpty() && !node.files().equals(noFiles)) {
        files = Optional.of(node.files());
      } else if (named.keySet().equals(Set.of(noFiles))) {
        files = Optional.of(noFiles);
      } else {
        Set<String> fitting = withManifest(node, cluster, named, installed.navigableKeySet());
        if (fitting.size() > 1) { // Files that another node runs are saved in any case.
          fitting.retainAll(nodes.stream().map(Reported::files).toList());
        }
        files = fitting.size() == 1 ? fitting.stream().findAny() : Optional.empty();
      }
      OptionalInt number =
          files.isEmpty()
              ? OptionalInt.empty()
              : installationOf(files.get(), givenTo(node.id(), cluster), installed, hashes);
      if (number.isEmpty()) {
        return List.of();
      }
      latest.merge(files.orElseThrow(), number.getAsInt(), Math::max);
    }
    return latest.values().stream().sorted(Comparator.reverseOrder()).map(installed::get).toList();
  }

  /** The number of the installation that the cluster's file names for a node, or 0. */
  private static int givenTo(int id, ClusterFile cluster) {
    return cluster.nodes().stream()
        .filter(node -> node.name().equals("n" + (id + 1)))
        .mapToInt(node -> Libraries.numberOf(JavaCommand.classpathOf(node.command())))
        .findFirst()
        .orElse(0);
  }

  /**
   * Finds the latest installation of those files up to the one that their node was {@code given}. A
   * later one may never have been deployed, so it counts only if there is no other.
   *
   * @param hashes of the installations that have been read so far
   */
  private static OptionalInt installationOf(
      String files,
      int given,
      NavigableMap<Integer, List<Path>> installed,
      Map<Integer, String> hashes)
      throws IOException {
    var candidates = new ArrayList<>(installed.headMap(given, true).descendingMap().entrySet());
    candidates.addAll(installed.tailMap(given, false).entrySet());
    for (Map.Entry<Integer, List<Path>> candidate : candidates) {
      if (!hashes.containsKey(candidate.getKey())) {
        hashes.put(candidate.getKey(), hashOf(candidate.getValue()));
      }
      if (files.equals(hashes.get(candidate.getKey()))) {
        return OptionalInt.of(candidate.getKey());
      }
    }
    return OptionalInt.empty();
  }

  /**
   * No node of a stopped cluster can be asked, so its file counts only if no deploy is half done.
   */
  static List<List<Path>> ofStopped(ClusterFile cluster) throws IOException {
    boolean unfinished =
        named(cluster).size() > 1
            || (cluster.separateHosts()
                && RollProgress.isHalfDone(Path.of(cluster.dir()), "upgrade"));
    return unfinished ? List.of() : List.of(entriesOf(cluster.byBuild().getLast()));
  }

  static List<Path> entriesOf(ClusterFile.Node node) {
    return ApplicationCode.installedIn(JavaCommand.classpathOf(node.command()));
  }

  /** A node for each build that the cluster's file names, by the hash of that build's files. */
  private static Map<String, ClusterFile.Node> named(ClusterFile cluster) throws IOException {
    Map<List<Path>, ClusterFile.Node> installed = new LinkedHashMap<>();
    for (ClusterFile.Node node : cluster.nodes()) {
      installed.merge(
          entriesOf(node), node, (first, next) -> first.loadConfig().isPresent() ? first : next);
    }
    Map<String, ClusterFile.Node> named = new LinkedHashMap<>();
    for (Map.Entry<List<Path>, ClusterFile.Node> build : installed.entrySet()) {
      named.put(hashOf(build.getKey()), build.getValue());
    }
    return named;
  }

  /**
   * The files that have a node's manifest, if it is down or does not know its own. It may have yet
   * to be upgraded, if no named build fits or the deploy of its own did not end. Then the earlier
   * installations are asked too.
   */
  private static Set<String> withManifest(
      Reported node,
      ClusterFile cluster,
      Map<String, ClusterFile.Node> named,
      NavigableSet<Integer> installed)
      throws IOException, InterruptedException {
    int given = givenTo(node.id(), cluster);
    Set<String> fitting = fitting(node.manifest(), named.values());
    if (!fitting.isEmpty() && !RollProgress.mayBeDeploying(Path.of(cluster.dir()), given)) {
      return fitting;
    }
    List<ClusterFile.Node> builds = new ArrayList<>();
    for (int number : installed.headSet(given)) {
      builds.add(
          cluster.withClasspath(Libraries.classpathOf(Path.of(cluster.dir()), number)).model());
    }
    fitting.addAll(fitting(node.manifest(), builds));
    return fitting;
  }

  private static Set<String> fitting(String digest, Collection<ClusterFile.Node> builds)
      throws IOException, InterruptedException {
    Set<String> fitting = new HashSet<>();
    for (ClusterFile.Node build : builds) {
      if (digestOf(build).filter(digest::equals).isPresent()) {
        fitting.add(hashOf(entriesOf(build)));
      }
    }
    return fitting;
  }

  /** It works outside the cluster's folder, where an upgrade may be asking the same. */
  private static Optional<String> digestOf(ClusterFile.Node node)
      throws IOException, InterruptedException {
    Path work = Files.createTempDirectory("skald-manifest");
    try {
      Files.createDirectory(work.resolve("run"));
      byte[] json = Preflight.manifestJsonOf(node, work, Duration.ZERO);
      long digest = Bytes.hash(json, 0, json.length);
      return Optional.of(HexFormat.of().toHexDigits(digest));
    } catch (IOException doesNotStart) {
      return Optional.empty();
    } finally {
      Folders.delete(work);
    }
  }

  private static String hashOf(List<Path> entries) throws IOException {
    return Long.toHexString(ApplicationCode.hashOf(entries));
  }
}
