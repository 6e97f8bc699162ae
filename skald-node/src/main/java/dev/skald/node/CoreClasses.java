package dev.skald.node;

import dev.skald.core.host.Host;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.List;
import java.util.zip.ZipEntry;
import org.slf4j.LoggerFactory;

/**
 * Initialises all of the core's classes as a node starts. Compiled code that meets a class for the
 * first time is thrown away, and many classes are first needed when a peer dies or a queue fills,
 * just as the node can least afford that.
 */
final class CoreClasses {
  private static final String FOLDER = "dev/skald/core/";
  private static final String SUFFIX = ".class";

  private CoreClasses() {}

  /** Starts on a thread of its own. */
  static void initialiseSoon() {
    Thread.ofPlatform().name("skald-start").daemon().start(CoreClasses::initialise);
  }

  private static void initialise() {
    try {
      for (String name : names()) {
        Class.forName(name, true, Host.class.getClassLoader());
      }
    } catch (IOException | ClassNotFoundException e) {
      LoggerFactory.getLogger(CoreClasses.class).debug("Classes will load on demand", e);
    }
  }

  /** Empty unless the core is in a jar. */
  private static List<String> names() throws IOException {
    URL file = Host.class.getResource(Host.class.getSimpleName() + SUFFIX);
    if (file == null || !(file.openConnection() instanceof JarURLConnection jar)) {
      return List.of();
    }
    return jar.getJarFile().stream()
        .map(ZipEntry::getName)
        .filter(name -> name.startsWith(FOLDER) && name.endsWith(SUFFIX) && !name.contains("-"))
        .map(name -> name.substring(0, name.length() - SUFFIX.length()).replace('/', '.'))
        .toList();
  }
}
