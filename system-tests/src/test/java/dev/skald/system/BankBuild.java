package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import javax.tools.ToolProvider;

/** The example bank's sources, as its team might change them from one release to the next. */
record BankBuild(Map<String, String> sources) {
  private static final Path SOURCES = Path.of("../examples/bank/src/main/java/dev/skald/bank");
  private static final Path FORMAT =
      Path.of("../skald-model/src/main/java/dev/skald/model/wire/Format.java");

  static BankBuild original() throws IOException {
    Map<String, String> sources = new HashMap<>();
    try (Stream<Path> files = Files.list(SOURCES)) {
      for (Path file : files.toList()) {
        sources.put(file.getFileName().toString(), Files.readString(file));
      }
    }
    return new BankBuild(sources);
  }

  /** Accounts gain a currency, which is EUR in the initial state. */
  BankBuild withAddedField() {
    return edit(
        "Account.java",
        "int underWay) {",
        """
        int underWay, String currency) {
          Account(String owner, String number, long balance, int underWay) {
            this(owner, number, balance, underWay, "EUR");
          }
        """);
  }

  /** Version 2 of the wire's plan needs no approval. */
  BankBuild withNewPlan() {
    return edit(
        "Bank.java",
        ".saga(Transfer.SAGA)",
        """
        .saga(Transfer.SAGA)
        .saga(dev.skald.api.Saga.of("wire", 2, Wire.class, plan -> {
          plan.step("debit", (w, done) -> new Account.Debit(w.amount()).to(w.from()));
          plan.pointOfNoReturn();
          plan.action("pay", (w, done) -> new Clearing.Pay(w.iban(), w.amount()));
          return plan.step("settle", (w, done) -> new Account.Settle(0).to(w.from()));
        }))
        """);
  }

  BankBuild withoutOldPlan() {
    return edit("Bank.java", ".saga(Wire.SAGA)", "");
  }

  /** The balance is renamed to cents. */
  BankBuild withMigration() {
    return edit("Account.java", "balance", "cents")
        .edit(
            "Bank.java",
            "private Bank() {}",
            "record V1(String owner, String number, long balance, int underWay, String currency) {}")
        .edit(
            "Bank.java",
            "Account.CLOSED)",
            """
            Account.CLOSED).withMigration(
                new V1("", "", 0, 0, "EUR"),
                old -> new Account(old.owner, old.number, old.balance, old.underWay))
            """);
  }

  /** Stands for a node that has started, but never passes its health check. */
  BankBuild neverReadyOn(int port) {
    return edit(
        "Bank.java",
        "Skald.run(args, config -> app(URI.create(config.app(\"clearing\"))));",
        """
        try {
          var address = new java.net.InetSocketAddress("127.0.0.1", %d);
          com.sun.net.httpserver.HttpServer.create(address, 0).start();
        } catch (java.io.IOException e) {
          throw new java.io.UncheckedIOException(e);
        }
        """
            .formatted(port));
  }

  /**
   * Stands for a node that opens its data and ends before it is ready, unless {@code mended}
   * exists.
   */
  BankBuild exitingUnless(Path mended) {
    return edit(
        "Bank.java",
        "Skald.run(args, config -> app(URI.create(config.app(\"clearing\"))));",
        """
        Skald.run(args, config -> {
          if (System.getProperty(Skald.MANIFEST_PROPERTY) == null && !new java.io.File("%s").exists()) {
            try {
              java.nio.file.Files.delete(java.nio.file.Files.createTempFile(config.data(), "", ""));
              Thread.sleep(2000);
            } catch (Exception e) {
              throw new IllegalStateException(e);
            }
            Runtime.getRuntime().halt(1);
          }
          return app(URI.create(config.app("clearing")));
        });
        """
            .formatted(mended));
  }

  /** With a release of Skald that knows one more format version, and stamps its batches with it. */
  BankBuild withNextFormat() throws IOException {
    return withNewestFormat(Format.newest() + 1);
  }

  BankBuild withNewestFormat(int format) throws IOException {
    Map<String, String> more = new HashMap<>(sources);
    more.put("Format.java", Files.readString(FORMAT));
    String method = "public static int newest() {\n    return ";
    return new BankBuild(more).edit("Format.java", method + Format.newest(), method + format);
  }

  /** Returns the folder of classes. */
  Path compileIn(Path parent) throws IOException {
    Path dir = Files.createTempDirectory(parent, "bank");
    List<String> arguments = new ArrayList<>(List.of("-proc:none", "-d", dir.toString()));
    arguments.addAll(List.of("-cp", System.getProperty("java.class.path")));
    for (Map.Entry<String, String> source : sources.entrySet()) {
      arguments.add(Files.writeString(dir.resolve(source.getKey()), source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    int exit =
        ToolProvider.getSystemJavaCompiler()
            .run(null, errors, errors, arguments.toArray(String[]::new));
    assertThat(exit).as("%s", errors).isZero();
    return dir;
  }

  private BankBuild edit(String file, String from, String to) {
    assertThat(sources.get(file)).contains(from);
    Map<String, String> edited = new HashMap<>(sources);
    edited.put(file, sources.get(file).replace(from, to));
    return new BankBuild(edited);
  }
}
