package dev.skald.cli.jvm;

import dev.skald.node.HeapToucher;
import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Memory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Makes the command lines of nodes, on the JVM that runs this tool. */
public final class JavaCommand {
  private static final String CLASSPATH = "-cp";
  private static final String RESEND_POSTS = "-Dsun.net.http.retryPost=";
  private static final Pattern COLLECTOR = Pattern.compile("-XX:\\+Use\\w+GC");
  private static final Pattern WORD = Pattern.compile("(?:[^\\s\"']|\"[^\"]*\"|'[^']*')++");

  private JavaCommand() {}

  /** {@code extra} comes last, so it overrides the defaults. */
  public static List<String> node(
      Memory memory,
      int loops,
      List<String> extra,
      String classpath,
      String mainClass,
      Path config) {
    List<String> command = java();
    command.add("-Xmx" + (memory.heap() >> 20) + "m");
    if (extra.stream().noneMatch(COLLECTOR.asMatchPredicate())) {
      command.addAll(List.of("-XX:+UseG1GC", "-XX:MaxTenuringThreshold=1"));
      // A pause costs about the same whatever the young generation's size, so have few of them.
      command.add("-Xmn" + (memory.young() >> 20) + "m");
      command.add("-Xms" + (memory.heap() >> 20) + "m");
      if (!HeapToucher.isSupported()) {
        command.add("-XX:+AlwaysPreTouch");
      }
    }
    // Loading the node's own classes would otherwise start collections.
    command.add("-XX:MetaspaceSize=96m");
    // Less inlining halves the compiler's work after a start, for about 3% of the warm speed.
    command.addAll(
        List.of("-XX:InlineSmallCode=1000", "-XX:FreqInlineSize=100", "-XX:MaxInlineLevel=9"));
    // Six is the least that gives the quick compiler two threads, where a cold node waits for it.
    // On a single core they would crowd out the loop: see journal/paying-for-itself.md.
    command.add("-XX:CICompilerCount=" + (loops > 1 ? 6 : 2));
    // A node lowers the priority of the optimising compiler's threads once, as it starts.
    command.add("-XX:-UseDynamicNumberOfCompilerThreads");
    // The JVM's statistics file is mapped memory, and a write to it can wait for a busy disk.
    command.add("-XX:+PerfDisableSharedMem");
    // A node shortens the cache of addresses itself, but too late if a framework has looked one up.
    command.add("-Dsun.net.inetaddr.ttl=1");
    // It also turns this off too late, if the application has made a request before it starts.
    command.add(RESEND_POSTS + false);
    if (System.getProperty("os.name").equals("Linux")) {
      // Lookups in recent batches are scattered, and each would otherwise miss the TLB.
      command.add("-XX:+UseTransparentHugePages");
    }
    command.addAll(extra);
    command.addAll(List.of(CLASSPATH, classpath, mainClass, config.toString()));
    return command;
  }

  public static List<String> provider(String classpath, String mainClass, int port) {
    List<String> command = java();
    // Its ledger only grows, so collect little at a time: a long pause bunches its answers.
    command.addAll(List.of("-XX:+UseG1GC", "-Xmn48m", "-XX:MaxTenuringThreshold=0"));
    command.add("-XX:+ExitOnOutOfMemoryError");
    command.addAll(List.of(CLASSPATH, classpath, mainClass, "--port", String.valueOf(port)));
    return command;
  }

  /**
   * Makes a cache for a node's JDK and class path. It takes none of that node's other flags, which
   * may start the user's agents.
   */
  public static List<String> training(
      List<String> node, String mainClass, Path cache, Path extraClasses, Path folder) {
    return List.of(
        node.getFirst(),
        "--enable-native-access=ALL-UNNAMED",
        "--sun-misc-unsafe-memory-access=allow",
        "-XX:+UseCompactObjectHeaders",
        "-XX:+UseG1GC",
        "-Xmx768m",
        "-XX:AOTCacheOutput=" + cache,
        "-XX:ExtraSharedClassListFile=" + extraClasses,
        // Machine code in the cache would tie it to this processor, and images run on others.
        "-XX:+UnlockDiagnosticVMOptions",
        "-XX:-AOTAdapterCaching",
        // The application's own logger might write to its files or send to its services.
        "-Dslf4j.provider=org.slf4j.simple.SimpleServiceProvider",
        "-Dorg.slf4j.simpleLogger.logFile=System.err",
        "-Djava.io.tmpdir=" + folder,
        "-Djna.tmpdir=" + folder,
        CLASSPATH,
        classpathOf(node),
        mainClass,
        folder.toString());
  }

  /** It also gets any flag that a new build relies on, and an earlier release did not give. */
  public static List<String> withClasspath(List<String> command, String classpath) {
    List<String> changed = new ArrayList<>(command);
    changed.set(classpathIndex(command), classpath);
    return command.stream().anyMatch(flag -> flag.startsWith(RESEND_POSTS))
        ? changed
        : withFlags(changed, List.of(RESEND_POSTS + false));
  }

  public static List<String> withFlags(List<String> command, List<String> flags) {
    List<String> changed = new ArrayList<>(command);
    changed.addAll(classpathIndex(command) - 1, flags);
    return changed;
  }

  /** The command with one more system property, and no memory set aside for serving. */
  public static List<String> briefly(List<String> command, String property, Path value) {
    return withFlags(command, List.of("-XX:-AlwaysPreTouch", "-D" + property + "=" + value));
  }

  public static boolean runsSpringBootJar(List<String> command) {
    return mainClassOf(command).startsWith("org.springframework.boot.loader.");
  }

  public static String classpathOf(List<String> command) {
    return command.get(classpathIndex(command));
  }

  public static String mainClassOf(List<String> command) {
    return command.get(classpathIndex(command) + 1);
  }

  private static int classpathIndex(List<String> command) {
    int flag = command.lastIndexOf(CLASSPATH);
    if (flag < 0 || flag + 2 >= command.size()) {
      throw new ConfigException("A command in cluster.json lacks \"-cp PATH CLASS\"");
    }
    return flag + 1;
  }

  /** The user's own flags for a node's JVM. */
  static List<String> extraFlags() {
    return words(System.getenv().getOrDefault("SKALD_JAVA_OPTS", ""));
  }

  /** Splits at white space, except inside quotes. */
  static List<String> words(String options) {
    if (!WORD.matcher(options).replaceAll("").isBlank()) {
      throw new ConfigException("SKALD_JAVA_OPTS has a quote that is not closed");
    }
    List<String> words = new ArrayList<>();
    for (Matcher word = WORD.matcher(options); word.find(); ) {
      words.add(word.group().replaceAll("\"([^\"]*)\"|'([^']*)'", "$1$2"));
    }
    return words;
  }

  private static List<String> java() {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    if (Runtime.version().feature() >= 23) {
      command.add("--sun-misc-unsafe-memory-access=allow");
    }
    if (Runtime.version().feature() >= 25) {
      command.add("-XX:+UseCompactObjectHeaders");
    }
    return command;
  }
}
