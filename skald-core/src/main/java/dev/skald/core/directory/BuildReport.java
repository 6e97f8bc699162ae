package dev.skald.core.directory;

import dev.skald.model.deploy.Agreement;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import org.jspecify.annotations.Nullable;

/**
 * The part of a {@link Heartbeat} that says what the node runs.
 *
 * @param manifest as JSON if the directory has asked for it, and otherwise empty
 * @param revision that of the node's {@link Agreement}
 */
record BuildReport(long digest, byte[] manifest, long revision) {
  /** The directory's answer, with the agreement if the node's is older. */
  record Reply(boolean wantsManifest, @Nullable Agreement agreement) {
    static final Reply NOTHING = new Reply(false, null);

    static Reply read(Input in) {
      return new Reply(in.bool(), in.bool() ? Agreement.read(in) : null);
    }

    Output writeTo(Output out) {
      out.bool(wantsManifest).bool(agreement != null);
      return agreement == null ? out : agreement.writeTo(out);
    }
  }

  static BuildReport read(Input in) {
    return new BuildReport(in.i64(), in.bytes(), in.varlong());
  }

  Output writeTo(Output out) {
    return out.i64(digest).bytes(manifest).varint(revision);
  }
}
