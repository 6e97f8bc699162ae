package dev.skald.tidewell.provider;

import dev.skald.node.loop.FileTable;
import java.net.InetAddress;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs the provider in the foreground. */
@Command(name = "provider", description = "Run Tidewell's simulated payment provider.")
public final class ProviderCommand implements Callable<Integer> {
  @Option(names = "--port", required = true, paramLabel = "PORT", description = "0 picks one.")
  private int port;

  @Option(
      names = "--listen",
      paramLabel = "HOST",
      description = "In place of loopback. It asks for no token, so use a private test network.")
  private InetAddress host = InetAddress.getLoopbackAddress();

  public static void main(String[] args) {
    System.exit(new CommandLine(new ProviderCommand()).execute(args));
  }

  @Override
  public Integer call() {
    FileTable.growSoon();
    try (Provider provider = Provider.start(host, port)) {
      System.out.println("The simulated payment provider is at " + provider.uri());
      provider.awaitClose();
      return CommandLine.ExitCode.OK;
    } catch (IllegalArgumentException e) {
      System.err.println(e.getMessage());
      return CommandLine.ExitCode.SOFTWARE;
    }
  }
}
