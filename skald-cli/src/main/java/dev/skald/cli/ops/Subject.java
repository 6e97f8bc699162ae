package dev.skald.cli.ops;

import dev.skald.client.HttpCall;
import picocli.CommandLine.Parameters;

/** The argument that names an object or a saga, as the other commands print it. */
final class Subject {
  @Parameters(
      index = "0",
      paramLabel = "TYPE/KEY",
      description = "Such as wallet/c1 or checkout/17.")
  private String name = "";

  String type() {
    return name.substring(0, slash());
  }

  String key() {
    return name.substring(slash() + 1);
  }

  HttpCall object(String method, String... rest) {
    return HttpCall.object(method, type(), key(), rest);
  }

  HttpCall saga(String method, String... rest) {
    return HttpCall.saga(method, type(), key(), rest);
  }

  private int slash() {
    int slash = name.indexOf('/');
    if (slash < 1 || slash == name.length() - 1) {
      throw new IllegalArgumentException("Expected TYPE/KEY, such as wallet/c1, not " + name);
    }
    return slash;
  }

  @Override
  public String toString() {
    return name;
  }
}
