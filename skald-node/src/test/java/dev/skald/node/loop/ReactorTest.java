package dev.skald.node.loop;

import static dev.skald.node.TestLoops.LOOPBACK;
import static dev.skald.node.TestLoops.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Position;
import dev.skald.core.port.Store;
import dev.skald.core.state.CommittedState;
import dev.skald.core.state.Key;
import dev.skald.core.state.Table;
import dev.skald.node.TestLoops;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class ReactorTest {
  private final TestLoops loops = new TestLoops(1);
  private final Reactor loop = loops.first();
  private final Watchdog watchdog = new Watchdog(loops.all, Duration.ofMillis(200));
  private final Queue<Runnable> handlers = new ConcurrentLinkedQueue<>();
  private final List<String> events = new CopyOnWriteArrayList<>();

  private final AtomicInteger lateReturns = new AtomicInteger();
  private volatile byte[] garbage = {};

  @BeforeEach
  void start() {
    loop.start(
        new Reactor.Job() {
          @Override
          public boolean work() {
            Runnable handler = handlers.poll();
            if (handler != null) {
              LoopThread.enterUserCode();
              try {
                handler.run();
              } finally {
                LoopThread.exitUserCode();
              }
              events.add("returned");
            }
            return handler != null;
          }

          @Override
          public void flush() {}

          @Override
          public Runnable abandonTurn() {
            events.add("abandoned");
            return lateReturns::incrementAndGet;
          }
        });
  }

  @AfterEach
  void stop() {
    loops.close();
    watchdog.close();
  }

  @Test
  void manyClosingTasksAreSpreadOverRoundsInOrderWithNothingElseToWakeTheLoop() {
    List<Integer> order = new CopyOnWriteArrayList<>();
    Map<Long, Integer> byRound = new ConcurrentHashMap<>();
    List<Integer> tasks = IntStream.range(0, 400).boxed().toList();
    loop.execute(
        () ->
            tasks.forEach(
                task ->
                    loop.atEndOfRound(
                        () -> {
                          byRound.merge(loop.rounds(), 1, Integer::sum);
                          order.add(task);
                        })));

    eventually(() -> assertThat(order).isEqualTo(tasks));
    assertThat(byRound.values()).allMatch(count -> count <= 50);
  }

  @Test
  void spareTasksHoldUpNoClosingTaskAndAllRunWithNothingElseToWakeTheLoop() {
    loop.execute(
        () -> {
          for (int i = 0; i < 400; i++) {
            loop.inSpareTime(() -> events.add("refusal"));
          }
          loop.atEndOfRound(() -> events.add("answer"));
        });
    eventually(() -> assertThat(events).hasSize(401).startsWith("answer"));
  }

  @Test
  void aBusyLoopSendsWhatIsReadyAheadOfItsWork() {
    try (TestLoops busy = new TestLoops(1)) {
      busy.first()
          .start(
              new Reactor.Job() {
                @Override
                public void sendOutputs() {
                  events.add("release");
                }

                @Override
                public boolean work() {
                  events.add("work");
                  LockSupport.parkNanos(Duration.ofMillis(5).toNanos());
                  return events.size() < 40;
                }

                @Override
                public void flush() {
                  events.add("flush");
                }

                @Override
                public Runnable abandonTurn() {
                  return () -> {};
                }
              });

      eventually(
          () ->
              assertThat(List.copyOf(events))
                  .startsWith("work", "flush")
                  .containsSequence("release", "flush", "work", "flush"));
    }
  }

  @Test
  void connectionsThatHaveWaitedAreAcceptedManyInARound() throws Exception {
    assertThat(acceptedByRound(48, Integer.MAX_VALUE)).containsExactly(16, 16, 16);
  }

  @Test
  void aListenerThatIsToldToStopAcceptsNoMoreInThatRound() throws Exception {
    assertThat(acceptedByRound(48, 5)).containsExactly(5);
  }

  /** Lets connections gather in the kernel, and then accepts until it has {@code enough}. */
  private List<Integer> acceptedByRound(int waiting, int enough) throws Exception {
    Map<Long, Integer> byRound = new ConcurrentHashMap<>();
    AtomicInteger accepted = new AtomicInteger();
    var listener =
        Sockets.listen(
            loop,
            new InetSocketAddress(LOOPBACK, 0),
            channel -> {
              byRound.merge(loop.rounds(), 1, Integer::sum);
              channel.parent().config().setAutoRead(accepted.incrementAndGet() < enough);
              channel.unsafe().closeForcibly();
            });
    loop.submit(() -> listener.config().setAutoRead(false)).sync();
    for (int i = 0; i < waiting; i++) {
      new Socket(LOOPBACK, ((InetSocketAddress) listener.localAddress()).getPort()).close();
    }
    listener.config().setAutoRead(true);
    eventually(() -> assertThat(accepted).hasValue(Math.min(waiting, enough)));
    loop.after(1, () -> {}).sync();
    return List.copyOf(byRound.values());
  }

  @Test
  void aSpinningHandlerLosesItsThreadAndTheLoopKeepsItsSocketsAndTimers() throws Exception {
    var listener =
        Sockets.listen(
            loop,
            new InetSocketAddress(LOOPBACK, 0),
            channel -> {
              channel.pipeline().addLast(new Echo());
              loop.register(channel);
            });
    try (Socket socket =
        new Socket(LOOPBACK, ((InetSocketAddress) listener.localAddress()).getPort())) {
      socket.getOutputStream().write(1);
      assertThat(socket.getInputStream().read()).isEqualTo(1);
      Thread stuck = loop.thread();
      AtomicBoolean released = new AtomicBoolean();
      Semaphore entered = new Semaphore(0);
      handle(
          () -> {
            entered.release();
            while (!released.get()) {
              Thread.onSpinWait();
            }
            events.add("knows it is abandoned: " + LoopThread.callerIsAbandoned());
          });
      entered.acquire();
      loop.after(1, () -> events.add("timer"));

      socket.getOutputStream().write(2);
      assertThat(socket.getInputStream().read()).isEqualTo(2);
      eventually(() -> assertThat(events).containsExactly("abandoned", "timer"));

      released.set(true);
      eventually(() -> assertThat(stuck.getState()).isEqualTo(Thread.State.WAITING));
      assertThat(events).containsExactly("abandoned", "timer", "knows it is abandoned: true");
    }
  }

  @Test
  void blockedHandlersAreInterruptedOneAfterAnother() {
    AtomicInteger interrupted = new AtomicInteger();
    Runnable blocked =
        () -> {
          try {
            new Semaphore(0).acquire();
          } catch (InterruptedException e) {
            interrupted.incrementAndGet();
          }
        };
    handle(blocked);
    handle(blocked);
    handle(() -> {});

    eventually(() -> assertThat(interrupted).hasValue(2));
    eventually(() -> assertThat(events).containsExactly("abandoned", "abandoned", "returned"));
    assertThat(loop.abandonedThreads()).isEqualTo(2);
    assertThat(lateReturns).hasValue(0);
  }

  /** A store makes its readers wait while it is opened again, or the node is short of files. */
  @Test
  void aHandlerIsNotBlamedForWaitingOnTheStore() {
    CommittedState state = new CommittedState(storeWhoseObjectsTake(Duration.ofSeconds(1)));
    handle(() -> state.contains(Key.of(Table.OBJECT.key())));

    eventually(() -> assertThat(events).containsExactly("returned"));
  }

  @Test
  void aHandlerIsNotBlamedForTheTimeOrTheMemoryOfOneLongRead() {
    handle(
        () ->
            LoopThread.excused(
                () -> {
                  long end = System.nanoTime() + 600_000_000;
                  long bytes = 0;
                  while (System.nanoTime() - end < 0 || bytes < 2 * LoopThread.MOST_BYTES_A_TURN) {
                    garbage = new byte[64 << 10];
                    bytes += garbage.length;
                  }
                  return bytes;
                }));

    eventually(() -> assertThat(events).containsExactly("returned"));
  }

  @Test
  void aTurnIsNotBlamedForShortReadsThatAreRefunded() {
    handle(
        () -> {
          long end = System.nanoTime() + 600_000_000;
          for (long began = System.nanoTime(); began - end < 0; ) {
            long now = LoopThread.excused(System::nanoTime);
            loop.refund(now - began);
            began = now;
          }
        });

    eventually(() -> assertThat(events).containsExactly("returned"));
  }

  @Test
  void aRefundBuysNoTimeForALaterHang() {
    handle(
        () -> {
          LockSupport.parkNanos(50_000_000);
          loop.refund(Duration.ofHours(1).toNanos());
          while (!LoopThread.callerIsAbandoned()) {
            LockSupport.parkNanos(1_000_000);
          }
        });

    eventually(() -> assertThat(events).containsExactly("abandoned"));
  }

  @Test
  void aHandlerIsNotBlamedForAClassThatIsSlowToLoad() {
    ClassLoader onSlowDisk =
        new ClassLoader() {
          @Override
          protected Class<?> findClass(String name) {
            long end = System.nanoTime() + 600_000_000;
            while (System.nanoTime() - end < 0) {
              LockSupport.parkNanos(end - System.nanoTime());
            }
            return Object.class;
          }
        };
    handle(new FutureTask<>(() -> onSlowDisk.loadClass("Cold")));

    eventually(() -> assertThat(events).containsExactly("returned"));
  }

  @Test
  void aHandlerThatReadsTheStoreForEverIsStillAbandoned() {
    CommittedState state = new CommittedState(storeWhoseObjectsTake(Duration.ZERO));
    handle(
        () -> {
          while (!LoopThread.callerIsAbandoned()) {
            LoopThread.excused(() -> state.contains(Key.of(Table.OBJECT.key())));
          }
        });

    eventually(() -> assertThat(events).containsExactly("abandoned"));
  }

  @Test
  void aHandlerThatWasMerelySlowIsReportedWhenItReturns() {
    handle(
        () -> {
          while (!LoopThread.callerIsAbandoned()) {
            LockSupport.parkNanos(1_000_000);
          }
        });

    eventually(() -> assertThat(lateReturns).hasValue(1));
  }

  private static Store storeWhoseObjectsTake(Duration wait) {
    InvocationHandler reads =
        (store, method, arguments) -> {
          if (arguments != null && ((byte[]) arguments[0])[0] == Table.OBJECT.id()) {
            Thread.sleep(wait);
          }
          return method.getName().equals("position") ? Position.NONE : null;
        };
    return (Store)
        Proxy.newProxyInstance(Store.class.getClassLoader(), new Class<?>[] {Store.class}, reads);
  }

  @Test
  void slowWorkOutsideTheApplicationsCodeIsLeftAlone() throws Exception {
    handle(() -> {});
    eventually(() -> assertThat(events).containsExactly("returned"));
    loop.submit(
            () -> {
              Thread.sleep(700);
              return null;
            })
        .sync();
    assertThat(loop.abandonedThreads()).isZero();
  }

  @Test
  void failuresInTasksTimersAndWorkAreFatal() {
    Runnable broken =
        () -> {
          throw new IllegalStateException();
        };
    loop.execute(broken);
    loop.after(1, broken);
    handle(broken);

    eventually(() -> assertThat(loops.failures).hasSize(3));
    loops.failures.clear();
  }

  @Test
  void tasksFromAnotherLoopWakeItAndKeepTheirOrder() {
    List<Integer> seen = new CopyOnWriteArrayList<>();
    try (TestLoops other = new TestLoops(1).start()) {
      other
          .first()
          .execute(() -> IntStream.range(0, 5000).forEach(i -> loop.execute(() -> seen.add(i))));
      eventually(() -> assertThat(seen).hasSize(5000));
    }
    assertThat(seen).isSorted();
  }

  @Test
  void anIdleLoopSleeps() throws Exception {
    handle(() -> Thread.currentThread().interrupt());
    Thread.sleep(300);
    assertThat(loop.rounds()).isLessThan(20);
  }

  private void handle(Runnable handler) {
    loop.execute(() -> handlers.add(handler));
  }

  private static final class Echo extends ChannelInboundHandlerAdapter {
    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
      context.writeAndFlush(bytes);
    }
  }
}
