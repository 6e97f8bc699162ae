package dev.skald.testkit;

import dev.skald.api.Http;

/**
 * Stands in for an HTTP service. Throwing breaks the connection, which leaves the call unknown. A
 * {@link java.net.ConnectException} refuses the connection instead, so the request counts as
 * unsent.
 */
public interface FakeService {
  Http.Response answer(FakeRequest request) throws Exception;
}
