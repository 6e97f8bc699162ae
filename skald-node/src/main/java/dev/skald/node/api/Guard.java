package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.security.TokenFile;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;

/** Checks bearer tokens. */
public record Guard(TokenFile clients, TokenFile admins) {
  private static final String SCHEME = "Bearer ";

  enum Access {
    ANYONE,
    CLIENT,
    ADMIN
  }

  void require(Access needed, HttpRequest head) throws Rejection {
    if (needed == Access.ANYONE) {
      return;
    }
    String header = head.headers().get(HttpHeaderNames.AUTHORIZATION);
    if (header == null || !header.regionMatches(true, 0, SCHEME, 0, SCHEME.length())) {
      throw unauthorized("Send the header Authorization: Bearer TOKEN");
    }
    byte[] token = header.substring(SCHEME.length()).strip().getBytes(ISO_8859_1);
    boolean client = clients.accepts(token);
    if ((client && needed == Access.CLIENT) || admins.accepts(token)) {
      return;
    }
    throw client
        ? new Rejection(403, "This needs the admin token")
        : unauthorized("This is not one of the cluster's tokens");
  }

  private static Rejection unauthorized(String detail) {
    return new Rejection(Answer.problem(401, detail).with("www-authenticate", "Bearer"));
  }
}
