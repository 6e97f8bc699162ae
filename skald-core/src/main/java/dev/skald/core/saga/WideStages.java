package dev.skald.core.saga;

import dev.skald.api.Plan;
import dev.skald.core.context.TurnContext;
import dev.skald.core.memory.Budget;
import dev.skald.core.memory.Use;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.SagaModel;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Stores a stage's {@link FinalPages}, over as many turns as that takes. None of its work begins
 * until all is stored, so a new leader can plan it afresh, even if the plan then gives other work.
 */
final class WideStages {
  /** A stage that has been planned. */
  static final class Draft {
    /** The work of its single steps and waits, which runs beside the pages and holds up none. */
    final List<Planner.Piece> beside;

    final int pages;
    private final ArrayDeque<byte[]> unstored;

    private Draft(List<Planner.Piece> beside, List<byte[]> pages) {
      this.beside = beside;
      this.pages = pages.size();
      unstored = new ArrayDeque<>(pages);
    }
  }

  private final TurnContext context;
  private final Budget.Account memory;

  /** By the saga's nonce. */
  private final Map<Long, Draft> drafts = new HashMap<>();

  private long unstoredBytes;

  WideStages(TurnContext context) {
    this.context = context;
    memory = context.account(Use.WIDE_STAGES);
  }

  /** Whether a stage is too much for its saga's row, or for one turn. */
  static boolean isWide(RunningSaga saga, List<Planner.Piece> stage) {
    return saga.status == SagaRow.Status.FINISHING
        && !stage.isEmpty()
        && (saga.branches.size() + stage.size() > Planner.MAX_BRANCHES || takesTurns(saga, stage));
  }

  private static boolean takesTurns(RunningSaga saga, List<Planner.Piece> stage) {
    long bytes = 0;
    for (Planner.Piece piece : stage) {
      bytes += Planner.size(saga, piece);
    }
    return bytes > Planner.MAX_MESSAGE_BYTES;
  }

  /** The saga's next stage, if this leader has stored part of it. */
  @Nullable Draft resume(RunningSaga saga) {
    if (saga.retryAt == 0 || saga.status != SagaRow.Status.FINISHING) {
      return null;
    }
    Draft draft = drafts.get(saga.nonce);
    if (draft == null) {
      FinalPages.dropUnbegun(context.rows, saga);
    }
    return draft;
  }

  Draft draft(RunningSaga saga, SagaModel model, List<Planner.Piece> stage) throws Failure {
    if (takesTurns(saga, stage) && !memory.hasRoom()) {
      throw Failure.notNow("its next stage waits until other sagas have stored theirs");
    }
    List<Planner.Piece> beside = new ArrayList<>();
    List<Planner.Piece> paged = new ArrayList<>();
    long besideBytes = 0;
    for (Planner.Piece piece : stage) {
      boolean single = model.step(piece.branch().step).kind() != Plan.Kind.EACH;
      besideBytes += single ? Planner.size(saga, piece) : 0;
      boolean fits = besideBytes <= Planner.MAX_MESSAGE_BYTES || piece.branch().isWait();
      (single && fits ? beside : paged).add(piece);
    }
    Draft draft = new Draft(beside, FinalPages.cut(saga, paged));
    draft.unstored.forEach(page -> unstoredBytes += page.length);
    drafts.put(saga.nonce, draft);
    return draft;
  }

  /**
   * Stores what one turn may, and says whether that was the rest. If not, the saga is due again.
   */
  boolean store(RunningSaga saga, Draft draft) {
    long bytes = 0;
    while (!draft.unstored.isEmpty() && bytes < Planner.MAX_MESSAGE_BYTES / 2) {
      int place = draft.pages - draft.unstored.size();
      byte[] page = draft.unstored.remove();
      FinalPages.store(context.rows, saga, place, page);
      bytes += page.length;
    }
    unstoredBytes -= bytes;
    memory.hold(unstoredBytes);
    if (!draft.unstored.isEmpty()) {
      saga.retryAt = context.now() + 1;
      return false;
    }
    drafts.remove(saga.nonce);
    return true;
  }
}
