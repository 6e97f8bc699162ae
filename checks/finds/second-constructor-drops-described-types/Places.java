import com.fasterxml.jackson.annotation.JsonCreator;
import dev.skald.api.*;
import dev.skald.node.Skald;

/** A state with a point, which build 1 can also read from a text such as "59.9,10.7". */
public class Places {
  public record Point(double lat, double lon) {
    @JsonCreator // build 1
    public Point(String text) {
      this(Double.parseDouble(text.split(",")[0]), Double.parseDouble(text.split(",")[1]));
    }
  }

  public record Van(Point at) {}

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("places").object("van", new Van(new Point(59.9, 10.7))));
  }
}
