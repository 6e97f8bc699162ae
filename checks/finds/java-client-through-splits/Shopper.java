import dev.skald.client.*;
import java.net.URI;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;

/** Prints a line for each wrong answer, and then how many rounds it made. */
public class Shopper {
  static final Duration PATIENCE = Duration.ofSeconds(70);
  static final int EVENTS = 20;

  public static void main(String[] args) {
    List<URI> nodes = Arrays.stream(args).map(URI::create).toList();
    ClientOptions options = ClientOptions.of(nodes, System.getenv("TOKEN")).withTimeout(PATIENCE);
    long end = System.currentTimeMillis() + 45_000;
    AtomicLong rounds = new AtomicLong();
    try (SkaldClient skald = SkaldClient.connect(Works.app(nodes.getFirst()), options);
        ExecutorService threads = Executors.newCachedThreadPool()) {
      for (int i = 0; i < 40; i++) {
        String box = "own" + i;
        threads.execute(() -> {
          for (int round = 1; System.currentTimeMillis() < end; round++) {
            round(skald, box, round);
            rounds.incrementAndGet();
          }
        });
      }
    }
    System.out.println(rounds + " rounds");
  }

  static void round(SkaldClient skald, String box, int round) {
    String id = box + "-" + round;
    List<CompletableFuture<?>> sends = new ArrayList<>();
    for (int i = 0; i < EVENTS; i++) sends.add(skald.async().send(new Works.Box.Send("e" + round, "hot", 1, ""), box));
    boolean cancels = round % 3 == 0;
    Works.Job job = new Works.Job(id, List.of("hot", box), 0, 1, round % 3 < 2, false, "");
    skald.start(Works.JOB, id, job);
    expect(id + " exists", skald.inspect(Works.JOB, id).isPresent(), true);
    if (cancels) skald.cancel(Works.JOB, id);
    else if (job.waits()) skald.signal(Works.JOB, id, "go", new Works.Go());
    SagaStatus status = skald.run(Works.JOB, id, job, PATIENCE);
    expect(id, status.phase(), cancels ? SagaStatus.Phase.COMPENSATED : SagaStatus.Phase.COMPLETED);
    List<String> effects =
        skald.async().call(new Works.Box.Read(id), box).join().lines().stream()
            .filter(line -> line.name().startsWith(id + "/") && !line.words().equals("held undone"))
            .map(Works.Line::words)
            .toList();
    expect(id + "'s effects", effects, cancels ? List.of() : List.of("held", "finished"));
    sends.forEach(CompletableFuture::join);
    expect(box + "'s events", skald.state(Works.Box.class, box).sent(), (long) EVENTS * round);
  }

  static void expect(String what, Object got, Object wanted) {
    if (!got.equals(wanted)) System.out.println("WRONG " + what + ": " + got + ", not " + wanted);
  }
}
