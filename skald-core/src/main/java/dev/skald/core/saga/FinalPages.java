package dev.skald.core.saga;

import static java.util.Objects.requireNonNull;

import dev.skald.core.state.Key;
import dev.skald.core.state.Row;
import dev.skald.core.state.Rows;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a final stage that is too wide for its saga's row, which can no longer be refused. All its
 * work is stored first, and one page at a time is among the saga's branches. Each page takes the
 * places, and so the steps' keys, of the one before, which is safe since nothing final is undone. A
 * piece that has stalled keeps its place, and the later pages flow around it.
 *
 * @param done how many pages have been put away, in all the saga's stages
 * @param left how many of this stage's are running or queued
 * @param first the place of the running page's first branch
 * @param stragglers the branches of earlier pages that have kept their places, in order
 */
record FinalPages(int done, int left, int first, List<Home> stragglers) {
  private static final int PAGE = 1000;

  /** This many stalled pieces hold up the later pages, which bounds the saga's row. */
  private static final int TOO_MANY_STRAGGLERS = PAGE;

  /** A page takes no more pieces once it has this much. */
  private static final int PAGE_BYTES = 1 << 20;

  // These follow the kind of row that ChildRows has in the same table.
  static final int PAGES = 4;
  static final int DETAILS = 5;

  record Applied(Branch branch, int page, int place) {
    SagaStore.@Nullable Detail detail(Rows rows, RunningSaga saga) {
      return rows.get(detailKey(saga, page, place), SagaStore.Detail::read);
    }
  }

  /** Says where in which page the saga's branch at {@code index} belongs. */
  record Home(int index, int page, int place) {
    static Home read(Input in) {
      return new Home(in.varint(), in.varint(), in.varint());
    }
  }

  static FinalPages read(Input in, boolean hasStragglers) {
    return new FinalPages(
        in.varint(), in.varint(), in.varint(), hasStragglers ? in.list(Home::read) : List.of());
  }

  void writeTo(Output out) {
    out.varint(done).varint(left).varint(first);
    if (!stragglers.isEmpty()) {
      out.list(stragglers, home -> out.varint(home.index).varint(home.page).varint(home.place));
    }
  }

  private Home homeOf(int index) {
    int found =
        Collections.binarySearch(
            stragglers, new Home(index, 0, 0), Comparator.comparingInt(Home::index));
    int stragglersBefore = -found - 1;
    return found >= 0
        ? stragglers.get(found)
        : new Home(index, done, index - first - stragglersBefore);
  }

  /** Cuts a stage's work into the rows of its pages. */
  static List<byte[]> cut(RunningSaga saga, List<Planner.Piece> pieces) {
    List<byte[]> pages = new ArrayList<>();
    for (int start = 0, end = 0; start < pieces.size(); start = end) {
      for (int bytes = 0; end < pieces.size() && end - start < PAGE && bytes < PAGE_BYTES; end++) {
        bytes += Planner.size(saga, pieces.get(end));
      }
      Output out = new Output(4096).varint(end - start);
      for (Planner.Piece piece : pieces.subList(start, end)) {
        piece.branch().writeTo(out);
        out.string(piece.name()).bytes(piece.body());
        out.string(piece.callName() == null ? "" : piece.callName());
      }
      pages.add(out.toBytes());
    }
    return pages;
  }

  /** Stores the page at that place in the next stage. */
  static void store(Rows rows, RunningSaga saga, int place, byte[] page) {
    rows.put(pageKey(saga, doneIn(saga) + place), new Row.Raw(page));
  }

  /** Deletes whatever an earlier leader had stored of the next stage. */
  static void dropUnbegun(Rows rows, RunningSaga saga) {
    for (int page = doneIn(saga); rows.get(pageKey(saga, page), Row.Raw::read) != null; page++) {
      rows.delete(pageKey(saga, page));
    }
  }

  /** Begins a stage of {@code count} stored pages, and gives the first. */
  static List<Planner.Piece> begin(Rows rows, RunningSaga saga, int count) {
    int done = doneIn(saga);
    saga.pages = new FinalPages(done, count, saga.branches.size(), List.of());
    return count == 0 ? List.of() : queued(rows, saga, done);
  }

  /** Whether a page is running, and waits for nothing that should hold up what follows it. */
  static boolean canTurn(Rows rows, RunningSaga saga) {
    FinalPages pages = saga.pages;
    if (pages == null || pages.left == 0) {
      return false;
    }
    if (pages.left == 1) {
      return saga.allAppliedFrom(pages.first);
    }
    int stalled = 0;
    for (Branch branch : saga.branches.subList(pages.first, saga.branches.size()).reversed()) {
      if (!branch.isSettled() && (!isStalled(branch) || ++stalled == TOO_MANY_STRAGGLERS)) {
        return false;
      }
    }
    return true;
  }

