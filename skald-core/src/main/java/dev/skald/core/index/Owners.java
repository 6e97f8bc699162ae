package dev.skald.core.index;

import dev.skald.core.request.JsonObject;
import dev.skald.core.usercode.Failure;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.Filing;
import dev.skald.model.catalog.IndexModel;
import dev.skald.model.catalog.Term;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A shard's objects, or its sagas, as indexes need them. */
public interface Owners {
  /** The expiry of an object, or of a saga that is running. */
  long NEVER = Long.MAX_VALUE;

  /**
   * {@code untold} are the indexes that need an ended saga's input, which this build can't read.
   */
  record Reading(Filing filing, long expiresAt, List<IndexModel> untold) {
    public static final Reading NOTHING = new Reading(Filing.NONE, NEVER);

    public Reading(Filing filing, long expiresAt) {
      this(filing, expiresAt, List.of());
    }

    List<Term> terms() {
      return filing.terms();
    }
  }

  /** Works out an owner's terms from what is stored. */
  Reading readTerms(Address owner) throws Failure;

  /** Whether the announced build may be unable to file some of the owners that this one can. */
  default boolean mayLoseReader() {
    return false;
  }

  /** Names the code that the announced build lacks, and needs in order to file the owner. */
  default void readerNeeded(Address owner, Consumer<String> needed) {}

  /** An owner's row in the answer to a look-up, or null if it is gone. */
  @Nullable JsonObject rowOf(Address owner, boolean withState);
}
