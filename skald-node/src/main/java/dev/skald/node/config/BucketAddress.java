package dev.skald.node.config;

import java.net.URI;

/**
 * Where in an object store a cluster's backups are. A mistake throws {@link ConfigException}.
 *
 * @param url {@code s3://BUCKET} or {@code s3://BUCKET/PREFIX}
 * @param endpoint the store, as {@code https://*.HOST} if it wants the bucket in the host's name
 */
public record BucketAddress(String url, URI endpoint, String region) {
  public static final String SCHEME = "s3://";
  public static final String DEFAULT_REGION = "us-east-1";

  public BucketAddress {
    url = url.replaceFirst("/$", "");
    if (url.length() > 512
        || !url.matches("s3://[a-z0-9][a-z0-9._-]{2,62}(/(?!\\.+(/|$))[\\w.=-]+)*")) {
      throw new ConfigException(
          "Write a bucket as s3://BUCKET/PREFIX, with 3 to 63 small letters, digits, dots or - in"
              + " its name, and only letters, digits, /, dots, =, - or _ in the prefix");
    }
    URI store = withoutStar(endpoint);
    if (store.getHost() == null
        || store.getPort() > 65_535
        || !store.toString().matches("https?://[^/@?#]+/?")) {
      throw new ConfigException(
          "Write the object store's endpoint as https://HOST or http://HOST, with or without :PORT. For a store that wants the bucket in the host's name, write https://*.HOST");
    }
    if (!region.matches("[\\w-]{1,63}")) {
      throw new ConfigException("A region has only letters, digits, - or _, as in eu-west-1");
    }
  }

  /** Whether the bucket's name goes in the path, and not in the host's name. */
  public boolean pathStyle() {
    return endpoint.equals(store());
  }

  /** The endpoint, with no place for a bucket. */
  public URI store() {
    return withoutStar(endpoint);
  }

  private static URI withoutStar(URI endpoint) {
    return URI.create(endpoint.toString().replaceFirst("^(https?://)\\*\\.(?=.)", "$1"));
  }

  public String bucket() {
    return url.substring(SCHEME.length()).split("/", 2)[0];
  }

  /** Empty, or ends with a slash. */
  public String prefix() {
    return (url + "/").substring(SCHEME.length() + bucket().length() + 1);
  }
}
