package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.channel.BadMessageException;
import dev.skald.core.channel.ChildKey;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Envelope.ChildOrder;
import dev.skald.core.channel.Envelope.ChildReport;
import dev.skald.core.channel.Envelope.ChildStart;
import dev.skald.core.channel.Lane;
import dev.skald.core.context.TurnContext;
import dev.skald.core.digest.RequestBody;
import dev.skald.core.journal.Entry;
import dev.skald.core.saga.ChildRows.State;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;

/** Takes in what {@link Family} sends between parents and their children. */
record FamilyInbox(
    TurnContext context, SagaStore store, Planner planner, SagaMachine machine, Family family) {
  void receive(Envelope.OfFamily message) {
    switch (message) {
      case ChildStart start -> start(start);
      case ChildOrder order -> obey(order);
      case ChildReport report -> hear(report);
    }
  }

  private void start(ChildStart start) {
    var id = context.names.rowOf(start.child());
    if (context.names.isUsed(id)) {
      // It was taken before any plan had children of its type.
      answer(start.key(), ChildReport.News.REFUSED, "a saga with that id exists".getBytes(UTF_8));
      return;
    }
    context.names.use(id);
    RunningSaga saga = store.draft(start.child(), start.terms(), start.epoch());
    saga.digest = RequestBody.fromHandler(context, saga.address, start.input()).digest();
    saga.trace = start.trace();
    saga.parent = new ParentLink(start.key(), start.parentVersion(), start.parentStep(), false);
    String sender = start.key().parent().toString();
    machine.start(saga, sender, new SagaStore.Origin(start.input(), null), null);
  }

  private void obey(ChildOrder order) {
    RunningSaga saga = store.loadRunning(order.child());
    ParentLink parent = saga == null ? null : saga.parent;
    if (saga == null || parent == null || !parent.key().equals(order.key())) {
      // No order overtakes a start, so the child was refused or has undone itself.
      if (order.verb() == ChildOrder.Verb.UNDO) {
        answer(order.key(), ChildReport.News.ENDED, Bytes.EMPTY);
      }
      return;
    }
    saga.parent = parent.heldUp(false);
    switch (order.verb()) {
      case FINISH -> machine.finishWithParent(saga);
      case UNDO -> machine.undoWithParent(saga);
      case UNDO_WAITS -> machine.save(saga);
    }
  }

  private void answer(ChildKey key, ChildReport.News news, byte[] detail) {
    family.outbox().post(new ChildReport(key, news, detail), Lane.URGENT, false);
  }

  private void hear(ChildReport report) {
    RunningSaga saga = store.sender(report.key().parent(), report.key().step());
    if (saga == null) {
      return; // A child that undid itself as it was told to has reported its end twice.
    }
    int index = report.key().step().branch();
    int number = report.key().number();
    boolean known =
        index < saga.branches.size() && saga.branches.get(index).kind == Branch.Kind.CHILDREN;
    ChildRows children = known ? family.childrenOf(saga, index) : null;
    if (children == null || number >= children.started()) {
      throw new BadMessageException("a report is from no child of " + saga.address);
    }
    ChildRows.Child child = children.get(number);
    String step = planner.stepName(saga, saga.branches.get(index).step);
    SagaJournal journal = family.journal();
    switch (report.news()) {
      case HELD_UP -> {
        if (child.state() == State.STARTED) {
          children.set(number, State.HELD_UP);
        } else if (child.state() == State.TOLD) {
          children.set(number, State.TOLD_AND_HELD_UP);
        }
      }
      case RESUMED -> {
        if (child.state() == State.HELD_UP) {
          children.set(number, State.STARTED);
        }
      }
      case PREPARED -> {
        if (saga.status == SagaRow.Status.RUNNING) {
          if (child.state() == State.HELD_UP && context.restores.doubts(saga.epoch)) {
            SagasInDoubt.giveTimeToCatchUp(saga, context.now());
          }
          children.set(number, State.PREPARED, report.detail());
          journal.child(saga, index, child.address(), Entry.Verdict.APPLIED, report.detail());
          saga.messageBytes += report.detail().length;
          if (saga.messageBytes > Planner.MAX_MESSAGE_BYTES) {
            machine.decideToUndo(saga, step, ChildPlanner.tooManyBytes());
          }
        }
      }
      case REFUSED -> {
        journal.child(saga, index, child.address(), Entry.Verdict.REFUSED, report.detail());
        String reason = new String(report.detail(), UTF_8);
        machine.decideToUndo(saga, step, child.address() + ": " + reason);
      }
      case UNDO_WAITS -> {}
      case AWAITS_UPGRADE -> machine.awaitUpgrade(saga, index, new Input(report.detail()).i64());
      case ENDED -> {
        if (child.state() != State.ENDED && saga.status == SagaRow.Status.COMPENSATING) {
          journal.child(saga, index, child.address(), Entry.Verdict.UNDONE, Bytes.EMPTY);
        }
        children.set(number, State.ENDED);
      }
    }
    machine.childReported(saga, index);
  }
}
