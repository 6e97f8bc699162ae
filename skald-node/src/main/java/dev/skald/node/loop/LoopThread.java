package dev.skald.node.loop;

import io.netty.util.concurrent.FastThreadLocalThread;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/** The thread that runs a loop or a job beside it, until that ends or the watchdog abandons it. */
public final class LoopThread extends FastThreadLocalThread {
  private static final long ABANDONED = -1;

  final Reactor reactor;

  /** Counts entries and exits, so it is odd exactly while the application's code has the thread. */
  private final AtomicLong turn = new AtomicLong();

  /** Once abandoned: whether the application's code has returned after all. */
  volatile boolean returned;

  /** What its loop should then run. Null until its successor has taken the shards from it. */
  volatile @Nullable Runnable onLateReturn;

  LoopThread(Reactor reactor, Runnable body, String name) {
    super(body, name);
    this.reactor = reactor;
    setDaemon(true);
  }

  public static void enterUserCode() {
    AtomicLong turn = ((LoopThread) currentThread()).turn;
    turn.setRelease(turn.getPlain() + 1);
  }

  /** Either this or the watchdog wins the turn, so two threads never run one loop. */
  public static void exitUserCode() {
    if (!((LoopThread) currentThread()).leaveUserCode()) {
      // Throwing would run the core's catch and finally blocks beside the successor.
      while (true) {
        try {
          Thread.interrupted();
          LockSupport.park();
        } catch (OutOfMemoryError late) {
          // The watchdog meant it for the application's code.
        }
      }
    }
  }

  /** Returns false if the thread has been abandoned. */
  boolean leaveUserCode() {
    long entered = turn.get();
    if (entered != ABANDONED && turn.compareAndSet(entered, entered + 1)) {
      return true;
    }
    returned = true;
    return false;
  }

  /** Whether the caller is a handler that has outlived its turn. */
  public static boolean callerIsAbandoned() {
    return currentThread() instanceof LoopThread thread && thread.turn.get() == ABANDONED;
  }

  long turn() {
    return turn.get();
  }

  static boolean inUserCode(long turn) {
    return (turn & 1) == 1;
  }

  /** Fails if that turn has just ended. */
  boolean abandon(long stuckTurn) {
    return turn.compareAndSet(stuckTurn, ABANDONED);
  }
}
