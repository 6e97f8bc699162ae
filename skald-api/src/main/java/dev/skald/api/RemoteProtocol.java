package dev.skald.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.reflect.ParameterizedType;
import java.lang.reflect.Type;
import java.net.URI;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Pattern;

/** Skald's side of the protocol in {@code clients/protocols.md}. */
final class RemoteProtocol {
  static final String KEY = "webhook-id";

  /** Tells a worker's answer from a proxy's or a framework's with the same status. */
  private static final String OUTCOME = "skald-outcome";

  private static final String REQUEST_SIGNATURE = "webhook-signature";
  private static final String ANSWER_SIGNATURE = "skald-signature";

  private static final Pattern LOOPBACK =
      Pattern.compile("(?i)localhost|127(\\.[0-9]{1,3}){3}|\\[::1]");

  private static final int LEAST_SECRET_BYTES = 24;
  private static final int MOST_QUOTED_BYTES = 300;

  record Run(String step, Object input) {}

  /** {@code undo} is the key of the run. */
  record Undo(String step, String undo) {}

  private record Declared(String name, Class<?> result) {}

  private static final ClassValue<Declared> STEPS =
      new ClassValue<>() {
        @Override
        protected Declared computeValue(Class<?> step) {
          Named named = step.getAnnotation(Named.class);
          String simple = step.getSimpleName();
          String name = Character.toLowerCase(simple.charAt(0)) + simple.substring(1);
          return new Declared(named == null ? name : named.value(), resultClass(step));
        }
      };

  private RemoteProtocol() {}

  private static Class<?> resultClass(Class<?> step) {
    for (Type implemented : step.getGenericInterfaces()) {
      if (implemented instanceof ParameterizedType generic
          && generic.getRawType().equals(RemoteStep.class)
          && generic.getActualTypeArguments()[0] instanceof Class<?> result) {
        return result;
      }
    }
    throw new IllegalArgumentException(
        step.getName()
            + " must itself implement RemoteStep<R>, where R has no type arguments. Put a list in a record");
  }

  static void check(RemoteService workers) {
    String secret = Objects.requireNonNullElse(workers.secret(), "");
    if (HmacSignatures.base64Key(secret).length < LEAST_SECRET_BYTES) {
      throw new IllegalArgumentException(
          "The workers' secret is missing or short. Make one with: openssl rand -base64 32");
    }
    for (Class<?> nested : workers.getClass().getDeclaredClasses()) {
      if (nested.isRecord() && RemoteStep.class.isAssignableFrom(nested)) {
        STEPS.get(nested);
      }
    }
  }

  static Http.Request run(RemoteStep<?> step, RemoteService workers, Attempt attempt) {
    return signed(new Run(STEPS.get(step.getClass()).name(), step), workers, attempt);
  }

  /** The body has none of the step's fields, so that a deploy can't change it between attempts. */
  static Http.Request undo(RemoteStep<?> step, RemoteService workers, Attempt attempt) {
    String key = attempt.idempotencyKey();
    String ofRun = key.substring(0, key.lastIndexOf("-undo"));
    return signed(new Undo(STEPS.get(step.getClass()).name(), ofRun), workers, attempt);
  }

  private static Http.Request signed(Record body, RemoteService workers, Attempt attempt) {
    Http.Request request = attempt.asSent(Http.post(workers.endpoint(), body));
    String seconds = Long.toString(attempt.now().getEpochSecond());
    String signature =
        HmacSignatures.signStandard(
            workers.secret(),
            attempt.idempotencyKey() + "." + seconds + ".",
            (byte[]) Objects.requireNonNull(request.body()));
    return request.header("webhook-timestamp", seconds).header(REQUEST_SIGNATURE, signature);
  }

  /**
   * Returns an answer unless it would settle the call, and may be forged. Its signature covers the
   * request's, so no answer to another call, or to an earlier attempt, can be played back.
   */
  static Http.Response authentic(RemoteService workers, Http.Request sent, Http.Response answer) {
    if (!says("applied", answer) && !says("refused", answer)) {
      return answer;
    }
    Optional<String> given = answer.header(ANSWER_SIGNATURE);
    if (given.isEmpty()) {
      if (crossesNetworkInClear(sent.uri())) {
        throw new RetryLater(
            "the answer is unsigned, and came over plain HTTP. Upgrade the worker's library, or use HTTPS",
            Duration.ZERO);
      }
      return answer;
    }
    String prefix = sent.headers().get(REQUEST_SIGNATURE) + "." + answer.status() + ".";
    String right = HmacSignatures.signStandard(workers.secret(), prefix, answer.body());
    if (!MessageDigest.isEqual(right.getBytes(UTF_8), given.get().getBytes(UTF_8))) {
      throw new RetryLater(
          "the answer's signature is wrong, so it was forged or changed on its way", Duration.ZERO);
    }
    return answer;
  }

  private static boolean crossesNetworkInClear(URI uri) {
    return !"https".equalsIgnoreCase(uri.getScheme())
        && !LOOPBACK.matcher(String.valueOf(uri.getHost())).matches();
  }

  @SuppressWarnings({"unchecked", "NullAway"}) // The class is R's, and a Void is null.
  static <R> R result(RemoteStep<R> step, Http.Response answer) throws Refusal {
    if (answer.status() == 422 && says("refused", answer)) {
      throw Refusal.keyChecked(answer.json(String.class));
    }
    applied(answer);
    Class<?> result = STEPS.get(step.getClass()).result();
    return result == Void.class ? null : (R) answer.workersResult(result);
  }

  /** Returns only if a worker says that it has done the work. */
  static boolean applied(Http.Response answer) {
    if (answer.status() == 200 && says("applied", answer)) {
      return true;
    }
    String reason = "something other than a worker answered " + answer.status();
    if (says("failed", answer)) {
      byte[] body = answer.body();
      String why = new String(body, 0, Math.min(body.length, MOST_QUOTED_BYTES), UTF_8);
      reason = "the worker answered " + answer.status() + ": " + why;
    }
    throw new RetryLater(reason, RetryAfter.of(answer));
  }

  private static boolean says(String outcome, Http.Response answer) {
    return answer.header(OUTCOME).filter(outcome::equals).isPresent();
  }
}
