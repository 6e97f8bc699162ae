package dev.skald.cli.local;

import dev.skald.cli.option.PlainHttp;
import dev.skald.core.deploy.Manifest;
import dev.skald.core.deploy.UpgradeCheck;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.setup.NodeSetup;
import dev.skald.node.storage.Folders;
import java.io.IOException;
import java.nio.file.FileVisitOption;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code skald upgrade}. */
@Command(
    name = "upgrade",
    description = "Install new code, and restart the nodes that up started, one at a time.")
public final class UpgradeCommand extends FolderCommand {
  /** Outside calls and steps that are under way end within this time, if all is well. */
  private static final long FIRM_TIMEOUT_MILLIS = 15_000;

  @Option(
      names = "--classpath",
      paramLabel = "PATH",
      description = "Your application's jars and folders, as for java -cp. Skald's are added.")
  private @Nullable String classpath;

  @Option(
      names = "--force",
      description = "Deploy a build that lacks code or migrations which stored work needs.")
  private boolean force;

  @Mixin private TimeoutOption timeoutOption = new TimeoutOption();
  @Mixin private PlainHttp plainHttp = new PlainHttp();

  @Override
  void run() throws IOException, InterruptedException {
    try (LocalCluster local = LocalCluster.lock(dir)) {
      ClusterFile before = local.file();
      Probe.requireNoCopy(before);
      local.requireNotRemoved(before.nodes());
      Libraries libraries = new Libraries(classpath);
      libraries.requireClass(JavaCommand.mainClassOf(before.nodes().getFirst().command()));
      String installed = libraries.installIn(Path.of(before.dir()));
      try {
        switchTo(local, installed);
      } catch (IOException | RuntimeException failure) {
        removeUnlessNamed(Path.of(before.dir()), installed);
        throw failure;
      }
      NodeSetup.introduce(before.nodes().stream().map(node -> Path.of(node.config())).toList());
      say("Installed. From now on the nodes' class path is " + installed);
    }
  }

  private void switchTo(LocalCluster local, String installed)
      throws IOException, InterruptedException {
    ClusterFile before = local.file();
    ClusterFile after = new AotCache(this::say).addTo(before.withClasspath(installed));
    if (isRunning(local)) {
      deploy(local, after);
    } else if (before.separateHosts() && !force) {
      throw new IOException(
          "No node can be reached from here, so the new code was not checked. If the cluster is"
              + " stopped, --force installs it unchecked.");
    } else {
      say("No node is running, so the new code is not checked against the stored work.");
    }
    after.write();
  }

  /** The cluster's file names any code that a node has kept, or that a backup may save. */
  private void removeUnlessNamed(Path cluster, String installed) {
    try {
      if (ClusterFile.read(cluster).programs().stream()
          .noneMatch(program -> JavaCommand.classpathOf(program.command()).equals(installed))) {
        Folders.sync(cluster); // A power cut must not bring back a file that does name it.
        Folders.delete(Libraries.homeOf(installed));
      }
    } catch (IOException | ConfigException e) {
      warn(Libraries.homeOf(installed) + " was not deleted: " + e.getMessage());
    }
  }

  private static boolean isRunning(LocalCluster local) throws IOException {
    for (ClusterFile.Node node : local.file().nodes()) {
      if (local.startedByUp(node) || Probe.listens(node)) {
        return true;
      }
    }
    return false;
  }

  private void deploy(LocalCluster local, ClusterFile after)
      throws IOException, InterruptedException {
    try (DirectoryClient directory = new DirectoryClient(local.file(), plainHttp)) {
      Preflight preflight = new Preflight(directory);
      preflight.requireRollable();
      check(preflight, after);
      boolean everywhere;
      try {
        everywhere = replaceAll(local, after);
      } catch (IOException failure) {
        preflight.withdrawAfter(failure);
        throw failure;
      }
      if (everywhere) {
        preflight.awaitAgreement(timeoutOption.timeout());
      } else {
        say("The cluster is ready for the new code. Restart the nodes that up did not start.");
      }
    }
  }

