package dev.skald.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.skald.cli.ops.Ops;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import picocli.CommandLine;
import picocli.CommandLine.Model.CommandSpec;

/** What the commands print is whole, true, and on the disk when they say that it is. */
class OutputTest {
  @TempDir Path dir;
  private final OutputFile file = new OutputFile();
  private final StringWriter err = new StringWriter();
  private HttpServer node;
  private Path cursors;
  private volatile String answer = "";

  private final class OutputFile extends PrintWriter implements Screen.Lasting {
    /** At each sync, what had been printed, and the cursor that was saved. */
    final List<String> syncs = new ArrayList<>();

    boolean torn;

    OutputFile() {
      super(new StringWriter());
    }

    @Override
    public void sync() throws IOException {
      syncs.add(text() + "at " + Files.readAllLines(cursors).getLast());
    }

    @Override
    public boolean endsMidLine() {
      return torn;
    }

    String text() {
      return out.toString().replace('"', '\'');
    }
  }

  @BeforeEach
  void start() throws IOException {
    node = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    node.createContext(
        "/",
        exchange -> {
          try (exchange) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().write(answer.replace('\'', '"').getBytes(UTF_8));
          }
        });
    node.start();
    String url = "http://127.0.0.1:" + node.getAddress().getPort();
    Files.writeString(
        dir.resolve("cluster.json"),
        "{\"adminToken\": \"secret\", \"nodes\": [{\"http\": \"" + url + "\"}]}");
    cursors = Files.writeString(dir.resolve("cursors"), "t\nold\n");
  }

  @AfterEach
  void stop() {
    node.stop(0);
  }

  private int run(String... arguments) {
    CommandLine root = new CommandLine(CommandSpec.create());
    Ops.COMMANDS.forEach(root::addSubcommand);
    return root.setOut(file)
        .setErr(new PrintWriter(err))
        .execute(
            Stream.concat(Stream.of(arguments), Stream.of("--dir=" + dir)).toArray(String[]::new));
  }

  private void follow(String entry) {
    answer = "{'entries': [" + entry + "], 'next': ['new'], 'caughtUp': true}";
    assertThat(run("follow", "t", "--cursor-file=" + cursors)).isZero();
  }

  @Test
  void followPutsItsLinesOnTheDiskBeforeItsCursor() {
    follow("{'n':1}");
    assertThat(file.syncs).containsExactly("{'n':1}\nat old");
  }

  @Test
  void followDoesNotAddToALineThatACrashCutShort() {
    file.torn = true;
    follow("{'n':1}");
    assertThat(file.text()).isEqualTo("\n{'n':1}\n");
  }

  @Test
  void followPassesOnAnEntryThatATreeCannotHold() {
    String odd = "{'result':{'a':1,'a':2},'big':" + "9".repeat(2000) + ",'zero':-0.0}";
    follow(odd);
    assertThat(file.text()).isEqualTo(odd + "\n");
  }

  @Test
  void followPassesOnAValueAsDeepAsANodeStores() {
    String deep = "{'result':" + "[".repeat(500) + "]".repeat(500) + "}";
    follow(deep);
    assertThat(file.text()).isEqualTo(deep + "\n");
  }

  @Test
  void anExportIsOnTheDiskWhenItSucceeds() {
    answer = "{'objects': [{'n': 2}], 'next': null}";
    assertThat(run("export", "t")).isZero();
    assertThat(file.syncs).containsExactly("{'n':2}\nat old");
  }

  @Test
  void aPurgeIsNotTakenForTheSagasStart() {
    answer =
        """
        {'status': 'completed', 'purged': true,
         'entries': [{'time': 0, 'outcome': 'applied', 'message': 'purge'}]}""";
    assertThat(run("saga", "t/k")).isZero();
    assertThat(file.text()).doesNotContain("started").contains("has been purged");
  }

  @Test
  void resumingATypeFailsIfThatLeavesOneOfItsHandlersPaused() {
    answer = "{'paused': [{'type': 'wallet', 'handler': 'debit', 'since': 0}]}";
    assertThat(run("resume", "stock")).isZero();
    assertThat(run("resume", "wallet")).isNotZero();
    assertThat(err.toString()).contains("skald resume wallet debit");
  }
}
