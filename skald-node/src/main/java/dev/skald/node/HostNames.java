package dev.skald.node;

import dev.skald.node.config.Endpoint;
import java.net.UnknownHostException;
import java.security.Security;
import java.time.Duration;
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

  /** Gives an address that is to be bound some time to appear. */
  static void await(Endpoint own) {
    if (!resolves(own)) {
      LoggerFactory.getLogger(HostNames.class)
          .warn(
              "This node's own name {} is unknown; waiting up to {} s for it",
              own.host(),
              LONGEST_WAIT.toSeconds());
      Node.await(LONGEST_WAIT, () -> resolves(own));
    }
  }

  private static boolean resolves(Endpoint endpoint) {
    try {
      endpoint.resolve();
      return true;
    } catch (UnknownHostException notYet) {
      return false;
    }
  }
}
