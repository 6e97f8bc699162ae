import dev.skald.api.*;
import dev.skald.node.Skald;

/** Each build says which it is. */
public class Till {
  public record Drawer(long coins) {
    @Exposed
    public record Add() implements Command<Drawer, String> {
      public Reply<Drawer, String> apply(Drawer old, Turn<Drawer> turn) {
        return turn.reply(new Drawer(old.coins + 1), "first, " + old.coins); // build 1
        return turn.reply(new Drawer(old.coins + 1), "second, " + old.coins); // build 2
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("till").object("drawer", new Drawer(0)));
  }
}
