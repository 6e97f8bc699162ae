package dev.skald.system;

import static dev.skald.system.RealCluster.json;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.COPY_ATTRIBUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.json.Json;
import dev.skald.node.storage.folder.FoundingFile;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.jar.Attributes;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The Dockerfile's commands, as plain processes with empty volumes. */
@Timeout(240)
class ContainersTest {
  private static final Path DEPLOY = Path.of("..", "deploy");
  private static final String MAIN = dev.skald.tidewell.Main.class.getName();

  @TempDir Path temp;
  private final Map<Integer, Process> running = new HashMap<>();
  private RealCluster cluster;
  private int volumes;

  @AfterEach
  void stop() {
    List.copyOf(running.keySet()).forEach(this::kill);
  }

  @Test
  void emptyVolumesAreFoundedOnceByOneCommand() throws Exception {
    install();
    startPod(1);
    startPod(2);
    assertThat(health(1).body().path("detail").asString()).contains("empty disk", "skald found");
    health(2);
    assertThat(found(3).err()).contains("can't reach n3");

    startWithSecretsInEnvironment(3);
    assertThat(health(3).status()).isEqualTo(503);
    Cli founded = found(60);
    assertThat(founded.exit()).as(founded.err()).isZero();
    cluster.call("wallet/ann/deposit", "{'amount':5}");

    // A new volume is a lost disk: the command leaves it to catch up, and resets nothing.
    awaitHealthy(2);
    kill(2);
    startPod(2);
    health(2);
    assertThat(found(60).exit()).isZero();
    awaitHealthy(2);
    assertThat(Files.readString(temp.resolve("n2.log"))).doesNotContain("Founding this node");
    kill(1);
    assertThat(cluster.state("wallet/ann")).isEqualTo(json("{'balance':5,'spent':0}"));
  }

  @Test
  void aClusterThatHasLostEveryVolumeIsNotFoundedAgain() throws Exception {
    foundAndLoseEveryVolume();

    Cli again = found(60);

    assertThat(again.exit()).isNotZero();
    assertThat(again.err()).contains("has run before");
    assertThat(health(1).status()).isEqualTo(503);
  }

  @Test
  void notEvenFromInsideAPod() throws Exception {
    install();
    startEmptyPods();
    Cli first = foundInPod();
    assertThat(first.exit()).isNotZero();
    String code = first.err().strip().replaceFirst("(?s).*--new-volumes ", "");
    Cli confirmed = foundInPod("--new-volumes", code);
    assertThat(confirmed.exit()).as(confirmed.err()).isZero();
    assertThat(foundInPod().exit()).isZero();
    stop();
    startEmptyPods();

    for (Cli again : List.of(foundInPod(), foundInPod("--new-volumes", code))) {
      assertThat(again.exit()).as(again.out()).isNotZero();
      assertThat(again.err()).contains("has run before");
    }
    RealCluster.Answer bare =
        cluster.send(
            HttpRequest.newBuilder(URI.create(url(1) + "/v1/admin/found"))
                .header(
                    "Authorization",
                    "Bearer " + cluster.description().path("adminToken").asString())
                .POST(HttpRequest.BodyPublishers.noBody()));
    assertThat(bare.status()).isEqualTo(409);
    assertThat(health(1).status()).isEqualTo(503);
  }

  @Test
  void norOneWhoseFilesShowThatItHasGivenANodeUp() throws Exception {
    install();
    Path file = temp.resolve("etc/skald/n2/node.toml");
    Files.writeString(file, "knownHistory = 2\n" + Files.readString(file));
    startEmptyPods();

    assertThat(found(20).err()).contains("founded already, as n2 shows");
  }

  private Cli foundInPod(String... more) throws Exception {
    Path token =
        Files.writeString(
            temp.resolve("token"), cluster.description().path("adminToken").asString());
    Stream<Object> usual =
        Stream.of("found", "--token-file", token, "--url", url(1), "--timeout", 60);
    return Cli.run(Stream.concat(usual, Stream.of(more)).toArray());
  }

  private void startEmptyPods() throws Exception {
    for (int index = 1; index <= 3; index++) {
      startPod(index);
      health(index);
    }
  }

  private void foundAndLoseEveryVolume() throws Exception {
    install();
    startEmptyPods();
    assertThat(found(60).exit()).isZero();
    stop();
    startEmptyPods();
  }

  @Test
  void aRestoredClusterWhoseVolumesWereLeftEmptyIsNotFounded() throws Exception {
    install("restore", "--from=" + Fixtures.copy(Path.of("src/test/backups/0.2.0"), temp));
    startPod(1);

    assertThat(health(1).body().path("detail").asString()).contains("made from a backup");
    assertThat(found(10).err()).contains("made from a backup");

    startWithSecretsInEnvironment(3);
    assertThat(health(3).body().path("detail").asString()).contains("made from a backup");
  }

  @Test
  void aTicketTakenJustBeforeACrashLeadsToALogAtTheNextStart() throws Exception {
    install();
    for (int index = 1; index <= 3; index++) {
      startPod(index);
    }
    for (int index = 1; index <= 3; index++) {
      assertThat(health(index).status()).isEqualTo(503);
      kill(index);
      FoundingFile file = FoundingFile.prepare(dataOn(index));
      assertThat(file.take(file.state().id())).isTrue();
    }

    restartPodsOnTheirVolumes();
    cluster.call("wallet/ann/deposit", "{'amount':5}");
    restartPodsOnTheirVolumes();

    assertThat(cluster.state("wallet/ann")).isEqualTo(json("{'balance':5,'spent':0}"));
  }

