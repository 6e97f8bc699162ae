package dev.skald.cli.roll;

import dev.skald.cli.jvm.JavaCommand;
import dev.skald.cli.jvm.Libraries;
import dev.skald.cli.local.AotCache;
import dev.skald.cli.local.ClusterFile;
import dev.skald.cli.local.DirectoryClient;
import dev.skald.cli.local.LocalCluster;
import dev.skald.cli.local.Preflight;
import dev.skald.cli.local.Probe;
import dev.skald.cli.local.Trial;
import dev.skald.model.deploy.Manifest;
import dev.skald.model.deploy.UpgradeCheck;
import dev.skald.node.MissingDeclarations;
import dev.skald.node.config.ConfigException;
import dev.skald.node.setup.NodeSetup;
import dev.skald.node.storage.folder.Folders;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code skald upgrade}. */
@Command(
    name = "upgrade",
    description = {
      "Install new code, check it, and restart the nodes on it, in waves.",
      "On separate machines, give a command that puts the new code on one node and restarts it."
    })
public final class UpgradeCommand extends RollingCommand {
  /** Outside calls and steps that are under way end within this time, if all is well. */
  private static final long FIRM_TIMEOUT_MILLIS = 15_000;

  @Option(
      names = "--classpath",
      paramLabel = "PATH",
      description =
          "Your application's jars and folders, with its libraries, as in 'target/app.jar:target/lib/*'. Skald's are added.")
  private @Nullable String classpath;

  @Option(
      names = "--force",
      description = "Deploy a build that lacks code or migrations which stored work needs.")
  private boolean force;

  @Override
  protected void run(LocalCluster local) throws IOException, InterruptedException {
    if (!resume) {
      RollProgress.abandon(dir, "upgrade");
    }
    ClusterFile before = local.file();
    Probe.requireNoCopy(before);
    local.requireNotRemoved(before.nodes());
    String installed = resume ? unfinished(before) : install(before);
    try {
      switchTo(local, installed);
    } catch (IOException | RuntimeException failure) {
      removeUnlessNamed(Path.of(before.dir()), installed);
      throw failure;
    }
    RollProgress.forgetAbandoned(dir, "upgrade");
    NodeSetup.introduce(before.nodes().stream().map(node -> Path.of(node.config())).toList());
    say("Installed. From now on the nodes run the code in " + Libraries.homeOf(installed));
  }

  private String install(ClusterFile cluster) throws IOException {
    Libraries libraries = new Libraries(classpath);
    libraries.requireClass(JavaCommand.mainClassOf(cluster.nodes().getFirst().command()));
    return libraries.installIn(Path.of(cluster.dir()));
  }

  /** The class path that the last upgrade installed. */
  private String unfinished(ClusterFile cluster) throws IOException {
    if (classpath != null) {
      throw new ConfigException(
          "--resume goes on with the code that is already installed, so leave out --classpath");
    }
    String newest = JavaCommand.classpathOf(cluster.byBuild().getLast().command());
    if (RollProgress.resume(dir, "upgrade").build() != Libraries.numberOf(newest)) {
      throw new ConfigException("No node has the code of that upgrade, so leave out --resume");
    }
    return newest;
  }

