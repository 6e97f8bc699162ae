package dev.skald.core.call.outgoing;

import static dev.skald.core.call.outgoing.Outgoing.CONTENT_TYPE;
import static dev.skald.core.call.outgoing.Outgoing.JSON;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.model.value.Stored;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.net.URI;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Locale;
import java.util.Map;

/**
 * The part of an HTTP request that must be the same whenever its idempotency key is sent.
 *
 * @param keyHeader the header that carries the key
 * @param host with any port, or empty if a format before 4 saved it
 * @param contentType the body's, or empty
 * @param body the body or, if {@code digested}, its SHA-256
 * @param sole whether it is known to be its action's only request, as an {@code HttpAction}'s is
 */
public record SavedRequest(
    String key,
    String keyHeader,
    String host,
    String method,
    String path,
    String contentType,
    byte[] body,
    boolean digested,
    boolean sole,
    Scope scope) {
  // Rows hold these flags in place of what is usual.
  private static final int DIGESTED = 1;
  private static final int SOLE = 2;
  private static final int BODY_IS_ACTION = 4;
  private static final int USUAL_HEADER = 8;
  private static final int POST_OF_JSON = 16;
  private static final int KEY_IS_CALLS = 32;
  private static final int SCOPE_KNOWN = 64;
  private static final int SCOPE_FOLLOWS = 128;
  private static final String USUAL_KEY_HEADER = "Idempotency-Key";

  /** Describes {@code request}, which is given {@code callKey} if it has no key of its own. */
  public static SavedRequest of(
      Http.Request request, KeyPolicy keys, String callKey, boolean sole) {
    URI uri = request.uri();
    String authority = uri.getRawAuthority();
    if (uri.getRawPath() == null || authority == null) {
      throw new IllegalArgumentException("A URI must start with http://HOST or https://HOST");
    }
    String ownKey = Outgoing.header(request, keys.header());
    String key = ownKey == null ? callKey : ownKey;
    return new SavedRequest(
        key,
        keys.header(),
        authority.substring(authority.lastIndexOf('@') + 1).toLowerCase(Locale.ROOT),
        request.method(),
        uri.getRawPath(),
        Outgoing.contentType(request),
        Outgoing.body(request),
        false,
        sole,
        Scope.of(request, keys, key));
  }

  /** Most bodies are the action itself, and most keys the call's, which are stored already. */
  static SavedRequest read(Input in, byte[] actionBody, String callKey) {
    int flags = in.u8();
    boolean postOfJson = (flags & POST_OF_JSON) != 0;
    return new SavedRequest(
        (flags & KEY_IS_CALLS) != 0 ? callKey : in.string(),
        (flags & USUAL_HEADER) != 0 ? USUAL_KEY_HEADER : in.string(),
        in.string(),
        postOfJson ? "POST" : in.string(),
        in.string(),
        postOfJson ? JSON : in.string(),
        (flags & BODY_IS_ACTION) != 0
            ? Arrays.copyOfRange(actionBody, Stored.HEADER, actionBody.length)
            : in.bytes(),
        (flags & DIGESTED) != 0,
        (flags & SOLE) != 0,
        (flags & SCOPE_FOLLOWS) != 0
            ? Scope.read(in)
            : (flags & SCOPE_KNOWN) != 0 ? Scope.EMPTY : Scope.UNKNOWN);
  }

  void writeTo(Output out, byte[] actionBody, String callKey) {
    boolean usualHeader = keyHeader.equals(USUAL_KEY_HEADER);
    boolean postOfJson = method.equals("POST") && contentType.equals(JSON);
    boolean isAction =
        actionBody.length > Stored.HEADER
            && Arrays.equals(body, 0, body.length, actionBody, Stored.HEADER, actionBody.length);
    boolean keyIsCalls = key.equals(callKey);
    out.u8(
        (digested ? DIGESTED : 0)
            | (sole ? SOLE : 0)
            | (scope.isKnown() ? SCOPE_KNOWN : 0)
            | (scope.hasParts() ? SCOPE_FOLLOWS : 0)
            | (keyIsCalls ? KEY_IS_CALLS : 0)
            | (isAction ? BODY_IS_ACTION : 0)
            | (usualHeader ? USUAL_HEADER : 0)
            | (postOfJson ? POST_OF_JSON : 0));
    if (!keyIsCalls) {
      out.string(key);
    }
    if (!usualHeader) {
      out.string(keyHeader);
    }
    out.string(host);
    if (!postOfJson) {
      out.string(method);
    }
    out.string(path);
    if (!postOfJson) {
      out.string(contentType);
    }
    if (!isAction) {
      out.bytes(body);
    }
    if (scope.hasParts()) {
      scope.writeTo(out);
    }
  }

  /** Names it for an operator. */
  public String summary() {
    return method + " " + path + " under " + key;
  }

  int weight() {
    return headLength() + scope.weight() + body.length;
  }

  int headLength() {
    return key.length() + host.length() + method.length() + path.length() + contentType.length();
  }

  /** Whether both have the same method and path. */
  boolean sameTarget(SavedRequest fresh) {
    return method.equals(fresh.method) && path.equals(fresh.path);
  }

  /** Whether both have the same body. JSON gives no meaning to the order of an object's members. */
  boolean sameBody(SavedRequest fresh) {
    if (Arrays.equals(body, digested ? Sha256.of(fresh.body) : fresh.body)) {
      return true;
    }
    try {
      return !digested
          && contentType.contains("json")
          && Json.tree(body).equals(Json.tree(fresh.body));
    } catch (BadJsonException notJson) {
      return false;
    }
  }

  SavedRequest in(Scope kept) {
    return kept.equals(scope)
        ? this
        : new SavedRequest(
            key, keyHeader, host, method, path, contentType, body, digested, sole, kept);
  }

  /** This request with only the digest of its body. */
  SavedRequest digest() {
    byte[] digest = Sha256.of(body);
    return new SavedRequest(
        key, keyHeader, host, method, path, contentType, digest, true, sole, scope);
  }

  /**
   * This request as it is sent, with the host, query and other headers of {@code request}.
   *
   * @param fresh describes {@code request}, and has the body if this has only its digest
   */
  public Http.Request rebuild(Http.Request request, SavedRequest fresh) {
    Map<String, String> headers = LinkedHashMap.newLinkedHashMap(request.headers().size() + 2);
    if (!request.headers().isEmpty()) {
      headers.putAll(request.headers());
      headers
          .keySet()
          .removeIf(
              name -> name.equalsIgnoreCase(keyHeader) || name.equalsIgnoreCase(CONTENT_TYPE));
    }
    headers.put(keyHeader, key);
    if (!contentType.isEmpty()) {
      headers.put(CONTENT_TYPE, contentType);
    }
    URI uri = request.uri();
    if (!path.equals(uri.getRawPath())) {
      String query = uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery();
      uri = URI.create(uri.getScheme() + "://" + uri.getRawAuthority() + path + query);
    }
    return new Http.Request(method, uri, headers, digested ? fresh.body : body);
  }
}
