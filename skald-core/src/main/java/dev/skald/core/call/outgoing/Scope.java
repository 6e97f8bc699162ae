package dev.skald.core.call.outgoing;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import dev.skald.model.wire.Sha256;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What says, beside its host, in which account a service looks up a request's key. If the service
 * has declared its account, that name stands for the credentials, which may then change. Otherwise
 * no header and no part of the query may. Any part may be secret, so only digests are kept, salted
 * with the request's key.
 *
 * @param digests by {@code ?} and a parameter's name, by a header's name in lower case, or by
 *     {@link #ACCOUNT} or {@link #USER}; or null if a format before 5 saved the request
 */
public record Scope(@Nullable Map<String, Long> digests) {
  /**
   * Holds the {@link #accountOf account}. A scope that lacks it is bound to none, as when its
   * request has only been turned away, or release 0.5.0 saved it.
   */
  static final String ACCOUNT = "@";

  private static final String USER = ":";
  private static final String PARAMETER = "?";

  /** With these, one credential acts for many accounts, so they are no part of it. */
  private static final Set<String> ON_BEHALF_OF =
      Set.of("paypal-auth-assertion", "stripe-account", "stripe-context");

  static final long NO_ACCOUNT = 0;

  public static final Scope UNKNOWN = new Scope(null);
  static final Scope EMPTY = new Scope(Map.of());
  private static final Scope BARE = new Scope(Map.of(ACCOUNT, NO_ACCOUNT));

  /** Has every part of the request. Save only {@link #toSave}. */
  static Scope of(Http.Request request, KeyPolicy keys, String salt) {
    String query = request.uri().getRawQuery();
    String user = request.uri().getRawUserInfo();
    if (query == null && user == null && request.headers().isEmpty() && keys.account() == null) {
      return BARE;
    }
    Map<String, Output> values = new TreeMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      // One with no name may be a secret as a whole.
      String name = parameter.substring(0, Math.max(0, parameter.indexOf('=')));
      add(values, PARAMETER + name, parameter);
    }
    if (user != null) {
      add(values, USER, user);
    }
    request.headers().forEach((name, value) -> add(values, lowerCase(name), value));
    // A repeat is sent with the saved values of these two.
    values.remove(lowerCase(keys.header()));
    values.remove(lowerCase(Outgoing.CONTENT_TYPE));
    Map<String, Long> digests = new TreeMap<>();
    values.forEach(
        (name, value) ->
            digests.put(name, Bytes.getLong(Sha256.of(value.string(salt).toBytes()), 0)));
    digests.put(ACCOUNT, accountOf(keys));
    return new Scope(digests);
  }

  private static void add(Map<String, Output> values, String name, String value) {
    values.computeIfAbsent(name, unused -> new Output(64)).string(value);
  }

  /** A positive hash of the declared account's name, or {@link #NO_ACCOUNT}. */
  static long accountOf(KeyPolicy keys) {
    if (keys.account() == null) {
      return NO_ACCOUNT;
    }
    byte[] name = keys.account().getBytes(UTF_8);
    return Math.max(1, Bytes.hash(name, 0, name.length) >>> 1);
  }

  /** Leaves out the credentials, if a declared account stands for them. */
  Scope toSave(KeyPolicy keys) {
    if (keys.account() == null) {
      return this;
    }
    Map<String, Long> kept = new TreeMap<>(Objects.requireNonNull(digests));
    kept.keySet().removeIf(name -> isCredential(name, keys));
    return new Scope(kept);
  }

  /** This scope, bound to no account. */
  Scope unbound(KeyPolicy keys) {
    if (digests == null) {
      return this;
    }
    Map<String, Long> kept = new TreeMap<>(digests);
    kept.keySet().removeIf(name -> name.equals(ACCOUNT) || isCredential(name, keys));
    return new Scope(kept);
  }

  /** A signature or its date can be in any header. */
  private static boolean isCredential(String name, KeyPolicy keys) {
    return name.startsWith(PARAMETER)
        ? keys.credentialParameters().contains(lowerCase(name.substring(1)))
        : !name.equals(ACCOUNT) && !ON_BEHALF_OF.contains(name);
  }

  private static String lowerCase(String name) {
    return name.toLowerCase(Locale.ROOT);
  }

  static Scope read(Input in) {
    Map<String, Long> digests = new TreeMap<>();
    for (int left = in.count(); left > 0; left--) {
      digests.put(in.string(), in.i64());
    }
    return new Scope(digests);
  }

  void writeTo(Output out) {
    out.varint(Objects.requireNonNull(digests).size());
    digests.forEach((name, digest) -> out.string(name).i64(digest));
  }

  boolean isKnown() {
    return digests != null;
  }

  boolean hasParts() {
    return digests != null && !digests.isEmpty();
  }

  int weight() {
    int weight = 0;
    if (digests != null) {
      for (String name : digests.keySet()) {
        weight += name.length() + Long.BYTES;
      }
    }
    return weight;
  }

  /** Names a part that {@code fresh} has changed, added or dropped, and may not; or gives null. */
  @Nullable String differenceFrom(Scope fresh, KeyPolicy keys) {
    if (digests == null) {
      return null;
    }
    Map<String, Long> now = Objects.requireNonNull(fresh.digests);
    Long account = digests.get(ACCOUNT);
    boolean comparesAll = account != null && account == NO_ACCOUNT;
    if (account != null && !comparesAll && !account.equals(now.get(ACCOUNT))) {
      return "declared account";
    }
    Set<String> names = new TreeSet<>(digests.keySet());
    names.addAll(now.keySet());
    names.remove(ACCOUNT);
    for (String name : names) {
      // Release 0.5.0 saved any header that the application had declared to name an account.
      boolean savedHeader = !name.startsWith(PARAMETER) && digests.containsKey(name);
      if ((comparesAll || savedHeader || !isCredential(name, keys))
          && !Objects.equals(digests.get(name), now.get(name))) {
        return describe(name);
      }
    }
    return null;
  }

  private static String describe(String name) {
    if (name.startsWith(PARAMETER)) {
      return "query parameter \"" + name.substring(1) + '"';
    }
    return name.equals(USER) ? "URI's user" : "header " + name;
  }
}
