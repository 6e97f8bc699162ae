package dev.skald.node.thread;

import com.sun.jna.Function;
import com.sun.jna.Platform;

/** Calls the C library, for what Java has no method for. */
public final class LibC {
  private LibC() {}

  /** Throws {@link com.sun.jna.LastErrorException} if the function fails. */
  public static int call(String function, Object... arguments) {
    return Function.getFunction(Platform.C_LIBRARY_NAME, function, Function.THROW_LAST_ERROR)
        .invokeInt(arguments);
  }
}
