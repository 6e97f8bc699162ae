package dev.skald.node.api;

import dev.skald.node.http.Router.Action;
import static dev.skald.node.api.Access.ADMIN;
import static dev.skald.node.api.Access.ANYONE;
import static dev.skald.node.api.Access.BATCH;
import static dev.skald.node.api.Access.CALL;
import static dev.skald.node.api.Access.CANCEL;
import static dev.skald.node.api.Access.CONTENTS;
import static dev.skald.node.api.Access.INSPECT;
import static dev.skald.node.api.Access.LIST;
import static dev.skald.node.api.Access.METRICS;
import static dev.skald.node.api.Access.READ;
import static dev.skald.node.api.Access.SIGNAL;
import static dev.skald.node.api.Access.START;
import static dev.skald.node.api.Access.STATUS;
import static dev.skald.node.api.Access.TOKEN;
import static io.netty.handler.codec.http.HttpMethod.GET;
import static io.netty.handler.codec.http.HttpMethod.HEAD;
import static io.netty.handler.codec.http.HttpMethod.POST;
import static io.netty.handler.codec.http.HttpMethod.PUT;
import dev.skald.core.cluster.Topology;
import dev.skald.core.request.Request;
import dev.skald.core.request.Request.Pause.Verb;
import dev.skald.model.catalog.Address;
import dev.skald.model.wire.MalformedException;
import dev.skald.node.console.Console;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.http.Router;
import dev.skald.node.http.WebSocket;
import dev.skald.node.monitor.RequestMeters;
import dev.skald.node.monitor.RequestMeters.Kind;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.webhook.Webhooks;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes that an {@link Api} serves, and who may use each. */
final class RouteTable {
  interface Handler {
    Action prepare(Incoming in) throws Rejection;
  }

  /** In a pattern, * stands for any one segment. */
  record Entry(
      HttpMethod method, String[] pattern, Access access, Kind kind, Handler handler) {
    boolean matches(List<String> segments) {
      boolean same = segments.size() == pattern.length;
      for (int i = 0; same && i < pattern.length; i++) {
        same = pattern[i].equals("*") || pattern[i].equals(segments.get(i));
      }
      return same;
    }
  }

  /** The first that matches is used. */
final List<Entry> entries = new ArrayList<>();

  void add(HttpMethod method, String pattern, Access access, Handler handler) {
    add(method, pattern, access, Kind.OTHER, handler);
  }

  void add(HttpMethod method, String pattern, Access access, Kind kind, Handler handler) {
    entries.add(new Entry(method, pattern.split("/", -1), access, kind, handler));
  }

}
