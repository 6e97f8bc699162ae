package dev.skald.core.json;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import com.fasterxml.jackson.annotation.JsonInclude;
import dev.skald.api.Added;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A newer build gives each record an owner of its own, and an older build edits the value at
 * random. Either each record still has its owner, or the turn fails. Amounts and names are drawn
 * from a few, so that records often look alike.
 */
class AddedFieldsPropertyTest {
  private static final int SEEDS = Integer.getInteger("seeds", 3000);

  record OwnedItem(String name, int amount, @Added("-1") int owner) {}

  record Newer(
      List<OwnedItem> open,
      List<OwnedItem> sent,
      Map<String, OwnedItem> pockets,
      Set<OwnedItem> seats) {}

  @JsonIgnoreProperties(ignoreUnknown = true)
  @JsonInclude(JsonInclude.Include.NON_DEFAULT)
  record Item(String name, int amount) {}

  record Older(List<Item> open, List<Item> sent, Map<String, Item> pockets, Set<Item> seats) {}

  private static final Codec<Newer> NEWER = Codec.withoutDefaults(Newer.class);
  private static final Codec<Older> OLDER = Codec.withoutDefaults(Older.class);

  @Test
  void eachRecordKeepsItsOwnAddedFieldOrTheTurnFails() {
    int kept = 0;
    for (int seed = 0; seed < SEEDS; seed++) {
      kept += new Turn(seed).run() ? 1 : 0;
    }
    assertThat(kept).as("turns that went ahead").isBetween(SEEDS / 3, SEEDS - 1);
  }

  /** Knows each record's true owner, as the older build does not. */
  @SuppressWarnings("IdentityHashMapUsage")
  private static final class Turn {
    private final int seed;
    private final Random random;
    private final Map<Item, Integer> owners = new IdentityHashMap<>();
    private int made;
    private boolean swaps;

    Turn(int seed) {
      this.seed = seed;
      random = new Random(seed * 7919L);
    }

    boolean run() {
      Map<String, OwnedItem> pockets = new LinkedHashMap<>();
      items().forEach(item -> pockets.put("p" + item.owner, item));
      Newer before = new Newer(items(), items(), pockets, new LinkedHashSet<>(items()));
      UnknownFields unknown = new UnknownFields();
      Older state = OLDER.fromStore(NEWER.toStore(before), unknown.at("state"));
      List<Item> read = all(state);
      List<OwnedItem> stored = all(before);
      for (int i = 0; i < read.size(); i++) {
        owners.put(read.get(i), stored.get(i).owner);
      }
      swaps = random.nextBoolean();
      for (int edits = random.nextInt(4); edits > 0; edits--) {
        edit(state);
      }
      byte[] written;
      try {
        written = OLDER.toStore(state, unknown.at("state"));
        unknown.requireAllKept();
      } catch (UnreadableException waits) {
        return false;
      }
      Newer after = NEWER.fromStore(written);
      assertThat(after.seats).as("seed %d", seed).isEqualTo(before.seats);
      assertThat(all(after))
          .as("seed %d", seed)
          .isEqualTo(
              all(state).stream()
                  .map(item -> new OwnedItem(item.name, item.amount, owners.get(item)))
                  .toList());
      return true;
    }

    private List<OwnedItem> items() {
      return Stream.generate(
              () -> new OwnedItem("n" + random.nextInt(3), random.nextInt(3), made++))
          .limit(random.nextInt(4))
          .toList();
    }

    private static List<Item> all(Older state) {
      return Stream.of(state.open, state.sent, state.pockets.values(), state.seats)
          .flatMap(items -> items.stream())
          .toList();
    }

    private static List<OwnedItem> all(Newer state) {
      return Stream.of(state.open, state.sent, state.pockets.values(), state.seats)
          .flatMap(items -> items.stream())
          .toList();
    }

    /**
     * A changed record keeps its key or its name, and only it takes those over, which is what the
     * manual asks of handlers. Records that are unchanged go anywhere.
     */
    private void edit(Older state) {
      List<Item> list = random.nextBoolean() ? state.open : state.sent;
      int index = list.isEmpty() ? -1 : random.nextInt(list.size());
      List<String> keys = new ArrayList<>(state.pockets.keySet());
      String key = keys.isEmpty() ? null : keys.get(random.nextInt(keys.size()));
      switch (random.nextInt(9)) {
        case 0 -> list.add(random.nextInt(list.size() + 1), fresh());
        case 1 -> Collections.shuffle(list, random);
        case 2, 4 -> {
          if (swaps) {
            swapTwo(state.pockets, keys);
          } else {
            state.pockets.replaceAll((unused, item) -> changed(item));
          }
        }
        case 3 -> state.pockets.remove(key);
        default -> {
          if (index >= 0) {
            Item item = list.remove(index);
            switch (random.nextInt(5)) {
              case 0 -> list.add(index, changed(item));
              case 1 -> state.sent.addFirst(item);
              case 2 -> state.pockets.put("new" + made++, item);
              case 3 -> state.pockets.put("new" + made++, changed(item));
              default -> {}
            }
          }
        }
      }
    }

    private void swapTwo(Map<String, Item> pockets, List<String> keys) {
      if (keys.size() > 1) {
        Item first = pockets.get(keys.getFirst());
        pockets.put(keys.getFirst(), pockets.put(keys.getLast(), first));
      }
    }

    private Item fresh() {
      Item item = new Item("fresh" + made++, random.nextInt(3));
      owners.put(item, -1);
      return item;
    }

    private Item changed(Item item) {
      Item next = new Item(item.name, random.nextInt(3));
      owners.put(next, owners.get(item));
      return next;
    }
  }
}
