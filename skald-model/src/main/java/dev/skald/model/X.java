package dev.skald.model;
import java.nio.file.*;
import java.util.*;
public final class X {
  public static int close = 48, round = 1000, space, fill = 10000, pace = 1200, pass, both, lend, stat, worth = 16, div = 1, early = 200, spin, gap;
  static {
    String f = System.getProperty("x");
    if (f != null) {
      Map<String, Integer> usual = new HashMap<>();
      Thread.ofPlatform().daemon().name("x").start(() -> {
        try {
          for (var field : X.class.getFields()) usual.put(field.getName(), field.getInt(null));
          for (String last = ""; ; Thread.sleep(150)) {
            String now = Files.exists(Path.of(f)) ? Files.readString(Path.of(f)) : "";
            if (now.equals(last)) continue;
            last = now;
            Map<String, Integer> m = new HashMap<>(usual);
            for (String kv : now.split(" ")) { String[] p = kv.split("="); if (m.containsKey(p[0])) m.put(p[0], Integer.parseInt(p[1])); }
            for (var e : m.entrySet()) X.class.getField(e.getKey()).setInt(null, e.getValue());
          }
        } catch (Exception e) { e.printStackTrace(); }
      });
    }
  }
}
