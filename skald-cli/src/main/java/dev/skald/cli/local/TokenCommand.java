package dev.skald.cli.local;

import dev.skald.cli.remote.StandardOutput;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.TextFiles;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Credential;
import dev.skald.node.security.Scope;
import dev.skald.node.security.Secrets;
import dev.skald.node.security.TokenFile;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code skald token}: edits the token files of every node in a cluster's folder. */
@Command(
    name = "token",
    description = "Add, list or revoke named tokens.",
    subcommands = {TokenCommand.Add.class, TokenCommand.Show.class, TokenCommand.Revoke.class})
public final class TokenCommand {
  private static final int TOKEN_BYTES = 24;

  @Command(name = "add", description = "Make a token, and print it.")
  static final class Add extends FolderCommand {
    @Parameters(index = "0", paramLabel = "NAME", description = "What journals call its holder.")
    private String name = "";

    @Parameters(
        index = "1..*",
        arity = "1..*",
        paramLabel = "SCOPE",
        description = "Such as call:wallet/deposit, signal:checkout/paid, 'read:*' or metrics.")
    private List<String> scopes = new ArrayList<>();

    @Override
    protected void run() throws IOException {
      if (name.chars().anyMatch(Character::isWhitespace)) {
        throw new IllegalArgumentException("a name has no spaces");
      }
      Credential draft =
          new Credential(
              Secrets.randomHex(TOKEN_BYTES),
              new Caller(name, scopes.stream().map(Scope::parse).toList()));
      Credential added = Credential.parse(draft + " " + draft.token(), Caller.ADMIN);
      TokenLock.holding(dir, () -> add(added));
      remind(this);
    }

    private void add(Credential added) throws IOException {
      boolean admin = added.caller().may(Scope.Verb.ADMIN);
      List<Path> files =
          files(dir, admin ? NodeConfig.Http::adminTokens : NodeConfig.Http::clientTokens);
      files.forEach(
          admin ? TokenFile::ofAdmins : TokenFile::ofClients); // A wrong one adds nothing.
      // It is printed first, so that no token works which nobody has been told.
      say(added.token());
      if (spec.commandLine().getOut().checkError()) {
        throw new IOException("the output could not be written, so no token was added");
      }
      for (Path file : files) {
        Secrets.write(
            file, TextFiles.readSecret(file).stripTrailing() + "\n" + added.line() + "\n");
      }
    }
  }

  @Command(name = "list", description = "List the named tokens and their scopes.")
  static final class Show extends FolderCommand {
    @Override
    protected void run() throws IOException {
      Stream.concat(
              files(dir, NodeConfig.Http::clientTokens).stream().map(TokenFile::ofClients),
              files(dir, NodeConfig.Http::adminTokens).stream().map(TokenFile::ofAdmins))
          .flatMap(file -> file.credentials().stream())
          .filter(credential -> !credential.caller().name().isEmpty())
          .distinct()
          .forEach(credential -> say(credential.toString()));
      if (StandardOutput.isLost(spec.commandLine().getOut())) {
        throw new IOException("the output could not be written");
      }
    }
  }

  @Command(name = "revoke", description = "Revoke every token that has this name.")
  static final class Revoke extends FolderCommand {
    @Parameters(index = "0", paramLabel = "NAME")
    private String name = "";

    @Override
    protected void run() throws IOException {
      TokenLock.holding(dir, this::revoke);
      for (ClusterFile.Node lost : ClusterFile.read(dir).lost()) {
        if (Probe.listens(lost)) {
          throw new IOException(
              "%s still runs, and may accept the token, but %s is gone. The other nodes' files have been changed."
                  .formatted(lost.name(), lost.config()));
        }
      }
      say("Revoked " + name + ".");
      remind(this);
    }

    private void revoke() throws IOException {
      List<Path> files = new ArrayList<>(files(dir, NodeConfig.Http::clientTokens));
      files.addAll(files(dir, NodeConfig.Http::adminTokens));
      boolean found = false;
      for (Path file : files) {
        List<String> lines = TextFiles.readSecret(file).lines().toList();
        List<String> kept =
            lines.stream().filter(line -> !line.strip().startsWith("[" + name + "]")).toList();
        if (kept.size() < lines.size()) {
          found = true;
          Secrets.write(file, textOf(kept));
        }
      }
      if (!found) {
        throw new ConfigException("No token has the name " + name);
      }
    }

    /** A file must hold a token, so the last one gives way to one that nobody has been told. */
    private static String textOf(List<String> lines) {
      String text = lines.stream().map(line -> line + "\n").collect(Collectors.joining());
      return lines.stream().allMatch(line -> line.isBlank() || line.strip().startsWith("#"))
          ? text + "[placeholder] metrics " + Secrets.randomHex(TOKEN_BYTES) + "\n"
          : text;
    }
  }

  private static List<Path> files(Path dir, Function<NodeConfig.Http, Path> which)
      throws IOException {
    ClusterFile cluster = ClusterFile.read(dir);
    List<ClusterFile.Node> lost = cluster.lost();
    return cluster.nodes().stream()
        .filter(node -> !lost.contains(node))
        .map(node -> which.apply(NodeConfig.load(Path.of(node.config())).http()))
        .distinct()
        .toList();
  }

  private static void remind(FolderCommand command) throws IOException {
    ClusterFile cluster = ClusterFile.read(command.dir);
    for (ClusterFile.Node lost : cluster.lost()) {
      command.warn(
          "%s's tokens are unchanged, since %s is gone. If it comes back, give it another node's *.tokens."
              .formatted(lost.name(), lost.config()));
    }
    if (cluster.separateHosts()) {
      command.warn("this takes effect once you copy each node's *.tokens to its host.");
    }
  }
}
