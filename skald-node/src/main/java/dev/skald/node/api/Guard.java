package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.security.Caller;
import dev.skald.node.security.TokenFile;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.function.BooleanSupplier;

/**
 * Tells who sent a request, by its bearer token.
 *
 * @param removed whether this node has been removed, so that revocations no longer reach its files
 */
public record Guard(TokenFile clients, TokenFile admins, BooleanSupplier removed) {
  private static final String SCHEME = "Bearer ";

  Caller authenticate(RequestHead head) throws Rejection {
    if (removed.getAsBoolean()) {
      throw new Rejection(503, "This node has been removed from its cluster; use another");
    }
    String header = head.headers().first(HttpHeaderNames.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw unauthorized("Send the header Authorization: Bearer TOKEN");
    }
    byte[] token = header.substring(SCHEME.length()).strip().getBytes(ISO_8859_1);
    Caller caller = admins.callerOf(token);
    caller = caller != null ? caller : clients.callerOf(token);
    if (caller == null && (admins.isSuspended(token) || clients.isSuspended(token))) {
      throw new Rejection(503, "This node can't read its file of tokens; use another");
    }
    if (caller == null) {
      throw unauthorized("This is not one of the cluster's tokens");
    }
    return caller;
  }

  private static Rejection unauthorized(String detail) {
    return new Rejection(Answer.problem(401, detail).with("www-authenticate", "Bearer"));
  }
}
