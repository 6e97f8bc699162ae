package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.skald.node.backup.BucketAccess;
import dev.skald.node.backup.ObjectStore;
import dev.skald.node.config.BucketAddress;
import dev.skald.node.security.Secrets;
import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A real S3-compatible server on loopback, with one bucket and one user. */
final class SeaweedFs implements AutoCloseable {
  static final String BUCKET = "backups";
  static final String SECRET = "a-secret-of-the-test";
  static final String KEY = "5c".repeat(32);

  private static final List<String> SERVERS = List.of("s3", "filer", "volume", "master");
  private static final String USERS =
      """
      {"identities": [{"name": "test", "actions": ["Read", "Write", "List"],
        "credentials": [{"accessKey": "test", "secretKey": "%s"}]}]}""";

  final URI endpoint;
  final Path keyFile;
  final Path credentialsFile;
  private final URI filer;
  private final Process process;
  private final HttpClient http = HttpClient.newHttpClient();

  /** Skips the test if {@code weed} is not on the PATH. */
  SeaweedFs(Path dir) throws Exception {
    assumeTrue(isInstalled(), "SeaweedFS is not installed");
    int port = RealCluster.freePorts();
    endpoint = URI.create("http://127.0.0.1:" + port);
    filer = URI.create("http://127.0.0.1:" + (port + 2) + "/buckets/" + BUCKET + "/");
    keyFile = dir.resolve("key");
    credentialsFile = dir.resolve("credentials");
    Secrets.write(keyFile, KEY + "\n");
    Secrets.write(
        credentialsFile, "AWS_ACCESS_KEY_ID=test\nAWS_SECRET_ACCESS_KEY=" + SECRET + "\n");
    Files.writeString(dir.resolve("users.json"), USERS.replace("%s", SECRET));
    ProcessBuilder builder =
        new ProcessBuilder(command(port))
            .directory(dir.toFile())
            .redirectErrorStream(true)
            .redirectOutput(dir.resolve("log").toFile());
    builder.environment().keySet().retainAll(List.of("PATH"));
    process = builder.start();
    Runtime.getRuntime().addShutdownHook(new Thread(process::destroyForcibly));
    while (!takesWrites()) {
      assertThat(process.isAlive()).as("%s", Files.readString(dir.resolve("log"))).isTrue();
      Thread.sleep(100);
    }
  }

  private static boolean isInstalled() {
    return Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
        .anyMatch(folder -> Files.isExecutable(Path.of(folder, "weed")));
  }

  private static List<String> command(int firstPort) {
    List<String> words = new ArrayList<>(List.of("weed", "-logtostderr", "server", "-dir=."));
    words.addAll(List.of("-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false"));
    words.addAll(List.of("-master.peers=none", "-master.volumeSizeLimitMB=100"));
    words.addAll(List.of("-volume.max=100", "-volume.minFreeSpace=0"));
    words.addAll(List.of("-s3", "-s3.config=users.json", "-s3.port.iceberg=0"));
    words.addAll(List.of("-s3.localSocket=s3.sock", "-filer.localSocket=filer.sock"));
    int port = firstPort;
    for (String server : SERVERS) {
      words.add("-" + server + ".port=" + port++);
      words.add("-" + server + ".port.grpc=" + port++);
    }
    return words;
  }

  private boolean takesWrites() throws InterruptedException {
    try (ObjectStore store = ObjectStore.open(access("ready"))) {
      var unused = askFiler("POST", ""); // A bucket is a folder there.
      store.put("object", "", out -> out.write(new byte[1 << 16]));
      return true;
    } catch (IOException notYet) {
      return false;
    }
  }

  BucketAccess access(String prefix) {
    return BucketAccess.load(
        new BucketAddress(url(prefix), endpoint, BucketAddress.DEFAULT_REGION),
        keyFile,
        credentialsFile);
  }

  static String url(String prefix) {
    return "s3://" + BUCKET + "/" + prefix;
  }

  /** An object as it is stored, or a folder's listing. */
  byte[] stored(String path) throws Exception {
    HttpResponse<byte[]> answer = askFiler("GET", path);
    assertThat(answer.statusCode()).isEqualTo(200);
    return answer.body();
  }

  /** Puts back what {@link #stored} gave. */
  void store(String path, byte[] object) throws Exception {
    assertThat(askFiler("PUT", path, object).statusCode()).isEqualTo(201);
  }

  /** Those words of a command, and the options with which it reaches this server. */
  Object[] withOptions(Object... words) {
    return Stream.concat(
            Stream.of(words),
            Stream.of(
                "--endpoint=" + endpoint,
                "--key-file=" + keyFile,
                "--credentials-file=" + credentialsFile))
        .toArray();
  }

  private HttpResponse<byte[]> askFiler(String method, String path, byte... body)
      throws IOException, InterruptedException {
    return http.send(
        HttpRequest.newBuilder(filer.resolve(path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .header("Accept", "application/json")
            .build(),
        HttpResponse.BodyHandlers.ofByteArray());
  }

  @Override
  public void close() throws IOException {
    http.shutdownNow();
    process.destroyForcibly().onExit().join();
    for (int i = 0; i < SERVERS.size(); i++) { // No option moves these sockets.
      int port = endpoint.getPort() + 2 * i + 1;
      Files.deleteIfExists(Path.of("/tmp/seaweedfs-" + SERVERS.get(i) + "-grpc-" + port + ".sock"));
    }
  }
}