  private void check(Preflight preflight, ClusterFile after)
      throws IOException, InterruptedException {
    Manifest build;
    try {
      build = Preflight.manifestOf(after.model(), Path.of(after.dir()), timeoutOption.timeout());
    } catch (IOException doesNotStart) {
      if (!force) {
        throw doesNotStart;
      }
      say("The new code can't be checked, because it does not start beside the running nodes.");
      return;
    }
    UpgradeCheck check = new UpgradeCheck(preflight, build);
    try {
      if (force) {
        check.force();
      } else {
        say("Checking that the new code can finish all stored work.");

        long millis = timeoutOption.timeout().toMillis();
        check.run(millis, Math.min(millis, FIRM_TIMEOUT_MILLIS));
      }
    } catch (UpgradeCheck.Refused refused) {
      String remedy =
          " With --force, such work waits for a build that can do it, and is listed as stalled.";
      throw new IOException(
          "The new code was not deployed. " + refused.getMessage() + (force ? "" : remedy),
          refused);
    }
  }

  /** Says whether that was every node. */
  @SuppressWarnings("try") // A trial only has to be held.
  private boolean replaceAll(LocalCluster local, ClusterFile after)
      throws IOException, InterruptedException {
    ClusterFile before = local.file();
    ClusterFile soFar = before;
    for (int i = 0; i < after.nodes().size(); i++) {
      if (local.startedByUp(before.nodes().get(i))) {
        // One node is away only while all others serve, so that every shard keeps its quorum.
        new Steadiness(before, plainHttp, timeoutOption.timeout()).await();
        // Once one node has kept the new code, it is what a backup must save.
        try (Trial unused = soFar.equals(before) ? Trial.begin(before) : null) {
          boolean last = soFar.withNode(after.nodes().get(i)).nodes().equals(after.nodes());
          replace(local, soFar, before.nodes().get(i), after.nodes().get(i), last);
        }
        soFar = soFar.withNode(after.nodes().get(i));
      }
    }
    return soFar.nodes().equals(after.nodes());
  }

  private void replace(
      LocalCluster local,
      ClusterFile soFar,
      ClusterFile.Node old,
      ClusterFile.Node next,
      boolean last)
      throws IOException, InterruptedException {
    // The file names new code before any of it runs. A backup saves that code, and if this command
    // is killed, the node must not restart on the old code over what the new has written.
    soFar.withNode(next).write();
    local.stop(List.of(old));
    FileTime stopped = lastWrite(old);
    try {
      local.start(List.of(next), timeoutOption.timeout());
    } catch (IOException e) {
      if (local.startedByUp(next) && Probe.listens(next)) {
        say(
            next.name()
                + " keeps the new code, since the old may not read what it has stored."
                + " Once it is ready, run upgrade again with either build."
                + " If it never is, run down, upgrade and up.");
        throw e;
      }
      local.stop(List.of(next));
      if (!lastWrite(next).equals(stopped) && !readsAllOf(next, old, last)) {
        say(
            next.name()
                + " has run the new code and keeps it, since the old may not read what it has stored."
                + " Start it with skald up. If it fails again, first run upgrade with a mended build.");
        throw e;
      }
      say(old.name() + " is not ready on the new code, so it goes back to the old.");
      soFar.write();
      local.start(List.of(old), timeoutOption.timeout());
      throw e;
    }
    say(next.name() + " runs the new code.");
  }

  /** Call it while the node is stopped. */
  private static FileTime lastWrite(ClusterFile.Node node) throws IOException {
    var newest =
        new SimpleFileVisitor<Path>() {
          FileTime time = FileTime.fromMillis(0);

          @Override
          public FileVisitResult preVisitDirectory(Path folder, BasicFileAttributes attributes) {
            return visitFile(folder, attributes);
          }

          @Override
          public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
            time = Collections.max(List.of(time, attributes.lastModifiedTime()));
            return FileVisitResult.CONTINUE;
          }

          // The folder may hold what is not the node's, such as a volume's lost+found.
          @Override
          public FileVisitResult visitFileFailed(Path file, IOException unreadable) {
            return FileVisitResult.CONTINUE;
          }
        };
    Path data = NodeConfig.load(Path.of(node.config())).data();
    Files.walkFileTree(data, Set.of(FileVisitOption.FOLLOW_LINKS), Integer.MAX_VALUE, newest);
    return newest.time;
  }

  /** Whether {@code reader}'s build is known to read whatever {@code writer}'s stores. */
  private boolean readsAllOf(ClusterFile.Node writer, ClusterFile.Node reader, boolean last)
      throws InterruptedException {
    try {
      Path home = dir.toRealPath();
      Manifest written = Preflight.manifestOf(writer, home, timeoutOption.timeout());
      return Preflight.manifestOf(reader, home, timeoutOption.timeout()).readsAllOf(written, last);
    } catch (IOException doesNotStart) {
      return false;
    }
  }
}
