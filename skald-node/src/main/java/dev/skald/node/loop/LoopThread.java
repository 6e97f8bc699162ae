package dev.skald.node.loop;

import com.sun.management.ThreadMXBean;
import io.netty.util.concurrent.FastThreadLocalThread;
import java.lang.management.ManagementFactory;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The thread that runs a loop or a job beside it, until that ends or the watchdog abandons it. */
public final class LoopThread extends FastThreadLocalThread {
  private static final long ABANDONED = -1;

  /** The most that one turn may allocate. */
  static final long MOST_BYTES_A_TURN = Runtime.getRuntime().maxMemory() / 4;

  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  final Reactor reactor;

  /** Counts the starts and ends of excused work, so it is odd exactly while some is under way. */
  private final AtomicLong excuse = new AtomicLong();

  private final AtomicLong excusedBytes = new AtomicLong();
  private volatile long ownBytesAtExcuse;
  private long ownBytesAtEntry;

  /** The sum of every {@link Reactor#refund} to its turns. */
  final AtomicLong refundedNanos = new AtomicLong();

  /** Counts entries and exits, so it is odd exactly while the application's code has the thread. */
  private final AtomicLong turn = new AtomicLong();

  /** Once abandoned: whether the application's code has returned after all. */
  volatile boolean returned;

  /** What its loop should then run. Null until its successor has taken the shards from it. */
  volatile @Nullable Runnable onLateReturn;

  /** Null unless it is away from its loop. */
  volatile @Nullable ThreadLoan loan;

  /** Its id in the kernel, or 0 while that is unknown. */
  volatile int kernelId;

  private final Object interrupts = new Object();

  LoopThread(Reactor reactor, Runnable body, String name) {
    super(body, name);
    this.reactor = reactor;
    setDaemon(true);
  }

  /**
   * Has the caller run a step that blocks, after its present round or step, if it is the thread of
   * a loop that can spare it. Says whether it will. Give no other step until that one has begun.
   */
  public static boolean borrow(Runnable step) {
    if (!(currentThread() instanceof LoopThread thread)) {
      return false;
    }
    ThreadLoan current = thread.loan;
    if (current == null) {
      return thread.reactor.inEventLoop(thread) && thread.reactor.offerLoan(step);
    }
    current.then(step);
    return true;
  }

  /** Runs the loan's steps on this thread. Returns false if it has lost its loop meanwhile. */
  boolean serve(ThreadLoan steps) {
    synchronized (interrupts) {
      loan = steps;
      Thread.interrupted();
    }
    steps.run();
    loan = null;
    return steps.end();
  }

  /** A handler may have kept hold of this thread, and an interrupt would close the log's file. */
  @Override
  public void interrupt() {
    synchronized (interrupts) {
      if (loan == null) {
        super.interrupt();
      }
    }
  }

  public static void enterUserCode() {
    LoopThread thread = (LoopThread) currentThread();
    thread.ownBytesAtEntry = THREADS.getCurrentThreadAllocatedBytes() - thread.excusedBytes.get();
    thread.turn.setRelease(thread.turn.getPlain() + 1);
  }

  /** Runs the runtime's own work inside a turn. Calls do not nest. */
  public static <T extends @Nullable Object> T excused(Supplier<T> work) {
    if (!(currentThread() instanceof LoopThread thread)) {
      return work.get();
    }
    long before = THREADS.getCurrentThreadAllocatedBytes();
    thread.ownBytesAtExcuse = before - thread.excusedBytes.get();
    thread.excuse.incrementAndGet();
    try {
      return work.get();
    } finally {
      thread.excusedBytes.addAndGet(THREADS.getCurrentThreadAllocatedBytes() - before);
      thread.excuse.incrementAndGet();
    }
  }

  /** Names the excused work that is under way, or is 0. */
  long excuse() {
    long count = excuse.get();
    return count % 2 == 1 ? count : 0;
  }

  /** All that it has allocated outside excused work, as of the start of any that is under way. */
  long ownBytes() {
    long count = excuse.get();
    long own = THREADS.getThreadAllocatedBytes(threadId()) - excusedBytes.get();
    return count % 2 == 0 && excuse.get() == count ? own : ownBytesAtExcuse;
  }

  /**
   * Whether the caller's turn has taken little memory, and the heap lacks what any turn may ask
   * for. The JVM collects all garbage before it refuses, so what is in use just then is really
   * held.
   */
  public static boolean heapWasFull() {
    LoopThread thread = (LoopThread) currentThread();
    Runtime runtime = Runtime.getRuntime();
    long free = runtime.maxMemory() - runtime.totalMemory() + runtime.freeMemory();
    return free < MOST_BYTES_A_TURN
        && thread.ownBytes() - thread.ownBytesAtEntry < MOST_BYTES_A_TURN / 4;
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
