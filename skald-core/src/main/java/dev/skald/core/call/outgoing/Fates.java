package dev.skald.core.call.outgoing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What has become of one attempt's requests and blocking work, and which outcomes agree with that.
 * Its {@link Requests} guards it.
 */
final class Fates {
  private final Map<String, Fate> requests = new LinkedHashMap<>(2);
  private final List<Fate> work = new ArrayList<>(0);

  /** Whether blocking work that has left {@link #work} stands. */
  private boolean earlierWorkStands;

  /** How many of those pieces were not harmless. */
  private long earlierEffects;

  private long effectsBeforeFailure = Long.MAX_VALUE;

  /** A request that was open when the action went on from elsewhere. */
  private @Nullable Fate passed;

  Fate ofRequest(String key, boolean inDoubt) {
    return requests.computeIfAbsent(key, unused -> new Fate(inDoubt));
  }

  Fate ofNewWork(boolean inDoubt) {
    if (first(fate -> fate.failure() != null && !fate.isHarmless()) != null) {
      effectsBeforeFailure = Math.min(effectsBeforeFailure, effects());
    }
    earlierWorkStands |= first(work, Fate::stands) != null;
    earlierEffects += work.stream().filter(fate -> fate.settled() && !fate.isHarmless()).count();
    work.removeIf(Fate::settled);
    work.add(new Fate(inDoubt));
    return work.getLast();
  }

  /** How many pieces of blocking work have been asked for, and not declared harmless. */
  long effects() {
    return earlierEffects + work.stream().filter(fate -> !fate.isHarmless()).count();
  }

  /** Whether one of those was asked for after something else had failed. */
  boolean fellBack() {
    return effects() > effectsBeforeFailure;
  }

  Collection<Fate> ofRequests() {
    return requests.values();
  }

  Collection<Fate> ofWork() {
    return work;
  }

  boolean wasAskedFor(String key) {
    return requests.containsKey(key);
  }

  @Nullable Fate awaitedRequest() {
    return first(requests.values(), Fate::isAwaited);
  }

  void abandonOpen() {
    all().filter(Fate::isAwaited).forEach(Fate::abandon);
  }

  void abandonUntilRead(Object stage, @Nullable Fate source, boolean derived) {
    all()
        .filter(fate -> fate.equals(source) || (derived && fate.isAwaited()))
        .forEach(fate -> fate.abandonUntilRead(stage));
  }

  void stageRead(Object stage) {
    all().forEach(fate -> fate.stageRead(stage));
  }

  void passOpen() {
    passed = passed != null ? passed : awaitedRequest();
  }

  /** Something that the action has gone on without, though it may yet be applied; or null. */
  @Nullable Fate leftUnsettled() {
    return passed != null ? passed : first(Fate::isLeftUnsettled);
  }

  /** Something that keeps the action from being done, or null. */
  @Nullable Fate againstResult(boolean ofUndo) {
    return first(fate -> !fate.allowsResult(ofUndo));
  }

  boolean anyStands(@Nullable Fate except) {
    return earlierWorkStands || first(fate -> !fate.equals(except) && fate.stands()) != null;
  }

  /**
   * Why the action can't be taken to have had no effect, or null.
   *
   * @param anyInDoubt whether only a refusal of its key can show that a request was not applied
   * @param unasked how many saved requests and pieces of blocking work this attempt has left out
   * @param unread a request whose answer the action has read as this refusal
   */
  @Nullable String againstRefusal(boolean anyInDoubt, int unasked, @Nullable Fate unread) {
    if (anyStands(unread)) {
      return "a request or blocking work of it has been applied. " + Successor.FINISH_OR_UNDO;
    }
    boolean open = first(fate -> fate.isAwaited() || fate.isAbandoned()) != null;
    // A refusal for good speaks for one key. If no reader threw it, that is the one still in doubt.
    boolean read =
        first(Fate::isRefusedForGood) != null
            || (unread != null && unread.isApplied() && unread.stands());
    int spokenFor = read ? 0 : 1;
    long unsettled = unasked + all().filter(fate -> !fate.settled() && !fate.isHarmless()).count();
    return open || (anyInDoubt && unsettled > spokenFor)
        ? "another request or blocking work of it may have been applied"
        : null;
  }

  private Stream<Fate> all() {
    return Stream.concat(requests.values().stream(), work.stream());
  }

  private @Nullable Fate first(Predicate<Fate> wanted) {
    Fate request = first(requests.values(), wanted);
    return request != null ? request : first(work, wanted);
  }

  private static @Nullable Fate first(Collection<Fate> fates, Predicate<Fate> wanted) {
    for (Fate fate : fates) {
      if (wanted.test(fate)) {
        return fate;
      }
    }
    return null;
  }
}
