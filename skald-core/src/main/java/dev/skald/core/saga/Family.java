package dev.skald.core.saga;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.channel.ChildKey;
import dev.skald.core.channel.Envelope;
import dev.skald.core.channel.Envelope.ChildOrder;
import dev.skald.core.channel.Envelope.ChildReport;
import dev.skald.core.channel.Lane;
import dev.skald.core.channel.Outbox;
import dev.skald.core.context.TurnContext;
import dev.skald.core.journal.Entry;
import dev.skald.core.request.JsonObject;
import dev.skald.core.saga.ChildRows.Child;
import dev.skald.core.saga.ChildRows.State;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;

/**
 * Sends a saga's starts and orders to its children, and its reports to its parent. {@link
 * FamilyInbox} takes them in. See journal/child-sagas.md.
 */
record Family(TurnContext context, Outbox outbox, SagaJournal journal, ChildWindow window) {
  ChildRows childrenOf(RunningSaga saga, int branch) {
    return new ChildRows(context.rows, saga, branch);
  }

  void launch(RunningSaga saga, int index, byte[] planned) {
    saga.hasChildren = true;
    ChildRows.create(context.rows, saga, index, new Input(planned));
    advance(saga, index);
  }

  /** Passes on the decision to complete. */
  void finishAll(RunningSaga saga) {
    for (int i = 0; saga.hasChildren && i < saga.branches.size(); i++) {
      if (saga.branches.get(i).kind == Branch.Kind.CHILDREN) {
        saga.branches.get(i).become(Branch.State.FINISHING);
        advance(saga, i);
      }
    }
  }

  void undo(RunningSaga saga, int index) {
    saga.branches.get(index).become(Branch.State.UNDOING);
    advance(saga, index);
  }

  /** Fills a branch's window, or settles the branch if all its children have answered. */
  void advance(RunningSaga saga, int index) {
    Branch branch = saga.branches.get(index);
    ChildRows children = childrenOf(saga, index);
    int share = window.join(saga.keyOf(index), children.count());
    if (branch.state() == Branch.State.PENDING) {
      while (children.count(State.STARTED) < share && children.count(State.QUEUED) > 0) {
        startNext(saga, index, children);
      }
      if (children.count(State.PREPARED) == children.count()) {
        branch.settle(Branch.State.APPLIED);
      }
    } else if (branch.state() == Branch.State.FINISHING || branch.state() == Branch.State.UNDOING) {
      boolean undo = branch.state() == Branch.State.UNDOING;
      for (int next; children.count(State.TOLD) < share && (next = children.nextToTell()) >= 0; ) {
        Child child = children.get(next);
        if (child.state() != State.ENDED) {
          order(saga, index, next, child, undo ? ChildOrder.Verb.UNDO : ChildOrder.Verb.FINISH);
          children.set(next, State.TOLD);
        }
      }
      if (children.count(State.ENDED) == children.started()) {
        branch.settle(undo ? Branch.State.CLOSED : Branch.State.APPLIED);
      }
    }
    if (children.count(State.STARTED) + children.count(State.TOLD) == 0) {
      window.leave(saga.keyOf(index));
    }
  }

  private void startNext(RunningSaga saga, int index, ChildRows children) {
    int number = children.started();
    Child child = children.get(number);
    SagaModel.Terms own = children.terms();
    long left = Math.max(1, saga.deadline() - context.passed());
    outbox.post(
        new Envelope.ChildStart(
            new ChildKey(saga.address, saga.keyOf(index), number),
            saga.terms.version(),
            saga.branches.get(index).step,
            child.address(),
            new SagaModel.Terms(own.version(), own.shape(), left, own.independentUndos()),
            child.value(),
            saga.trace,
            saga.epoch),
        Lane.STEPS,
        false);
    children.set(number, State.STARTED, Bytes.EMPTY);
    journal.child(saga, index, child.address(), Entry.Verdict.STARTED, Bytes.EMPTY);
  }

  /** An undo goes ahead of new work, unless it could overtake its child's start. */
  private void order(RunningSaga saga, int index, int number, Child child, ChildOrder.Verb verb) {
    boolean urgent = verb != ChildOrder.Verb.FINISH && child.state() != State.STARTED;
    ChildKey key = new ChildKey(saga.address, saga.keyOf(index), number);
    outbox.post(
        new ChildOrder(key, child.address(), verb), urgent ? Lane.URGENT : Lane.STEPS, false);
  }

  /** A child that may take long makes way for its siblings, which it could be waiting for. */
  void reportIfHeldUp(RunningSaga saga, boolean awaitsOperator) {
    ParentLink parent = saga.parent;
    if (parent != null
        && !parent.saidHeldUp()
        && !saga.ended()
        && (awaitsOperator || isHeldUp(saga))) {
      saga.parent = parent.heldUp(true);
      report(saga, ChildReport.News.HELD_UP, Bytes.EMPTY);
    }
  }

  void reportIfResumed(RunningSaga saga) {
    ParentLink parent = saga.parent;
    if (parent != null && !isHeldUp(saga)) {
      saga.parent = parent.heldUp(false);
      report(saga, ChildReport.News.RESUMED, Bytes.EMPTY);
    }
  }

  /** None such is plain, so a resident saga's link never changes. */
  private boolean isHeldUp(RunningSaga saga) {
    return hasHeldUpChild(saga)
        || saga.branches.stream().anyMatch(Branch::pausesDeadline)
        || !saga.stalled(true).isEmpty();
  }

  boolean hasHeldUpChild(RunningSaga saga) {
    for (int i = 0; saga.hasChildren && i < saga.branches.size(); i++) {
      if (saga.branches.get(i).kind == Branch.Kind.CHILDREN) {
        ChildRows children = childrenOf(saga, i);
        if (children.count(State.HELD_UP) + children.count(State.TOLD_AND_HELD_UP) > 0) {
          return true;
        }
      }
    }
    return false;
  }

  void reportRefusal(RunningSaga saga) {
    if (saga.parent != null) {
      report(saga, ChildReport.News.REFUSED, saga.reason.getBytes(UTF_8));
    }
  }

  void ended(RunningSaga saga) {
    report(saga, ChildReport.News.ENDED, Bytes.EMPTY);
    for (int i = 0; saga.hasChildren && i < saga.branches.size(); i++) {
      if (saga.branches.get(i).kind == Branch.Kind.CHILDREN) {
        childrenOf(saga, i).delete();
      }
    }
  }

  void report(RunningSaga saga, ChildReport.News news, byte[] detail) {
    if (saga.parent != null) {
      outbox.post(new ChildReport(saga.parent.key(), news, detail), Lane.URGENT, false);
    }
  }

  /** Adds a running saga's parent to its status, and how many children it is waiting for. */
  void describe(RunningSaga saga, JsonObject status) {
    if (saga.parent != null) {
      status.text("parent", saga.parent.key().parent().toString());
    }
    int left = 0;
    for (int i = 0; saga.hasChildren && i < saga.branches.size(); i++) {
      Branch branch = saga.branches.get(i);
      if (branch.kind == Branch.Kind.CHILDREN && branch.state() != Branch.State.APPLIED) {
        ChildRows children = childrenOf(saga, i);
        left +=
            branch.state() == Branch.State.PENDING
                ? children.count() - children.count(State.PREPARED)
                : children.started() - children.count(State.ENDED);
      }
    }
    if (left > 0) {
      status.number("childrenLeft", left);
    }
  }
}
