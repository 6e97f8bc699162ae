package dev.skald.simulation.lab;

import dev.skald.api.Command;
import dev.skald.api.Exposed;
import dev.skald.api.Keyed;
import dev.skald.api.Query;
import dev.skald.api.Reply;
import dev.skald.api.Turn;
import dev.skald.api.View;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A collection that can be changed, paged through and deleted with its object. */
public record Shelf(int changes) {
  private static final Keyed<Integer> ITEMS = new Keyed<>("items", Integer.class);

  /** Sets an item, or removes it if {@code value} is 0. Returns what it was, or 0. */
  @Exposed
  public record Put(String item, int value) implements Command<Shelf, Integer> {
    @Override
    public Reply<Shelf, Integer> apply(Shelf shelf, Turn<Shelf> turn) {
      int before = turn.get(ITEMS, item).orElse(0);
      if (value == 0) {
        turn.remove(ITEMS, item);
      } else {
        turn.put(ITEMS, item, value);
      }
      return turn.reply(new Shelf(shelf.changes + 1), before);
    }
  }

  /** Deletes the shelf, and returns how often it had been changed. */
  @Exposed
  public record Scrap() implements Command<Shelf, Integer> {
    @Override
    public Reply<Shelf, Integer> apply(Shelf shelf, Turn<Shelf> turn) {
      turn.delete();
      return turn.reply(shelf, shelf.changes);
    }
  }

  /** Gives a page as text: "item=value", with commas between. */
  @Exposed
  public record Page(String after, int limit) implements Query<Shelf, String> {
    @Override
    public String read(Shelf shelf, View view) {
      return format(view.page(ITEMS, after, limit).stream());
    }

    public static String format(Stream<Map.Entry<String, Integer>> entries) {
      return entries.map(e -> e.getKey() + "=" + e.getValue()).collect(Collectors.joining(","));
    }
  }
}
