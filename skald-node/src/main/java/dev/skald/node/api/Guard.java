package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.model.catalog.Address;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.http.RequestHead;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Credential;
import dev.skald.node.security.TokenFile;
import dev.skald.node.security.WatchToken;
import io.netty.handler.codec.http.HttpHeaderNames;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Tells who sent a request, by its bearer token.
 *
 * @param removed whether this node has been removed, so that revocations no longer reach its files
 */
public record Guard(TokenFile clients, TokenFile admins, BooleanSupplier removed) {
  private static final String SCHEME = "Bearer ";
  private static final String UNREADABLE = "This node can't read its file of tokens; use another";

  Caller authenticate(RequestHead head) throws Rejection {
    requireCurrent();
    byte[] token = bearerOf(head).getBytes(ISO_8859_1);
    Caller caller = admins.callerOf(token);
    caller = caller != null ? caller : clients.callerOf(token);
    if (caller == null && (admins.isSuspended(token) || clients.isSuspended(token))) {
      throw new Rejection(503, UNREADABLE);
    }
    if (caller == null) {
      throw unauthorized("This is not one of the cluster's tokens");
    }
    return caller;
  }

  static String bearerOf(RequestHead head) throws Rejection {
    String header = head.headers().first(HttpHeaderNames.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw unauthorized("Send the header Authorization: Bearer TOKEN");
    }
    return header.substring(SCHEME.length()).strip();
  }

  /** Whose rights a {@link WatchToken} lends, for that address, until it expires. */
  Caller issuerOf(String text, Address address) throws Rejection {
    requireCurrent();
    WatchToken token = WatchToken.parse(text);
    if (token == null) {
      throw unauthorized("The parameter token takes only a token from /v1/watch-tokens");
    }
    for (TokenFile file : List.of(admins, clients)) {
      for (Credential issuer : file.credentials()) {
        if (token.isFrom(issuer, address)) {
          return issuer.caller();
        }
      }
    }
    throw admins.readable() && clients.readable()
        ? unauthorized("This token is for another key, or its issuer has been revoked")
        : new Rejection(503, UNREADABLE);
  }

  private void requireCurrent() throws Rejection {
    if (removed.getAsBoolean()) {
      throw new Rejection(503, "This node has been removed from its cluster; use another");
    }
    admins.keepFresh();
    clients.keepFresh();
  }

  static Rejection unauthorized(String detail) {
    return new Rejection(Answer.problem(401, detail).with("www-authenticate", "Bearer"));
  }
}
