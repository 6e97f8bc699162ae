package dev.skald.core.journal;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.core.state.Table;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.List;
import java.util.stream.Stream;

/**
 * Leads a journal's readers past entries that have expired. A journal is a chain from its newest
 * entry, so an entry that outlasts the one after it needs another way in. That happens only when
 * the retention is cut. The {@link Redactor} removes each bridge in the end. Since format 7.
 */
record Bridges(Rows rows) {
  /** Newest first. */
  private record Targets(List<Head> heads) implements Row {
    static Targets read(Input in) {
      return new Targets(in.list(Head::read));
    }

    @Override
    public void writeTo(Output out) {
      out.list(heads, head -> head.writeTo(out));
    }
  }

  /** The entries to which the owner's bridges lead, newest first. */
  List<Head> of(Address owner) {
    Targets targets = rows.get(keyOf(owner), Targets::read);
    return targets == null ? List.of() : targets.heads();
  }

  /** Where to go on reading if the entry with that number has expired. */
  Head past(Address owner, long number) {
    return of(owner).stream().filter(head -> head.number() < number).findFirst().orElse(Head.NONE);
  }

  void add(Address owner, Head newest) {
    rows.put(
        keyOf(owner), new Targets(Stream.concat(Stream.of(newest), of(owner).stream()).toList()));
  }

  void remove(Address owner, Head target) {
    List<Head> all = of(owner);
    if (all.equals(List.of(target))) {
      rows.delete(keyOf(owner));
    } else if (all.contains(target)) {
      rows.put(
          keyOf(owner), new Targets(all.stream().filter(head -> !head.equals(target)).toList()));
    }
  }

  private static Key keyOf(Address owner) {
    return Key.of(Table.JOURNAL_BRIDGE.key(owner));
  }
}
