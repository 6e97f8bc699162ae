import dev.skald.api.*;
import dev.skald.client.*;
import java.net.URI;
import java.util.*;
import java.util.concurrent.Callable;
import zoo.Kinds;

/** Prints what the Java client makes of each case's state, and of a command that echoes its sample. */
public class Reader {
  public static void main(String[] args) throws Exception {
    try (SkaldClient skald = SkaldClient.connect(Zoo.app(), List.of(URI.create(args[0])), args[1])) {
      for (String name : Arrays.copyOfRange(args, 2, args.length)) {
        Class<?> box = Class.forName("Zoo$Box_" + name);
        Object sample = box.getMethod("sample").invoke(null);
        var put = (Command<?, ?>) Class.forName(box.getName() + "$Put").getConstructors()[0].newInstance(sample);
        report(name + " state", sample, () -> ((Optional<?>) box.getMethod("held").invoke(skald.state(box, "a"))).orElse(null));
        report(name + " echo", sample, () -> skald.call(put, "java"));
      }
    }
  }

  static void report(String what, Object sample, Callable<Object> read) {
    try {
      System.out.println(what + " " + Kinds.compare(read.call(), sample).replace('\n', ' '));
    } catch (Exception refused) {
      System.out.println(what + " throws " + refused.toString().replace('\n', ' '));
    }
  }
}
