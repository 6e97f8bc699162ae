package dev.skald.node.api;

import dev.skald.node.http.Rejection;
import dev.skald.node.http.Router.Action;
import dev.skald.node.monitor.RequestMeters.Kind;
import io.netty.handler.codec.http.HttpMethod;
import java.util.ArrayList;
import java.util.List;

/** The routes that an {@link Api} serves, and who may use each. */
final class RouteTable {
  interface Handler {
    Action prepare(Incoming in) throws Rejection;
  }

  /** In a pattern, * stands for any one segment. */
  record Entry(HttpMethod method, String[] pattern, Access access, Kind kind, Handler handler) {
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
