package dev.skald.node.outbound;

import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.proxy.ProxyHandler;
import io.netty.handler.proxy.Socks5ProxyHandler;
import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An HTTP or SOCKS5 proxy. It resolves the services' names itself.
 *
 * @param credentials {@code USER:PASSWORD}, if it needs them
 */
record Proxy(boolean socks, Origin address, @Nullable String credentials) {
  private static final int DEFAULT_PORT = 1080;

  static Proxy of(URI uri) {
    String scheme = String.valueOf(uri.getScheme()).toLowerCase(Locale.ROOT);
    if (!scheme.matches("http|socks5h?")) {
      throw new IllegalArgumentException("A proxy's address must start with http:// or socks5://");
    }
    return new Proxy(
        !scheme.equals("http"), Origin.of(uri, false, DEFAULT_PORT), Origin.credentialsOf(uri));
  }

  /** The proxy that curl would use for {@code origin}. This machine is always reached directly. */
  static @Nullable Proxy fromEnvironment(Origin origin, Map<String, String> environment) {
    // Like curl, it ignores HTTP_PROXY, which a web server may have set from a request's header.
    String address =
        origin.tls()
            ? first(environment, "https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY")
            : first(environment, "http_proxy", "all_proxy", "ALL_PROXY");
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(origin.host());
    boolean direct =
        address.isEmpty()
            || origin.host().equals("localhost")
            || (literal != null && literal.isLoopbackAddress())
            || Arrays.stream(first(environment, "no_proxy", "NO_PROXY").split("[,\\s]+", -1))
                .anyMatch(rule -> exempts(rule.toLowerCase(Locale.ROOT), origin.host()));
    if (direct) {
      return null;
    }
    try {
      return of(URI.create(address.contains("://") ? address : "http://" + address));
    } catch (IllegalArgumentException malformed) {
      // Its message would show the proxy's password in the list of stalled work.
      throw new IllegalArgumentException(
          "The environment's proxy must be http://HOST:PORT or socks5://HOST:PORT");
    }
  }

  private static String first(Map<String, String> environment, String... names) {
    return Arrays.stream(names)
        .map(name -> environment.getOrDefault(name, "").strip())
        .filter(value -> !value.isEmpty())
        .findFirst()
        .orElse("");
  }

  /** A rule is {@code *}, a domain, an address, or a network such as {@code 10.0.0.0/8}. */
  private static boolean exempts(String rule, String host) {
    String[] parts = rule.split("/", 2);
    byte[] network = NetUtil.createByteArrayFromIpAddressString(parts[0]);
    if (network == null) {
      String domain = rule.replaceAll("^\\.|\\.$", "");
      return rule.equals("*")
          || (!domain.isEmpty() && ("." + host.replaceFirst("\\.$", "")).endsWith("." + domain));
    }
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address == null || address.length != network.length) {
      return false;
    }
    int bits = parts.length > 1 && parts[1].matches("\\d{1,3}") ? Integer.parseInt(parts[1]) : 128;
    for (int bit = 0; bit < Math.min(bits, 8 * network.length); bit++) {
      if (((address[bit / 8] ^ network[bit / 8]) & (0x80 >> (bit % 8))) != 0) {
        return false;
      }
    }
    return true;
  }

  /** Whether requests to {@code origin} are sent to the proxy itself, and not through a tunnel. */
  boolean forwards(Origin origin) {
    return !socks && !origin.tls();
  }

  ProxyHandler newTunnel(InetSocketAddress resolved) {
    String[] login = credentials == null ? null : credentials.split(":", 2);
    if (socks) {
      return login == null
          ? new Socks5ProxyHandler(resolved)
          : new Socks5ProxyHandler(resolved, login[0], login[1]);
    }
    return login == null
        ? new HttpProxyHandler(resolved)
        : new HttpProxyHandler(resolved, login[0], login[1]);
  }

  @Override
  public String toString() {
    return "the proxy " + address;
  }
}
