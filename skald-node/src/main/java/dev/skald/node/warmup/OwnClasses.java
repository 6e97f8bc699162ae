package dev.skald.node.warmup;

import dev.skald.api.App;
import dev.skald.core.host.Host;
import dev.skald.core.model.Catalog;
import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.zip.ZipEntry;

/** Lists the classes in the runtime's own jars. */
final class OwnClasses {
  private static final List<Class<?>> ONE_OF_EACH_JAR =
      List.of(App.class, Catalog.class, Host.class, OwnClasses.class);
  private static final String SUFFIX = ".class";

  /** It leaves out the classes that use Bouncy Castle, whose signed jars are slow to verify. */
  static final Predicate<String> WANTED =
      Pattern.compile("dev/skald/(api|core|node)/(?!setup/|outbound/HostNames)[^-]*\\.class")
          .asMatchPredicate();

  private OwnClasses() {}

  static List<String> names() throws IOException {
    List<String> names = new ArrayList<>();
    for (Class<?> member : ONE_OF_EACH_JAR) {
      URL file = member.getResource(member.getSimpleName() + SUFFIX);
      if (file != null && file.openConnection() instanceof JarURLConnection jar) {
        jar.getJarFile().stream()
            .map(ZipEntry::getName)
            .filter(WANTED)
            .map(name -> name.substring(0, name.length() - SUFFIX.length()).replace('/', '.'))
            .forEach(names::add);
      }
    }
    return names.stream().distinct().toList();
  }
}
