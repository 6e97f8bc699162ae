package dev.skald.node.loop;

import dev.skald.core.port.SideJob;
import dev.skald.model.catalog.Address;
import dev.skald.node.thread.NativeThreads;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.DefaultChannelPromise;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import io.netty.util.concurrent.AbstractScheduledEventExecutor;
import io.netty.util.concurrent.DefaultPromise;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import io.netty.util.concurrent.Promise;
import io.netty.util.internal.ThreadExecutorMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A Netty event loop whose thread can be replaced, which Netty's own loops don't allow. Each round
 * polls the sockets, runs timers and tasks, calls {@link Job#work}, and only then writes to sockets
 * and wakes other loops. A busy loop writes once before the work as well.
 */
public final class Reactor extends AbstractScheduledEventExecutor implements IoEventLoop {
  /** What a loop does in each round. */
  public interface Job {
    /** May run the application's code. Returns true to be called again without waiting. */
    boolean work();

    /** The quick part of {@link #work}, whose results others wait for. */
    default void sendOutputs() {}

    /** Sends what the round has produced. */
    void flush();

    /**
     * The first call on a thread whose predecessor was abandoned in the application's code. Returns
     * what to run if the predecessor turns out to have been merely slow.
     */
    Runnable abandonTurn();
  }

  /** Tasks that keep adding tasks give way to sockets after this many. */
  private static final int TASKS_A_ROUND = 4096;

  /** A commit lets out many writes to clients and services, and the next must not wait for all. */
  private static final int CLOSING_TASKS_A_ROUND = 48;

  /** A longer queue of them shrinks by one part in this many each round. */
  private static final int CLOSING_ROUNDS = 8;

  /** While work is waiting, tasks that can wait lengthen a round by one part in this many. */
  private static final int PARTS_FOR_SPARE_TASKS = 12;

  /** Otherwise they get this long. */
  private static final long SPARE_NANOS = 1_000_000;

  /** Once work takes this long, what is ready goes out ahead of it, though that costs writes. */
  private static final long LONG_WORK_NANOS = 200_000;

  /** A loop that is busier than this has no time to wait for the disk. */
  private static final double MOST_BUSY_TO_LEND = 0.4;

  private final int index;
  private final Consumer<Throwable> fatal;
  private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
  private final Queue<Runnable> closingTasks = new ArrayDeque<>();
  private final Queue<Runnable> spareTasks = new ArrayDeque<>();
  private final List<Reactor> toWake = new ArrayList<>();
  private final Promise<Void> terminated = new DefaultPromise<>(GlobalEventExecutor.INSTANCE);
  private final Polling polling = new Polling();
  private final AtomicLong rounds = new AtomicLong();
  private final IoHandler io;
  private volatile @Nullable LoopThread thread;
  private volatile boolean stopping;
  private final AtomicInteger abandoned = new AtomicInteger();

  /** Side threads that have started, and that the watchdog has yet to see. */
  final Queue<SideThread> unwatched = new ConcurrentLinkedQueue<>();

  private @Nullable Job job;
  private @Nullable RoundPacer pacer;
  private boolean moreWork = true;

  /** Null unless it lends its thread. */
  private @Nullable CpuShare lendersCpu;

  private @Nullable Runnable stepToLendFor;

  /** The longest work of the last few rounds. Turns come in runs, with short rounds between. */
  private long recentWorkNanos;

  /**
   * A loop that has yet to start.
   *
   * @param fatal takes whatever a task or the job throws. A node halts there.
   */
  public Reactor(int index, Consumer<Throwable> fatal) {
    this.index = index;
    this.fatal = fatal;
    io = Sockets.ioHandlers().newHandler(this);
  }

  /** Lets work gather between rounds as it gets busy. Call it before {@link #start}. */
  public void paceRounds() {
    pacer = new RoundPacer();
  }

  /** From 0 to 1, if it {@linkplain #paceRounds paces its rounds}. Any thread may ask. */
  public double busy() {
    return pacer == null ? 0 : pacer.busy();
  }

  /** Lets its thread be {@linkplain LoopThread#borrow borrowed}. Call it before {@link #start}. */
  public void lendThread() {
    lendersCpu = CpuShare.ofThread();
  }

  boolean offerLoan(Runnable step) {
    boolean spare = lendersCpu != null && !stopping && lendersCpu.busy() < MOST_BUSY_TO_LEND;
    stepToLendFor = spare ? step : stepToLendFor;
    return spare;
  }

  /** Carries on with a new thread, unless that loan has just ended. */
  void callOff(ThreadLoan loan) {
    Job current = job;
    if (current != null && loan.end()) {
      launch(current, () -> {});
    }
  }

  public int index() {
    return index;
  }

  /** How many threads this loop has lost to the watchdog. */
  public int abandonedThreads() {
    return abandoned.get();
  }

  public long rounds() {
    return rounds.get();
  }

  public void start(Job job) {
    this.job = job;
    launch(job, io::initialize);
  }

  /**
   * Runs a task after the work and flush of this round or, if many wait, of one soon after. Call it
   * on this loop.
   */
  public void atEndOfRound(Runnable task) {
    closingTasks.add(task);
  }

  /** The same, but such tasks get only a small share of the loop while its job has work left. */
  public void inSpareTime(Runnable task) {
    spareTasks.add(task);
  }

  /** Runs a task after a delay. Unlike Netty's timers, it does not swallow a failure. */
  public Future<?> after(long delayMillis, Runnable task) {
    return schedule(() -> guarded(task), delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs a task again and again. Missed runs are not made up, so runs measure waking time. */
  public void every(long delayMillis, Runnable task) {
    scheduleWithFixedDelay(() -> guarded(task), delayMillis, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs a task now, where the caller (such as a Netty pipeline) would swallow its failure. */
  public void guarded(Runnable task) {
    try {
      task.run();
    } catch (Throwable e) {
      fatal.accept(e);
    }
  }

  @Override
  public void execute(Runnable task) {
    if (isTerminated()) {
      return;
    }
    tasks.add(task);
    if (Thread.currentThread() instanceof LoopThread caller
        && caller.loan == null
        && !LoopThread.inUserCode(caller.turn())) {
      if (caller.reactor != this && !caller.reactor.toWake.contains(this)) {
        caller.reactor.toWake.add(this);
      }
    } else {
      wake();
    }
  }

  /**
   * As {@link #execute}, for a {@link LoopThread} that has no end of a round at which to wake it.
   */
  void executeFromOutside(Runnable task) {
    tasks.add(task);
    wake();
  }

  /** Starts a job on a thread of its own. Call it on this loop. */
  public void runAside(SideJob job, Consumer<Address> returnedLate) {
    SideThread side = new SideThread(this, job, returnedLate);
    side.thread.start();
    unwatched.add(side);
  }

  void countAbandoned(LoopThread stuck) {
    abandoned.incrementAndGet();
    stuck.setName(stuck.getName() + "-abandoned");
  }

  @Nullable LoopThread thread() {
    return thread;
  }

  /** Has the watchdog take that time off the running turn's. Any thread may call it. */
  public void refund(long nanos) {
    LoopThread running = thread;
    if (running != null) {
      running.refundedNanos.addAndGet(nanos);
    }
  }

  /** Carries on with a new thread, unless the stuck turn has just ended. */
  boolean replace(LoopThread stuck, long turn) {
    Job current = job;
    if (current == null || !stuck.abandon(turn)) {
      return false;
    }
    countAbandoned(stuck);
    moreWork = true;
    launch(current, () -> stuck.onLateReturn = current.abandonTurn());
    return true;
  }

  private void launch(Job job, Runnable first) {
    Runnable body =
        () -> {
          ((LoopThread) Thread.currentThread()).kernelId = NativeThreads.current();
          guarded(first);
          while (!stopping) {
            guarded(() -> round(job));
            if (!keepsLoopAfterAnyLoan()) {
              return;
            }
          }
          closeSockets();
        };
    LoopThread next =
        new LoopThread(this, ThreadExecutorMap.apply(body, this), "skald-loop-" + index);
    thread = next;
    next.start();
  }

  private boolean keepsLoopAfterAnyLoan() {
    Runnable step = stepToLendFor;
    stepToLendFor = null;
    return step == null
        || ((LoopThread) Thread.currentThread()).serve(new ThreadLoan(() -> guarded(step)));
  }

  private void round(Job job) {
    Thread.interrupted(); // A handler may have set it, and a selector would then spin.
    rounds.setRelease(rounds.getPlain() + 1);
    if (pacer != null) {
      pacer.awaitRound();
    }
    io.run(polling);
    long now = getCurrentTimeNanos();
    for (Runnable timer; (timer = pollScheduledTask(now)) != null; ) {
      timer.run();
    }
    runTasks();
    if (recentWorkNanos > LONG_WORK_NANOS) {
      job.sendOutputs();
      flush(job);
    }
    long began = System.nanoTime();
    boolean jobHasWork = job.work();
    recentWorkNanos = Math.max(System.nanoTime() - began, recentWorkNanos - recentWorkNanos / 8);
    moreWork = flush(job);
    boolean workLeft = runClosingTasks() || jobHasWork;
    if (!spareTasks.isEmpty()) {
      runSpareTasks(workLeft, now);
    }
    moreWork |= workLeft || !spareTasks.isEmpty();
  }

  /** Returns whether any task ran. */
  private boolean flush(Job job) {
    // What the job left as tasks, such as replicating a batch, joins these writes.
    boolean ran = runTasks();
    job.flush();
    wakeOthers();
    return ran;
  }

  /** Returns whether any are left. */
  private boolean runClosingTasks() {
    int count = Math.max(CLOSING_TASKS_A_ROUND, closingTasks.size() / CLOSING_ROUNDS);
    for (Runnable task; count > 0 && (task = closingTasks.poll()) != null; count--) {
      task.run();
    }
    return !closingTasks.isEmpty();
  }

  private void runSpareTasks(boolean workLeft, long polledAt) {
    long began = getCurrentTimeNanos();
    long end = began + (workLeft ? (began - polledAt) / PARTS_FOR_SPARE_TASKS : SPARE_NANOS);
    do {
      spareTasks.remove().run();
    } while (!spareTasks.isEmpty() && getCurrentTimeNanos() < end);
  }

  private boolean runTasks() {
    int count = 0;
    for (Runnable task; count < TASKS_A_ROUND && (task = tasks.poll()) != null; count++) {
      task.run();
    }
    return count > 0;
  }

  private void wakeOthers() {
    for (int i = 0; i < toWake.size(); i++) {
      toWake.get(i).wake();
    }
    toWake.clear();
  }

  private void wake() {
    io.wakeup();
  }

  private void closeSockets() {
    try {
      io.prepareToDestroy();
      runTasks();
      wakeOthers();
      cancelScheduledTasks();
      io.destroy();
    } finally {
      terminated.trySuccess(null);
    }
  }

  private final class Polling implements IoHandlerContext {
    @Override
    public boolean canBlock() {
      return !moreWork
          && !stopping
          && tasks.isEmpty()
          && toWake.isEmpty()
          && !hasScheduledTasks()
          && stepToLendFor == null;
    }

    @Override
    public long delayNanos(long now) {
      return Reactor.this.delayNanos(now, TimeUnit.HOURS.toNanos(1));
    }

    @Override
    public long deadlineNanos() {
      return nextScheduledTaskDeadlineNanos();
    }
  }

  // The rest is what Netty asks of any event loop.

  @Override
  @SuppressWarnings("ReferenceEquality")
  public boolean inEventLoop(Thread candidate) {
    return candidate == thread;
  }

  @Override
  public Reactor next() {
    return this;
  }

  @Override
  public @Nullable IoEventLoopGroup parent() {
    return null;
  }

  @Override
  public Future<IoRegistration> register(IoHandle handle) {
    try {
      return newSucceededFuture(io.register(handle)); // Channels call this on their loop.
    } catch (Exception e) {
      return newFailedFuture(e);
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel) {
    return register(new DefaultChannelPromise(channel, this));
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(ChannelPromise promise) {
    return register(promise.channel(), promise);
  }

  @Override
  @SuppressWarnings("deprecation")
  public ChannelFuture register(Channel channel, ChannelPromise promise) {
    channel.unsafe().register(this, promise);
    return promise;
  }

  @Override
  public boolean isCompatible(Class<? extends IoHandle> type) {
    return io.isCompatible(type);
  }

  @Override
  public boolean isIoType(Class<? extends IoHandler> type) {
    return io.getClass().equals(type);
  }

  @Override
  public Future<?> shutdownGracefully(long quietPeriod, long timeout, TimeUnit unit) {
    shutdown();
    return terminated;
  }

  /** Closes the loop's sockets and ends its thread, after the present round. */
  @Override
  @SuppressWarnings("deprecation")
  public void shutdown() {
    if (!stopping) {
      stopping = true;
      if (thread == null) {
        io.destroy();
        terminated.trySuccess(null);
      } else {
        wake();
      }
    }
  }

  @Override
  public Future<?> terminationFuture() {
    return terminated;
  }

  @Override
  public boolean isShuttingDown() {
    return stopping;
  }

  @Override
  public boolean isShutdown() {
    return stopping;
  }

  @Override
  public boolean isTerminated() {
    return terminated.isDone();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return terminated.await(timeout, unit);
  }
}
