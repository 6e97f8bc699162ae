package dev.skald.model.deploy;

import dev.skald.model.wire.Field;
import dev.skald.model.wire.Fields;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What the directory has decided that nodes may use. A node's copy may be old, so it only keeps
 * work from having to wait: work that does meet a build without its code waits, and is not lost.
 *
 * @param revision grows with every change
 * @param format the format version to write. It never goes down.
 * @param everywhere the parts that every node and the announced next build have; null if unknown
 * @param staying the parts that the next build has, once others may not be used; otherwise null
 * @param retentionMillis the longest retention of any node, or 0 if unknown
 * @param keys which webhooks' events have clients' keys, and which of those are still kept
 * @param outdated the nodes whose build can't change all that another running build stores
 * @param placements those of every type that the cluster has run
 * @param routes the plans that an operator has chosen for new sagas
 * @param hiddenSince since when some running build has kept a state's field where no handler can
 *     erase it, or 0
 */
public record Agreement(
    long revision,
    int format,
    @Nullable Set<String> everywhere,
    @Nullable Set<String> staying,
    long retentionMillis,
    KeptKeys keys,
    Set<Integer> outdated,
    Placements placements,
    PlanRoutes routes,
    long hiddenSince) {

  /** What a node assumes until it has heard from the directory for the first time. */
  public static final Agreement INITIAL =
      new Agreement(
          0,
          Format.oldestWritten(),
          null,
          null,
          0,
          new KeptKeys(0, 0),
          Set.of(),
          Placements.of(Set.of()),
          PlanRoutes.NONE,
          0);

  /** Whether {@link #read} would raise the format that a directory had decided on. */
  public static boolean needsConversion(byte[] encoded) {
    Input in = new Input(encoded);
    long revision = in.varlong();
    return revision > 0 && in.varint() < Format.oldestWritten();
  }

  /** One of a format that is no longer written gets the oldest that is. */
  public static Agreement read(Input in) {
    long revision = in.varlong();
    int format = in.varint();
    Set<String> everywhere = readParts(in);
    Set<String> staying = readParts(in);
    long retentionMillis = in.remaining() > 0 ? in.varlong() : 0;
    // Builds of such a format can't run beside this one, so what they lacked no longer counts.
    if (format <= Format.unmigrated()) {
      return new Agreement(
          revision,
          Format.oldestWritten(),
          null,
          null,
          retentionMillis,
          new KeptKeys(retentionMillis, 0, 0), // Those releases had no webhooks.
          Set.of(),
          Placements.of(everywhere == null ? Set.of() : everywhere),
          PlanRoutes.NONE,
          0);
    }
    long shortestRetention = in.varlong();
    long from = in.varlong();
    long hiddenSince = in.fields().number(Field.HIDDEN_SINCE);
    Set<Integer> outdated = Set.copyOf(in.list(Input::varint));
    Placements placements = Placements.read(in);
    PlanRoutes routes = PlanRoutes.read(in);
    long until = format < KeptKeys.LEDGER_FORMAT ? KeptKeys.UNKNOWN : in.varlong();
    return new Agreement(
        revision,
        Math.max(format, Format.oldestWritten()),
        everywhere,
        staying,
        retentionMillis,
        new KeptKeys(shortestRetention, from, until),
        outdated,
        placements,
        routes,
        hiddenSince);
  }

  public Output writeTo(Output out) {
    writeParts(staying, writeParts(everywhere, out.varint(revision).varint(format)));
    out.varint(retentionMillis).varint(keys.retentionMillis()).varint(keys.from());
    out.fields(Fields.NONE.with(Field.HIDDEN_SINCE, hiddenSince)).varint(outdated.size());
    outdated.stream().sorted().forEach(out::varint);
    return routes.writeTo(placements.writeTo(out)).varint(keys.until());
  }

  public Agreement revised(long revision, Placements placements, PlanRoutes routes) {
    return new Agreement(
        revision,
        format,
        everywhere,
        staying,
        retentionMillis,
        keys,
        outdated,
        placements,
        routes,
        hiddenSince);
  }

  /** Whether the cluster has agreed on that format version, so that every node can read it. */
  public boolean writes(int version) {
    return format >= version;
  }

  /** For how long a node whose own retention is that must remember keys and ended sagas. */
  public long retentionOr(Duration own) {
    return Math.max(retentionMillis, own.toMillis());
  }

  /**
   * The time before which replaced states have left the disks whole, if their rows have by that.
   */
  public long erasedBefore(long rows) {
    return hiddenSince == 0 ? rows : Math.min(rows, hiddenSince);
  }

  /** Whether work could have to wait if a shard's leadership moved between those nodes. */
  public boolean isStepBack(int from, int to) {
    return outdated.contains(to) && !outdated.contains(from);
  }

  /** Whether work that needs another build may soon have it, so that its time must not run. */
  public boolean isDeploying() {
    // A directory of release 0.6.0 shows it only in these two ways.
    return !outdated.isEmpty()
        || staying != null
        || (everywhere != null && everywhere.contains(Parts.DEPLOY));
  }

  /** The same, for work that needs that part. A deploy that removes the part waits for the work. */
  public boolean isDeploying(String part) {
    return isDeploying() && !isLeaving(part);
  }

  /** Whether some node, or the announced build, has none of that service's actions. */
  public boolean lacksService(String service) {
    String start = Parts.action(service, "");
    return everywhere != null && everywhere.stream().noneMatch(part -> part.startsWith(start));
  }

  public boolean everyNodeHas(String part) {
    return everywhere == null || everywhere.contains(part);
  }

  /**
   * Whether the build that is being deployed lacks the part, so that work for it would be stuck.
   */
  public boolean isLeaving(String part) {
    return staying != null && !staying.contains(part);
  }

  /** Throws IllegalStateException if this release of Skald is too old for the cluster. */
  public void requireSupported() {
    if (format > Format.newest()) {
      throw new IllegalStateException(
          "This cluster has moved to format %d, and this release of Skald knows formats up to %d. Run a newer release"
              .formatted(format, Format.newest()));
    }
  }

  private static @Nullable Set<String> readParts(Input in) {
    return in.bool() ? new HashSet<>(in.list(Input::string)) : null;
  }

  private static Output writeParts(@Nullable Set<String> parts, Output out) {
    out.bool(parts != null);
    if (parts != null) {
      out.varint(parts.size());
      parts.stream().sorted().forEach(out::string);
    }
    return out;
  }
}