  /**
   * Puts away all that has been applied, and gives the next page, which is empty after the last.
   * Its work must take the places of the closed branches that are left between stragglers, in
   * order, before any new place.
   */
  static List<Planner.Piece> turn(Rows rows, RunningSaga saga) {
    FinalPages pages = requireNonNull(saga.pages);
    List<Home> stragglers = new ArrayList<>();
    Output out =
        new Output(4096).varint(saga.branches.size() - pages.first - pages.stragglers.size());
    for (int index = pages.first; index < saga.branches.size(); index++) {
      Branch branch = saga.branches.get(index);
      Home home = pages.homeOf(index);
      if (home.page == pages.done) {
        (branch.isSettled() ? branch : onceApplied(branch)).writeTo(out);
      }
      if (branch.isSettled()) {
        saga.branches.set(index, branch.copyAs(Branch.State.CLOSED));
      } else {
        stragglers.add(home);
      }
    }
    rows.put(pageKey(saga, pages.done), new Row.Raw(out.toBytes()));
    int end = stragglers.isEmpty() ? pages.first : stragglers.getLast().index + 1;
    saga.branches.subList(end, saga.branches.size()).clear();
    saga.pages = new FinalPages(pages.done + 1, pages.left - 1, pages.first, stragglers);
    return pages.left == 1 ? List.of() : queued(rows, saga, pages.done + 1);
  }

  /**
   * A straggler is put away as it must be by the end of its stage, before which no plan can ask for
   * its result. So mending it rewrites no page.
   */
  private static Branch onceApplied(Branch straggler) {
    Branch applied = straggler.copyAs(Branch.State.APPLIED);
    applied.hasDetail = true;
    return applied;
  }

  /** Whether it keeps failing, and no other try can take its place. */
  private static boolean isStalled(Branch branch) {
    return branch.attempt == null && (branch.failures > 0 || !branch.stall.isEmpty());
  }

  /** The work of the pages after the running one. */
  static Stream<Planner.Piece> queued(Rows rows, RunningSaga saga) {
    int left = saga.pages == null ? 0 : saga.pages.left;
    return IntStream.range(1, left)
        .boxed()
        .flatMap(later -> queued(rows, saga, doneIn(saga) + later).stream());
  }

  private static List<Planner.Piece> queued(Rows rows, RunningSaga saga, int page) {
    return stored(rows, saga, page).list(FinalPages::readPiece);
  }

  private static Planner.Piece readPiece(Input in) {
    Branch branch = Branch.read(in);
    String name = in.string();
    byte[] body = in.bytes();
    String callName = in.string();
    return new Planner.Piece(branch, name, body, callName.isEmpty() ? null : callName);
  }

  /** Where the branch at that place keeps its detail, if it belongs to a page. */
  static @Nullable Key detailKey(RunningSaga saga, int index) {
    FinalPages pages = saga.pages;
    if (pages == null || pages.left == 0 || index < pages.first) {
      return null;
    }
    Home home = pages.homeOf(index);
    return detailKey(saga, home.page, home.place);
  }

  private static Key detailKey(RunningSaga saga, int page, int place) {
    return Key.of(SagaStore.partKey(saga, DETAILS).varint(page).varint(place));
  }

  /** The branches that have been put away, in order. {@code reader} reads each page as it goes. */
  static Stream<Applied> applied(RunningSaga saga, IntFunction<Input> reader) {
    return IntStream.range(0, doneIn(saga))
        .boxed()
        .<Applied>mapMulti(
            (page, found) -> {
              List<Branch> branches = reader.apply(page).list(Branch::read);
              Set<Integer> inRow =
                  requireNonNull(saga.pages).stragglers.stream()
                      .filter(home -> home.page == page)
                      .map(Home::place)
                      .collect(Collectors.toSet());
              for (int place = 0; place < branches.size(); place++) {
                if (branches.get(place).state() != Branch.State.CLOSED && !inRow.contains(place)) {
                  found.accept(new Applied(branches.get(place), page, place));
                }
              }
            });
  }

  private static int doneIn(RunningSaga saga) {
    return saga.pages == null ? 0 : saga.pages.done;
  }

  static Input stored(Rows rows, RunningSaga saga, int page) {
    return new Input(rows.require(pageKey(saga, page), Row.Raw::read).bytes());
  }

  private static Key pageKey(RunningSaga saga, int page) {
    return Key.of(SagaStore.partKey(saga, PAGES).varint(page));
  }
}
