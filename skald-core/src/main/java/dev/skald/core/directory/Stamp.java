package dev.skald.core.directory;

import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;

/**
 * A reading of the directory's clock. A node sends it back, to date what it reports: a report's
 * arrival says nothing of its age.
 *
 * @param clock names the process whose clock was read, since each has its own origin
 */
record Stamp(long clock, long millis) {
  static Stamp read(Input in) {
    return new Stamp(in.i64(), in.i64());
  }

  /** That clock has reached at least this, so long after the reading arrived. */
  Stamp plus(long elapsed) {
    return new Stamp(clock, millis + elapsed);
  }

  Output writeTo(Output out) {
    return out.i64(clock).i64(millis);
  }
}
