package dev.skald.api;

import java.io.IOException;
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
   * {@code cause} is the failure that shows it, such as a refused connection. If that shows that it
   * arose in a library's resend, as those of {@code HttpURLConnection} and OkHttp do, the attempt
   * is in doubt.
   */
  public NotSent(Throwable cause) {
    this(cause.toString(), !aroseInResend(cause));
  }

  public NotSent(String reason) {
    this(reason, true);
  }

  private NotSent(String reason, boolean believed) {
    super(
        (believed ? "nothing was sent: " : "its library had tried once before: ") + reason,
        Duration.ZERO);
    this.believed = believed;
  }

  /** False if its cause shows that a request had left after all. */
  public boolean isBelieved() {
    return believed;
  }

  private static boolean aroseInResend(Throwable cause) {
    return Stream.iterate(cause, Objects::nonNull, Throwable::getCause)
        .limit(MOST_CAUSES)
        .anyMatch(each -> followsFailedRead(each) || suppressesAnotherFailure(each));
  }

  /** The JDK connects again from within the method that has failed to read an answer. */
  private static boolean followsFailedRead(Throwable failure) {
    return Arrays.stream(failure.getStackTrace())
        .anyMatch(
            frame ->
                frame.getClassName().equals("sun.net.www.http.HttpClient")
                    && frame.getMethodName().startsWith("parseHTTP"));
  }

  /**
   * A library that retries may attach its earlier tries' failures. Only the same kind sent nothing
   * too.
   */
  private static boolean suppressesAnotherFailure(Throwable failure) {
    return Arrays.stream(failure.getSuppressed())
        .anyMatch(
            earlier ->
                earlier instanceof IOException && !earlier.getClass().equals(failure.getClass()));
  }
}
