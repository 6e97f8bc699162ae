package dev.skald.node.api;

import static io.netty.handler.codec.http.HttpHeaderNames.ACCEPT;
import static io.netty.handler.codec.http.HttpHeaderNames.ORIGIN;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.OPTIONS;
import static io.netty.handler.codec.http.HttpMethod.POST;

import dev.skald.core.request.Request;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import dev.skald.node.http.Streaming;
import dev.skald.node.security.WatchToken;
import io.netty.util.AsciiString;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The routes that wait for one object or saga to change. Only these are open to browsers. */
final class WatchRoutes {
  private static final int DEFAULT_TOKEN_SECONDS = 900;
  private static final int MOST_TOKEN_SECONDS = 3600;
  private static final AsciiString LAST_EVENT_ID = AsciiString.cached("last-event-id");
  private static final Answer FULL =
      Answer.problem(429, "This node has as many watchers as it can hold");
  private static final Answer EXPIRED = Guard.unauthorized("This token has expired").answer();
  private static final Answer PREFLIGHT =
      new Answer(
          200,
          Bytes.EMPTY,
          Map.of(
              "access-control-allow-headers", "prefer, last-event-id",
              "access-control-max-age", "3600"));

  private final Core core;
  private final Guard guard;
  private final Watching watching;
  private final TokenClock clock;

  WatchRoutes(Core core, Guard guard, Watching watching) {
    this.core = core;
    this.guard = guard;
    this.watching = watching;
    clock = new TokenClock(core, watching.format());
  }

  void addTo(RouteTable routes) {
    for (String pattern : List.of("v1/objects/*/*/watch", "v1/sagas/*/*/watch")) {
      routes.add(GET, pattern, Access.WATCH, this::watch);
      routes.add(OPTIONS, pattern, Access.ANYONE, this::preflight);
    }
    routes.add(POST, "v1/watch-tokens/*/*", Access.STATUS, this::issue);
  }

  private Action issue(Incoming in) throws Rejection {
    in.allowOnly("seconds");
    long seconds =
        in.hasParameter("seconds")
            ? Incoming.wholeNumber(in.parameter("seconds"))
            : DEFAULT_TOKEN_SECONDS;
    if (seconds < 1 || seconds > MOST_TOKEN_SECONDS) {
      throw new Rejection(400, "seconds must be from 1 to " + MOST_TOKEN_SECONDS);
    }
    String issuer = Guard.bearerOf(in.head);
    Address key = in.address(2);
    return (body, done) ->
        clock.read(
            key,
            time -> {
              long expiresAt = time.earliest() + 1000 * seconds;
              String token = WatchToken.issue(issuer, key, expiresAt).text();
              done.accept(Answer.json(Map.of("token", token, "expiresAt", expiresAt)));
            },
            done);
  }

  private Action preflight(Incoming in) throws Rejection {
    if (!isFromListedOrigin(in)) {
      throw new Rejection(403, "That origin is not in this node's watchOrigins");
    }
    return Actions.now(forBrowser(in, PREFLIGHT));
  }

  private Action watch(Incoming in) throws Rejection {
    try {
      authorize(in);
      in.allowOnly("after", "token");
      String accepted = String.join(",", in.head.headers().all(ACCEPT));
      return in.head.method().equals(GET) && accepted.contains(EventStream.TYPE)
          ? events(in)
          : longPoll(in);
    } catch (Rejection rejection) {
      throw new Rejection(forBrowser(in, rejection.answer()));
    }
  }

  private Action longPoll(Incoming in) throws Rejection {
    String after = in.parameter("after");
    int waitMillis = in.waitMillis();
    Watch watch = new Watch(in);
    return (body, done) -> {
      if (!watching.places().tryAcquire()) {
        throw new Rejection(forBrowser(in, FULL));
      }
      watch.ask(
          after,
          waitMillis,
          answer -> {
            watching.places().release();
            done.accept(forBrowser(in, answer));
          });
    };
  }

  private Action events(Incoming in) throws Rejection {
    String resumed = in.head.headers().first(LAST_EVENT_ID);
    String from = resumed != null ? resumed : in.parameter("after");
    Watch watch = new Watch(in);
    return new Streaming(
        sink -> {
          if (!watching.places().tryAcquire()) {
            sink.accept(forBrowser(in, EventStream.refusal(FULL)));
            return;
          }
          new EventStream(
                  from,
                  watch::ask,
                  in.hurried,
                  sink,
                  answer -> forBrowser(in, answer),
                  watching.places()::release)
              .next();
        },
        refusal -> forBrowser(in, EventStream.refusal(refusal)));
  }

  /** One request's waits. A token that has expired or been revoked during one is shown nothing. */
  private final class Watch {
    private final Incoming in;
    private final @Nullable WatchToken token;
    private TokenClock.@Nullable Reading time;

    Watch(Incoming in) throws Rejection {
      this.in = in;
      token = WatchToken.parse(in.parameter("token"));
    }

    void ask(String after, int waitMillis, Consumer<Answer> done) {
      if (token != null && time == null) {
        clock.read(
            in.address(2),
            reading -> {
              time = reading;
              ask(after, waitMillis, done);
            },
            done);
      } else if (hasExpired()) {
        done.accept(EXPIRED);
      } else {
        core.submit(
            List.of(
                new Request.Watch(in.address(2), isSaga(in), after, waitMillis, in.caller.name())),
            in.hurried,
            responses -> done.accept(ifAllowed(Answer.of(responses.getFirst()))));
      }
    }

    private boolean hasExpired() {
      return token != null && time != null && time.mayHaveCome(token.expiresAt());
    }

    private Answer ifAllowed(Answer answer) {
      try {
        authorize(in);
        return hasExpired() ? EXPIRED : answer;
      } catch (Rejection lapsed) {
        return lapsed.answer();
      }
    }
  }

  private void authorize(Incoming in) throws Rejection {
    in.caller =
        in.hasParameter("token")
            ? guard.issuerOf(in.parameter("token"), in.address(2))
            : guard.authenticate(in.head);
    (isSaga(in) ? Access.STATUS : Access.READ).check(in.caller, in);
  }

  private static boolean isSaga(Incoming in) {
    return in.segment(1).equals("sagas");
  }

  private boolean isFromListedOrigin(Incoming in) {
    String origin = in.head.headers().first(ORIGIN);
    return origin != null && watching.origins().contains(origin);
  }

  private Answer forBrowser(Incoming in, Answer answer) {
    Answer uncached = answer.with("cache-control", "no-store");
    String origin = in.head.headers().first(ORIGIN);
    return origin != null && isFromListedOrigin(in)
        ? uncached.with("access-control-allow-origin", origin)
        : uncached;
  }
}
