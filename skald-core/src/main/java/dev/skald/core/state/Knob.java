package dev.skald.core.state;

/** Scaffolding for an experiment: switches that a file sets while the node runs. */
public final class Knob {
  private static volatile String set = "";

  static {
    String file = System.getProperty("knob");
    if (file != null) {
      Thread.ofPlatform().daemon().start(() -> {
        while (true) {
          try {
            Thread.sleep(100);
            set = java.nio.file.Files.readString(java.nio.file.Path.of(file));
          } catch (Exception e) {
            set = "";
          }
        }
      });
    }
  }

  private Knob() {}

  public static boolean on(char name) {
    return set.indexOf(name) >= 0;
  }
}
