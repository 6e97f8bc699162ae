import dev.skald.api.*;
import dev.skald.node.Skald;
import java.time.Instant;
import java.util.concurrent.locks.LockSupport;

/** Each tenant keeps a few dozen reminders. */
public class Tenants {
  static final long WORK_NANOS = Long.getLong("millis") * 1_000_000;

  public record Tenant(long reminded) {
    @Exposed
    public record Plan(int count, long at) implements Event<Tenant> {
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        for (int n = 0; n < count; n++) {
          turn.schedule("renewal-".repeat(60) + n, Instant.ofEpochMilli(at + n), new Remind());
        }
        return tenant;
      }
    }

    /** It stands for rendering a letter. */
    public record Remind() implements Event<Tenant> {
      public Tenant apply(Tenant tenant, Turn<Tenant> turn) {
        LockSupport.parkNanos(WORK_NANOS);
        return new Tenant(tenant.reminded + 1);
      }
    }
  }

  public static void main(String[] args) {
    Skald.run(args, config -> App.named("tenants").object("tenant", new Tenant(0)));
  }
}
