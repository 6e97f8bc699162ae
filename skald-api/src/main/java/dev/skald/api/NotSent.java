package dev.skald.api;

import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Fails an attempt at an {@link Action}, and declares that nothing of it has reached the service or
 * ever will. The call is tried again, but this attempt does not put it in doubt, so a saga that is
 * undone drops it. Any doubt from an earlier attempt stays.
 *
 * <p>Throw it from {@link Attempt#blocking} work, or fail the action with it before its effect has
 * left. A library that retries by itself may have sent an earlier request, so turn that off.
 */
public final class NotSent extends RetryLater {
  private static final long serialVersionUID = 1;

  private static final int MOST_CAUSES = 16;

  private final boolean believed;

  /**
   * {@code cause} is the failure that shows it, such as a refused connection. If that arose while
   * the JDK's {@code HttpURLConnection} was sending a request again, the attempt is in doubt.
   */
  public NotSent(Throwable cause) {
    this(cause.toString(), !aroseInResend(cause));
  }

  public NotSent(String reason) {
    this(reason, true);
  }

  private NotSent(String reason, boolean believed) {
    super(
        (believed ? "nothing was sent: " : "the JDK had sent it once before: ") + reason,
        Duration.ZERO);
    this.believed = believed;
  }

  /** False if its cause shows that a request had left after all. */
  public boolean isBelieved() {
    return believed;
  }

  /** The JDK connects again from within the method that has failed to read an answer. */
  private static boolean aroseInResend(Throwable cause) {
    return Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .flatMap(each -> Arrays.stream(each.getStackTrace()))
        .anyMatch(
            frame ->
                frame.getClassName().equals("sun.net.www.http.HttpClient")
                    && frame.getMethodName().startsWith("parseHTTP"));
  }
}
