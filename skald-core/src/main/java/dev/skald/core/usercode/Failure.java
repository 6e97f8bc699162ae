package dev.skald.core.usercode;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.core.request.Response;
import dev.skald.core.request.ResultCode;
import org.jspecify.annotations.Nullable;

/** The application's code threw or could not be run. Nothing that it asked for took effect. */
public final class Failure extends Exception {
  private static final long serialVersionUID = 1;
  private static final int MAX_REASON = 500;
  private final ResultCode code;
  private final Kind kind;

  private enum Kind {
    PLAIN,
    NEEDS_ANOTHER_BUILD,
    KEY_UNKNOWN
  }

  /** {@code code} is the answer for a client that caused it. */
  public Failure(ResultCode code, String reason) {
    this(code, reason, Kind.PLAIN);
  }

  private Failure(ResultCode code, String reason, Kind kind) {
    super(shorten(reason), null, false, false);
    this.code = code;
    this.kind = kind;
  }

  /** This build lacks the work's code, or can't read its data. */
  public static Failure wrongBuild(String reason) {
    return new Failure(ResultCode.FAILED, reason, Kind.NEEDS_ANOTHER_BUILD);
  }

  /** The work needs a part of the application that a deploy has not brought to every node. */
  public static Failure duringDeploy(String reason) {
    return new Failure(ResultCode.BUSY, reason, Kind.NEEDS_ANOTHER_BUILD);
  }

  /** The runtime can't do the work just now, through no fault of the application. */
  public static Failure notNow(String reason) {
    return new Failure(ResultCode.BUSY, reason, Kind.NEEDS_ANOTHER_BUILD);
  }

  /** Whether it says nothing about the work itself, which must then wait rather than be refused. */
  public boolean needsAnotherBuild() {
    return kind == Kind.NEEDS_ANOTHER_BUILD;
  }

  /** A call may not have its effect, since a lost cluster may have had that under another key. */
  public static Failure keyUnknown(String reason) {
    return new Failure(ResultCode.FAILED, reason, Kind.KEY_UNKNOWN);
  }

  public boolean isKeyUnknown() {
    return kind == Kind.KEY_UNKNOWN;
  }

  /** A reason of a size that can be stored. */
  public static String shorten(@Nullable String reason) {
    return reason == null
        ? ""
        : reason.length() <= MAX_REASON
            ? reason
            : reason.substring(0, reason.offsetByCodePoints(MAX_REASON + 1, -1)) + "...";
  }

  /** Describes the application's exception, whose own methods may throw too. */
  public static String describe(Throwable thrown) {
    try {
      return shorten(thrown.toString());
    } catch (RuntimeException | StackOverflowError another) {
      return thrown.getClass().getName();
    }
  }

  /** A refusal's or a failure's reason, as it is stored. */
  public static byte[] reasonOf(Exception no) {
    return shorten(no.getMessage()).getBytes(UTF_8);
  }

  public static byte[] checkSize(String what, byte[] json, int limit) throws Failure {
    if (json.length > limit) {
      throw new Failure(
          ResultCode.FAILED, what + " has " + json.length + " bytes, and the limit is " + limit);
    }
    return json;
  }

  public String reason() {
    return String.valueOf(getMessage());
  }

  public ResultCode code() {
    return code;
  }

  public Response toResponse() {
    return Response.problem(code, reason());
  }
}
