package dev.skald.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A PostgreSQL server of a test's own, on loopback. */
final class Postgres {
  private static final Path DEBIAN = Path.of("/usr/lib/postgresql");

  private final Path programs = programs().orElseThrow();
  private final Path home;
  private final int port = RealCluster.freePorts();

  /** {@code home} is an empty folder, which every user must be able to reach. */
  Postgres(Path home) throws IOException, InterruptedException {
    this.home = home;
    Files.setPosixFilePermissions(home, PosixFilePermissions.fromString("rwxrwxrwx"));
    run("initdb", "--no-sync", "--auth=trust", "--username=shop");
  }

  /** Debian keeps them off the PATH. */
  static Optional<Path> programs() throws IOException {
    List<Path> folders = new ArrayList<>();
    if (Files.isDirectory(DEBIAN)) {
      try (Stream<Path> versions = Files.list(DEBIAN)) {
        versions.forEach(version -> folders.add(version.resolve("bin")));
      }
    }
    Stream.of(System.getenv("PATH").split(File.pathSeparator)).map(Path::of).forEach(folders::add);
    return folders.stream().filter(bin -> Files.isExecutable(bin.resolve("initdb"))).findFirst();
  }

  String url() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=shop";
  }

  void start() throws IOException, InterruptedException {
    String options = "-h 127.0.0.1 -p " + port + " -c unix_socket_directories= -c fsync=off";
    run("pg_ctl", "start", "--log=" + home.resolve("log"), "--options=" + options);
  }

  /** Stops it with no shutdown, if it runs. */
  void kill() throws IOException, InterruptedException {
    if (Files.exists(home.resolve("data/postmaster.pid"))) {
      run("pg_ctl", "stop", "--mode=immediate");
    }
  }

  /** Gives the first column of any rows. */
  List<String> execute(String sql) throws SQLException {
    List<String> values = new ArrayList<>();
    try (Connection connection = DriverManager.getConnection(url());
        Statement statement = connection.createStatement()) {
      ResultSet rows = statement.execute(sql) ? statement.getResultSet() : null;
      while (rows != null && rows.next()) {
        values.add(rows.getString(1));
      }
    }
    return values;
  }

  private void run(String program, String... options) throws IOException, InterruptedException {
    List<String> command = new ArrayList<>();
    if (System.getProperty("user.name").equals("root")) { // It refuses to run as root.
      command.addAll(List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"));
    }
    command.addAll(List.of(programs.resolve(program).toString(), "--pgdata=data"));
    command.addAll(List.of(options));
    Process process =
        new ProcessBuilder(command).directory(home.toFile()).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    assertThat(process.waitFor()).as(output).isZero();
  }
}
