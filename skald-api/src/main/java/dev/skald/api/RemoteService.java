package dev.skald.api;

import java.net.URI;
import java.time.Duration;

/**
 * Another team's workers, which run the {@link RemoteStep}s that are declared inside this type. A
 * record with these two components implements it.
 */
public interface RemoteService {
  /** The one URL to which every step is posted. */
  URI endpoint();

  /**
   * Signs each request and its answer. It is at least 24 bytes in Base64, with or without {@code
   * whsec_}.
   */
  String secret();

  /**
   * The declaration to give {@link App#service}. Its key lifetime is ten years, since the workers'
   * libraries delete nothing.
   *
   * @throws IllegalArgumentException if the secret is weak, or a step's result can't be read
   */
  static <P extends RemoteService> Service<P> of(String name, Class<P> type, P workers) {
    RemoteProtocol.check(workers);
    KeyPolicy keys =
        KeyPolicy.DEFAULT.withHeader(RemoteProtocol.KEY).withLifetime(Duration.ofDays(3650));
    return Service.of(name, type, workers).withKeys(keys).withAccount(name);
  }
}
