package dev.skald.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.skald.api.Action;
import dev.skald.api.App;
import dev.skald.api.Attempt;
import dev.skald.api.Event;
import dev.skald.api.Exposed;
import dev.skald.api.ExternalStep;
import dev.skald.api.Http;
import dev.skald.api.HttpAction;
import dev.skald.api.Saga;
import dev.skald.api.Service;
import dev.skald.api.Turn;
import dev.skald.client.SkaldClient;
import dev.skald.node.Skald;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.SpanContext;
import io.opentelemetry.api.trace.TraceFlags;
import io.opentelemetry.api.trace.TraceState;
import io.opentelemetry.context.Scope;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A caller's trace goes through the Java client and a real node to the service. */
@Timeout(180)
class TracesTest {
  private static final String TRACE = "4bf92f3577b34da6a3ce929d0e0e4736";
  private static final String SPAN = "00f067aa0ba902b7";
  private static final String TRACED = "00-" + TRACE + "-" + SPAN + "-01 vendor=a b";

  record Mail(URI uri) {
    record Send(String path) implements HttpAction<Mail, String>, ExternalStep<Mail, String> {
      @Override
      public Http.Request request(Mail mail, Attempt attempt) {
        return Http.post(mail.uri.resolve(path), this);
      }

      @Override
      public String read(Http.Response answer) {
        return "sent";
      }

      @Override
      public CompletionStage<?> undo(Mail mail, String result, Attempt attempt) {
        return CompletableFuture.completedStage(result);
      }
    }
  }

  record Diary(BlockingQueue<String> heard) {
    record Note() implements Action<Diary, Boolean> {
      @Override
      public CompletionStage<Boolean> run(Diary diary, Attempt attempt) {
        return attempt.blocking(
            () -> {
              SpanContext span = Span.current().getSpanContext();
              return diary.heard.add(
                  span.isValid() ? span.getTraceId() + "-" + span.getSpanId() : "none");
            });
      }
    }
  }

  record Clerk() {
    @Exposed
    record Write(String path) implements Event<Clerk> {
      @Override
      public Clerk apply(Clerk clerk, Turn<Clerk> turn) {
        turn.call(new Mail.Send(path));
        turn.call(new Diary.Note());
        return clerk;
      }
    }
  }

  record Letter(String text) {}

  private static final Saga<Letter, String> POST =
      Saga.of(
          "post",
          Letter.class,
          plan -> plan.step("send", (letter, done) -> new Mail.Send("/" + done.id())));

  private static final Saga<Letter, String> ERRAND =
      Saga.of(
          "errand",
          Letter.class,
          plan -> plan.child("post", POST, (letter, done) -> letter, String.class));

  private final BlockingQueue<String> heard = new LinkedBlockingQueue<>();
  private final BlockingQueue<String> inBlockingCode = new LinkedBlockingQueue<>();

  @Test
  @SuppressWarnings("try") // The scope only has to be open.
  void itReachesTheServiceOnAStreamInAPutInABatchAndThroughAChild(@TempDir Path dir)
      throws Exception {
    HttpServer mail =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    mail.createContext(
        "/",
        exchange -> {
          var headers = exchange.getRequestHeaders();
          heard.add(
              exchange.getRequestURI()
                  + " "
                  + headers.getFirst("traceparent")
                  + " "
                  + headers.getFirst("tracestate"));
          exchange.sendResponseHeaders(200, -1);
          exchange.close();
        });
    mail.start();
    URI uri = URI.create("http://127.0.0.1:" + mail.getAddress().getPort());
    App app =
        App.named("office")
            .object("clerk", new Clerk())
            .saga(POST)
            .saga(ERRAND)
            .service(
                Service.of("diary", Diary.class, new Diary(inBlockingCode))
                    .withKeyLifetime(Duration.ofHours(3)))
            .service(
                Service.of("mail", Mail.class, new Mail(uri)).withKeyLifetime(Duration.ofHours(3)));
    try (Skald node = Skald.embedded(app, dir, 0);
        SkaldClient client = SkaldClient.connect(app, List.of(node.uri()), node.token())) {
      TraceState state = TraceState.builder().put("vendor", "a b").build();
      Span span = Span.wrap(SpanContext.create(TRACE, SPAN, TraceFlags.getSampled(), state));
      try (Scope traced = span.makeCurrent()) {
        client.run(POST, "stream", new Letter(""), Duration.ofMinutes(1));
        client.run(
            POST, "put", new Letter("too long for the stream".repeat(3000)), Duration.ofMinutes(1));
        client.run(ERRAND, "e", new Letter(""), Duration.ofMinutes(1));
        client.send(new Clerk.Write("/batch"), "c");
      }
      client.send(new Clerk.Write("/untraced"), "c");

      assertThat(List.of(heard.take(), heard.take(), heard.take(), heard.take(), heard.take()))
          .containsExactlyInAnyOrder(
              "/stream " + TRACED,
              "/e~errand.post " + TRACED,
              "/put " + TRACED,
              "/batch " + TRACED,
              "/untraced null null");
      assertThat(List.of(inBlockingCode.take(), inBlockingCode.take()))
          .containsExactlyInAnyOrder(TRACE + "-" + SPAN, "none");
    } finally {
      mail.stop(0);
    }
  }
}
