package dev.skald.simulation;

import dev.skald.core.replication.BrokenInvariantException;
import dev.skald.simulation.check.Invariant;
import dev.skald.simulation.check.Violation;
import dev.skald.testkit.cluster.Cluster;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** Takes all logging. It goes to the trace of this thread's run, which fails if a replica halts. */
public final class LogWatch implements SLF4JServiceProvider {
  private static final ThreadLocal<Cluster> CURRENT = new ThreadLocal<>();

  /** Sends what this thread logs from now on to {@code cluster}. */
  static void watch(Cluster cluster) {
    if (!(LoggerFactory.getLogger(LogWatch.class) instanceof Watcher)) {
      throw new IllegalStateException("Another SLF4J provider is on the class path");
    }
    CURRENT.set(cluster);
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return Watcher::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return new BasicMarkerFactory();
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return new NOPMDCAdapter();
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0.99";
  }

  @Override
  public void initialize() {}

  private static final class Watcher extends LegacyAbstractLogger {
    private static final long serialVersionUID = 1;

    Watcher(String name) {
      this.name = name;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable cause) {
      Cluster cluster = CURRENT.get();
      if (cluster == null) {
        return;
      }
      Supplier<String> text =
          () ->
              MessageFormatter.basicArrayFormat(pattern, arguments)
                  + (cause == null ? "" : ": " + cause);
      cluster.trace().note(() -> level + " " + text.get());
      if (cause instanceof BrokenInvariantException) {
        throw new Violation(Invariant.NO_INTERNAL_ERROR, text.get(), cause);
      }
    }

    @Override
    protected String getFullyQualifiedCallerName() {
      return name;
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return false;
    }

    @Override
    public boolean isInfoEnabled() {
      return true;
    }

    @Override
    public boolean isWarnEnabled() {
      return true;
    }

    @Override
    public boolean isErrorEnabled() {
      return true;
    }
  }
}
