package dev.skald.core.object;

import dev.skald.api.Children;
import dev.skald.core.channel.Envelope;
import dev.skald.core.journal.Entry;
import dev.skald.core.journal.Journal;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import java.util.List;

/**
 * Says which firing may pass a deletion that waits for sagas. Those may be waiting for its signal
 * in turn, but anything else that it does would run past its object's ending.
 */
record WaitingDeletions(Journal journal) {
  /** Whether the turn tells a saga that has a step on its object, and reaches nothing else. */
  boolean mayBePassedBy(ObjectRow object, BufferedTurn turn) throws Failure {
    List<TurnEffect> outward =
        turn.effects().stream().filter(effect -> !(effect instanceof TurnEffect.SetEntry)).toList();
    if (outward.isEmpty() || turn.deletes()) {
      return false;
    }
    for (TurnEffect effect : outward) {
      if (!(effect instanceof TurnEffect.Post(Envelope message, Address saga)
          && (message instanceof Envelope.Signal || message instanceof Envelope.Cancel)
          && hasStep(saga, object))) {
        return false;
      }
    }
    return true;
  }

  /** A step's key does not name its saga, so this asks the journal. Children's steps count too. */
  private boolean hasStep(Address saga, ObjectRow object) throws Failure {
    String own = saga.toString();
    String ofChild = saga.key() + Children.MARK + saga.type() + ".";
    return null
        != journal.bodyOf(
            object.address,
            object.journal,
            List.of(saga),
            entry ->
                entry.outcome() == Entry.Verdict.APPLIED
                    && !entry.key().isEmpty()
                    && (entry.sender().equals(own)
                        || entry.sender().startsWith(ofChild, entry.sender().indexOf('/') + 1)));
  }
}
