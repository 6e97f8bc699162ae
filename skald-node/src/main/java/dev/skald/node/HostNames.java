package dev.skald.node;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.Endpoint;
import dev.skald.node.config.NodeConfig.Member;
import java.net.InetAddress;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.slf4j.LoggerFactory;

/** Allows for DNS records that appear late or change, as those of pods do. */
public final class HostNames {
  private static final Duration LONGEST_WAIT = Duration.ofMinutes(1);

  private HostNames() {}

  /**
   * The JVM would keep an address for 30 s and a failure for 10 s, and miss a peer that has moved
   * for as long. It reads these settings at its first look-up.
   */
  public static void cacheBriefly() {
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
  }

  /** Waits for an address that is to be bound, and checks that these peers could reach it. */
  static void awaitUsable(String key, Endpoint own, List<Member> peers) {
    await(own);
    requireReachable(key, own, peers.stream().map(Member::peer).toList(), HostNames::addressOf);
  }

  /** Debian and Ubuntu give a machine's own name as 127.0.1.1, which no other machine can reach. */
  static void requireReachable(
      String key,
      Endpoint own,
      List<Endpoint> peers,
      Function<Endpoint, Optional<InetAddress>> resolver) {
    Optional<InetAddress> bound =
        own.loopback()
            ? Optional.empty()
            : resolver.apply(own).filter(InetAddress::isLoopbackAddress);
    if (bound.isEmpty()) {
      return;
    }
    String problem =
        "%s is %s, but here that name means the loopback address %s, which no other machine can reach. Give the name its real address in /etc/hosts, or set %s to \"0.0.0.0:%d\""
            .formatted(key, own, bound.get().getHostAddress(), key, own.port());
    if (peers.stream()
        .flatMap(peer -> resolver.apply(peer).stream())
        .anyMatch(address -> !address.isLoopbackAddress())) {
      throw new ConfigException(problem);
    }
    LoggerFactory.getLogger(HostNames.class).warn(problem);
  }

  /** Gives an address that is to be bound some time to appear. */
  private static void await(Endpoint own) {
    if (addressOf(own).isEmpty()) {
      LoggerFactory.getLogger(HostNames.class)
          .warn(
              "This node's own name {} is unknown; waiting up to {} s for it",
              own.host(),
              LONGEST_WAIT.toSeconds());
      Node.await(LONGEST_WAIT, () -> addressOf(own).isPresent());
    }
  }

  private static Optional<InetAddress> addressOf(Endpoint endpoint) {
    try {
      return Optional.of(endpoint.resolve().getAddress());
    } catch (UnknownHostException notYet) {
      return Optional.empty();
    }
  }
}
