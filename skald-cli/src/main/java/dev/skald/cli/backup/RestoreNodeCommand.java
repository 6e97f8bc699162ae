package dev.skald.cli.backup;

import dev.skald.core.port.DamagedException;
import dev.skald.node.backup.BackupBucket;
import dev.skald.node.backup.BackupStore;
import dev.skald.node.backup.RestoringMark;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.storage.RestoredFolder;
import dev.skald.node.storage.folder.StorageException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/**
 * {@code skald restore-node}. A node never does this by itself, since it could not tell a new
 * cluster from one that has run and lost its disks.
 */
@Command(
    name = "restore-node",
    description = {
      "Download one node's shards from a bucket, after skald restore --hosts.",
      "Run it on the node's machine, before the node first starts. It is safe to repeat."
    })
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class RestoreNodeCommand implements Callable<Integer> {
  @Parameters(
      paramLabel = "FILE",
      description = "The node's node.toml, with restore.json beside it.")
  private Path file;

  @Mixin private BucketSecrets secrets = new BucketSecrets();

  @Spec private CommandSpec spec;

  @Override
  public Integer call() throws IOException {
    NodeConfig config = NodeConfig.loadOwn(file);
    RestoreFile restore = RestoreFile.readBeside(file, config.cluster());
    RestoringMark mark = new RestoringMark(config);
    String outcome = "%s has been restored from backup %s already. Nothing was changed.";
    if (!mark.isDone()) {
      download(config, restore, mark);
      outcome = "%s has its shards of backup %s, and can be started.";
    }
    spec.commandLine().getOut().println(outcome.formatted(config.name(), restore.backup()));
    return CommandLine.ExitCode.OK;
  }

  private void download(NodeConfig config, RestoreFile restore, RestoringMark mark)
      throws IOException {
    try (BackupBucket bucket = BackupBucket.forReading(secrets.accessTo(restore.from()))) {
      BackupStore.Contents backup = bucket.read(restore.backup());
      if (mark.isHalfDone()) {
        RestoredFolder.abandon(config.data());
      }
      RestoredFolder.claim(config.data(), config.clusterIdentity(), config.node());
      mark.begin();
      restore.plan().fill(List.of(config), backup, bucket);
      mark.end();
    } catch (StorageException | DamagedException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