  private void restartPodsOnTheirVolumes() throws Exception {
    stop();
    volumes = 0;
    for (int index = 1; index <= 3; index++) {
      startPod(index);
    }
    for (int index = 1; index <= 3; index++) {
      awaitHealthy(index);
    }
  }

  private Path dataOn(int volume) throws IOException {
    return Path.of(temp + "/volume" + volume + find("Dockerfile", "ENV SKALD_DATA=(.*)"));
  }

  /** Lays out what the image holds, and writes the nodes' folders that become their secrets. */
  private void install() throws IOException {
    install("init", "--shards=3");
  }

  private void install(String command, String option) throws IOException {
    for (String script : List.of("bin/skald", "bin/find-jdk")) {
      Path copy = temp.resolve("opt/skald").resolve(script);
      Files.createDirectories(copy.getParent());
      Files.copy(Path.of("..", script), copy, COPY_ATTRIBUTES);
    }
    Files.createDirectories(temp.resolve("opt/app"));
    Manifest manifest = new Manifest();
    manifest.getMainAttributes().put(Attributes.Name.MANIFEST_VERSION, "1.0");
    manifest
        .getMainAttributes()
        .put(
            Attributes.Name.CLASS_PATH,
            Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(entry -> Path.of(entry).toUri().toString())
                .collect(Collectors.joining(" ")));
    Path jar = Files.createDirectories(temp.resolve("opt/skald/lib")).resolve("all.jar");
    new JarOutputStream(Files.newOutputStream(jar), manifest).close();

    int port = RealCluster.freePorts();
    Cli.succeed(
        command,
        "--dir=" + temp.resolve("etc/skald"),
        "--containers",
        "--hosts=127.0.0.1,127.0.0.2,127.0.0.3",
        "--port=" + port,
        "--provider=http://127.0.0.1:" + port,
        "--memory=768MiB",
        "--loops=1",
        option);
    cluster = new RealCluster(temp.resolve("etc/skald"));
  }

  private void startPod(int index) throws IOException {
    String args = find("Dockerfile", "CMD (.*)").replace("node.toml", "n" + index + "/node.toml");
    start(index, args, Map.of());
  }

  /** The image's own arguments, with n1's file and nothing beside it. */
  private void startWithSecretsInEnvironment(int index) throws IOException {
    Path secrets = temp.resolve("etc/skald/n" + index);
    Files.copy(temp.resolve("etc/skald/n1/node.toml"), temp.resolve("etc/skald/node.toml"));
    start(
        index,
        find("Dockerfile", "CMD (.*)"),
        Map.of(
            "SKALD_NODE", "n" + index,
            "SKALD_AUTHORITY", Files.readString(secrets.resolve("authority.crt")),
            "SKALD_CERTIFICATE", Files.readString(secrets.resolve("node.crt")),
            "SKALD_KEY", Files.readString(secrets.resolve("node.key")),
            "SKALD_CLIENT_TOKENS", Files.readString(secrets.resolve("client.tokens")),
            "SKALD_ADMIN_TOKENS", Files.readString(secrets.resolve("admin.tokens"))));
  }

  private void start(int index, String args, Map<String, String> environment) throws IOException {
    List<String> command = new ArrayList<>();
    for (String words : List.of(find("Dockerfile", "ENTRYPOINT (.*)"), args)) {
      for (String word : Json.read(words.getBytes(UTF_8), String[].class)) {
        command.add(word.startsWith("/") ? temp + word : word.replace("com.example.Main", MAIN));
      }
    }
    command.set(0, temp + find("Dockerfile", "ENV PATH=(.*):") + "/" + command.getFirst());
    ProcessBuilder process = new ProcessBuilder(command).redirectErrorStream(true);
    process.environment().putAll(environment);
    process.environment().put("SKALD_JAVA_HOME", System.getProperty("java.home"));
    process.environment().put("SKALD_DATA", dataOn(++volumes).toString());
    running.put(index, process.redirectOutput(temp.resolve("n" + index + ".log").toFile()).start());
  }

  private static String find(String file, String pattern) throws IOException {
    Matcher found = Pattern.compile(pattern).matcher(Files.readString(DEPLOY.resolve(file)));
    assertThat(found.find()).as(pattern).isTrue();
    return found.group(1);
  }

  private void kill(int index) {
    running.remove(index).destroyForcibly().onExit().join();
  }

  private Cli found(int timeoutSeconds) {
    return Cli.run("found", "--dir", cluster.dir(), "--url", url(1), "--timeout", timeoutSeconds);
  }

  private String url(int index) {
    return cluster.description().path("nodes").path(index - 1).path("http").asString();
  }

  /** Waits for the node to answer at all. */
  private RealCluster.Answer health(int index) throws Exception {
    while (true) {
      try {
        return cluster.send(HttpRequest.newBuilder(URI.create(url(index) + "/health")));
      } catch (IOException notYet) {
        assertThat(running.get(index).isAlive())
            .as(Files.readString(temp.resolve("n" + index + ".log")))
            .isTrue();
        Thread.sleep(100);
      }
    }
  }

  private void awaitHealthy(int index) throws Exception {
    while (health(index).status() != 200) {
      Thread.sleep(100);
    }
  }
}
