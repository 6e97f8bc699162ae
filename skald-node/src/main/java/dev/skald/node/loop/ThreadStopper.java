package dev.skald.node.loop;

import com.sun.jna.Function;
import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.NativeLibrary;
import com.sun.jna.Pointer;
import com.sun.jna.ptr.PointerByReference;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Throws in another thread, as a debugger would. Java has no call for it since {@code Thread.stop}
 * went, so this asks the JVM's tool interface. The numbers are from jni.h and jvmti.h.
 */
final class ThreadStopper {
  private static final int GET_ENV = 6;
  private static final int JVMTI_1_2 = 0x30010200;
  private static final int STOP_THREAD = 6;
  private static final int ADD_CAPABILITIES = 141;
  private static final int CAN_SIGNAL_THREAD = 1 << 10;

  private final Pointer jvm;
  private @Nullable Pointer tools;

  /** Loads native code, which takes longer than a handler needs to fill a small heap. */
  ThreadStopper() {
    PointerByReference found = new PointerByReference();
    call(NativeLibrary.getProcess().getFunction("JNI_GetCreatedJavaVMs"), found, 1, new int[1]);
    jvm = found.getValue();
  }

  /** The thread throws {@code error} wherever it is, as soon as it runs Java code. */
  void stop(Thread thread, Error error) {
    if (tools == null) {
      tools = openTools(); // Only now, since it slows virtual threads a little.
    }
    call(function(tools, STOP_THREAD), tools, thread, error);
  }

  private Pointer openTools() {
    PointerByReference found = new PointerByReference();
    call(function(jvm, GET_ENV), jvm, found, JVMTI_1_2);
    Pointer opened = found.getValue();
    call(function(opened, ADD_CAPABILITIES), opened, new int[] {CAN_SIGNAL_THREAD, 0, 0, 0});
    return opened;
  }

  /** Each interface starts with a pointer to its table of functions. */
  private static Function function(Pointer of, int index) {
    return Function.getFunction(of.getPointer(0).getPointer((long) index * Native.POINTER_SIZE));
  }

  private static void call(Function function, Object... arguments) {
    Object code = function.invoke(int.class, arguments, Map.of(Library.OPTION_ALLOW_OBJECTS, true));
    if (!code.equals(0)) {
      throw new IllegalStateException("The JVM's tool interface gave the error " + code);
    }
  }
}
