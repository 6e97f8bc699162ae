package dev.skald.core.call.outgoing;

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
 * The parts of a request, beside its host and path, that can name the account in which a service
 * looks its key up: the query's parameters but for credentials, and the declared headers. Any may
 * be secret, so only digests are kept, salted with the request's key.
 *
 * @param digests by {@code ?} and a parameter's name, or by a header's name in lower case; or null
 *     if a format before 5 saved the request
 */
public record Scope(@Nullable Map<String, Long> digests) {
  public static final Scope UNKNOWN = new Scope(null);
  static final Scope EMPTY = new Scope(Map.of());

  private static final String PARAMETER = "?";

  static Scope of(Http.Request request, KeyPolicy keys, String salt) {
    String query = request.uri().getRawQuery();
    if (query == null && request.headers().isEmpty()) {
      return EMPTY;
    }
    Map<String, Output> values = new TreeMap<>();
    for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
      // One with no name may be a secret as a whole.
      String name = parameter.substring(0, Math.max(0, parameter.indexOf('=')));
      add(values, keys, PARAMETER + name, parameter);
    }
    request
        .headers()
        .forEach((name, value) -> add(values, keys, name.toLowerCase(Locale.ROOT), value));
    Map<String, Long> digests = new TreeMap<>();
    values.forEach(
        (name, value) ->
            digests.put(name, Bytes.getLong(Sha256.of(value.string(salt).toBytes()), 0)));
    return new Scope(digests);
  }

  private static void add(Map<String, Output> values, KeyPolicy keys, String name, String value) {
    if (isCompared(name, keys)) {
      values.computeIfAbsent(name, unused -> new Output(64)).string(value);
    }
  }

  private static boolean isCompared(String name, KeyPolicy keys) {
    return name.startsWith(PARAMETER)
        ? !keys.credentialParameters().contains(name.substring(1).toLowerCase(Locale.ROOT))
        : keys.accountHeaders().contains(name);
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
    return digests == null || digests.isEmpty()
        ? 0
        : digests.keySet().stream().mapToInt(name -> name.length() + Long.BYTES).sum();
  }

  /** Names a part that {@code fresh} has changed, added or dropped, or gives null. */
  @Nullable String differenceFrom(Scope fresh, KeyPolicy keys) {
    if (digests == null || fresh.digests == null) {
      return null;
    }
    Set<String> names = new TreeSet<>(digests.keySet());
    names.addAll(fresh.digests.keySet());
    for (String name : names) {
      if (isCompared(name, keys) && !Objects.equals(digests.get(name), fresh.digests.get(name))) {
        return name.startsWith(PARAMETER)
            ? "query parameter \"" + name.substring(1) + '"'
            : "header " + name;
      }
    }
    return null;
  }
}