  private void switchTo(LocalCluster local, String installed)
      throws IOException, InterruptedException {
    ClusterFile before = local.file();
    ClusterFile after = new AotCache(this::say).addTo(before.withClasspath(installed));
    if (isRunning(local)) {
      deploy(
          local,
          after,
          resume
              ? RollProgress.resume(dir, "upgrade")
              : RollProgress.fresh(dir, "upgrade", Libraries.numberOf(installed)));
    } else if (before.separateHosts() && !force) {
      throw new IOException(
          "No node can be reached from here, so the new code was not checked. If the cluster is"
              + " stopped, --force installs it unchecked.");
    } else {
      if (!force) {
        checkWhileStopped(before, after);
      }
      if (!resume) {
        LastRun.noteIn(installed, before);
      }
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

  private void deploy(LocalCluster local, ClusterFile after, RollProgress progress)
      throws IOException, InterruptedException {
    requireSameSchemes(local);
    try (DirectoryClient directory = new DirectoryClient(local.file(), plainHttp)) {
      Preflight preflight = new Preflight(directory, this::warn);
      directory.requireSupportedFormat();
      check(preflight, after);
      boolean everywhere;
      try {
        everywhere = replaceAll(local, after, progress);
      } catch (IOException | RuntimeException failure) {
        preflight.withdrawAfter(failure);
        throw failure;
      }
      if (everywhere) {
        Map<String, Integer> routes = preflight.awaitAgreement(timeout()).routes();
        if (routes != null) {
          routes.forEach(
              (saga, plan) ->
                  say(
                      "New sagas of %s still get plan %d, until you run skald route %1$s --clear."
                          .formatted(saga, plan)));
        }
      } else {
        say(
            "The cluster is ready for the new code. "
                + (words.isEmpty()
                    ? "Restart the nodes that up did not start."
                    : "Put it on the nodes that were left out."));
      }
    }
  }

  /** Such a node would look as if the new code did not start. */
  private static void requireSameSchemes(LocalCluster local) throws IOException {
    for (ClusterFile.Node node : local.file().nodes()) {
      if (local.startedByUp(node) && !node.asConfigured().equals(node)) {
        throw new ConfigException(
            "http.tls has changed in %s's file, so run skald restart first".formatted(node.name()));
      }
    }
  }

  private void checkWhileStopped(ClusterFile before, ClusterFile after)
      throws IOException, InterruptedException {
    Preflight.Description build;
    try {
      build = Preflight.describe(after.model(), Path.of(after.dir()), timeout());
    } catch (IOException doesNotStart) {
      return; // Then it makes no call, and skald up says why.
    }
    requireDeclared(build.omissions());
    BuildComparison.check(before, build.manifest(), timeout());
  }

  private void requireDeclared(MissingDeclarations omissions) throws IOException {
    if (!force && !omissions.required().isEmpty()) {
      throw new IOException(
          "The new code was not deployed. " + String.join(". ", omissions.required()) + ".");
    }
    omissions.required().forEach(this::warn);
  }

  private void check(Preflight preflight, ClusterFile after)
      throws IOException, InterruptedException {
    Preflight.Description build;
    try {
      build = Preflight.describe(after.model(), Path.of(after.dir()), timeout());
    } catch (IOException doesNotStart) {
      if (!force) {
        throw doesNotStart;
      }
      say("The new code can't be checked, because it does not start beside the running nodes.");
      return;
    }
    requireDeclared(build.omissions());
    UpgradeCheck check = new UpgradeCheck(preflight, build.manifest());
    try {
      if (force) {
        check.force();
      } else {
        say("Checking that the new code can finish all stored work.");
        long millis = timeout().toMillis();
        check.run(millis, Math.min(millis, FIRM_TIMEOUT_MILLIS));
      }
    } catch (UpgradeCheck.Refused refused) {
      String remedy =
          " With --force, work that it can't do waits for a build that can, and is listed as stalled.";
      throw new IOException(
          "The new code was not deployed. " + refused.getMessage() + (force ? "" : remedy),
          refused);
    }
  }

  /** Says whether that was every node. */
  @SuppressWarnings("try") // A trial only has to be held.
  private boolean replaceAll(LocalCluster local, ClusterFile after, RollProgress progress)
      throws IOException, InterruptedException {
    ClusterFile before = local.file();
    if (words.isEmpty() && !before.separateHosts()) {
      takeOverStopped(local, progress);
    }
    List<ClusterFile.Node> nodes = new ArrayList<>();
    for (ClusterFile.Node node : before.nodes()) {
      if (!words.isEmpty() || local.startedByUp(node) || progress.isBegun(node.name())) {
        nodes.add(node);
      }
    }
    AtomicBoolean tried = new AtomicBoolean(resume);
    return roll(
        before,
        nodes,
        progress,
        name -> {
          // Once one node has kept the new code, it is what a backup must save.
          try (Trial unused = tried.getAndSet(true) ? null : Trial.begin(before)) {
            // The file names new code before any of it runs. A backup saves that code, and if this
            // command is killed, the node must not restart on the old code over what the new wrote.
            record(after.node(name));
            if (words.isEmpty()) {
              replace(local, before.node(name), after);
            } else {
              runWordsFor(after.node(name));
            }
          }
        });
  }

  /** A node that an unfinished upgrade has left down goes first, or no other could be spared. */
  private void takeOverStopped(LocalCluster local, RollProgress progress) throws IOException {
    List<String> touched = RollProgress.touchedByAbandoned(dir, "upgrade");
    for (ClusterFile.Node node : local.file().nodes()) {
      if (touched.contains(node.name())
          && !progress.isDone(node.name())
          && !local.startedByUp(node)
          && !Probe.listens(node)) {
        progress.begin(List.of(node.name()));
      }
    }
  }

  /** Changes one node in the cluster's file. */
  private synchronized void record(ClusterFile.Node node) throws IOException {
    ClusterFile.read(dir).withNode(node).write();
  }

  private void replace(LocalCluster local, ClusterFile.Node old, ClusterFile after)
      throws IOException, InterruptedException {
    ClusterFile.Node next = after.node(old.name());
    local.stop(List.of(old));
    long stopped = LastRun.stampOf(old);
    try {
      local.start(List.of(next), timeout());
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
      boolean last = ClusterFile.read(dir).nodes().equals(after.nodes());
      if (LastRun.stampOf(next) != stopped && !readsAllOf(next, old, last)) {
        say(
            next.name()
                + " has run the new code and keeps it, since the old may not read what it has stored."
                + " Start it with skald up. If it fails again, run upgrade with a mended build.");
        throw e;
      }
      say(old.name() + " is not ready on the new code, so it goes back to the old.");
      record(old);
      local.start(List.of(old), timeout());
      throw e;
    }
    say(next.name() + " runs the new code.");
  }

  /** Whether {@code reader}'s build is known to read whatever {@code writer}'s stores. */
  private synchronized boolean readsAllOf(
      ClusterFile.Node writer, ClusterFile.Node reader, boolean last) throws InterruptedException {
    try {
      Path home = dir.toRealPath();
      Manifest written = Preflight.manifestOf(writer, home, timeout());
      return Preflight.manifestOf(reader, home, timeout()).readsAllOf(written, last);
    } catch (IOException doesNotStart) {
      return false;
    }
  }
}
