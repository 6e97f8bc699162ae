package dev.skald.node.security;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One line of a token file: {@code TOKEN}, or {@code [name] SCOPE... TOKEN}.
 *
 * <p>The token comes last, and the name has brackets that no token may have. So a line that is cut
 * short, as in a file that is half saved, can never be read as a token with more rights.
 */
public record Credential(String token, Caller caller) {
  static final Pattern TOKEN = Pattern.compile("[A-Za-z0-9._~+/=-]{16,512}");
  private static final Pattern NAME = Pattern.compile("\\[[\\w.@-]{1,64}]");

  /**
   * Throws IllegalArgumentException, which never quotes the line.
   *
   * @param unnamed whom a token with no name stands for
   */
  public static Credential parse(String line, Caller unnamed) {
    String[] words = line.strip().split("\\s+", -1);
    String token = words[words.length - 1];
    boolean named = line.strip().startsWith("[");
    if (named && !NAME.matcher(words[0]).matches()) {
      throw new IllegalArgumentException("a name has 1 to 64 letters, digits or ._@-");
    }
    if (named && (words.length < 3 || !TOKEN.matcher(token).matches())) {
      throw new IllegalArgumentException("write [NAME], then its scopes, and then its token");
    }
    if (!named) {
      if (!TOKEN.matcher(line.strip()).matches()) {
        throw new IllegalArgumentException("a token has 16 to 512 letters, digits or ._~+/=-");
      }
      return new Credential(token, unnamed);
    }
    List<Scope> scopes = Arrays.stream(words, 1, words.length - 1).map(Scope::parse).toList();
    Caller caller = new Caller(words[0].substring(1, words[0].length() - 1), scopes);
    if (caller.may(Scope.Verb.ADMIN) && !unnamed.may(Scope.Verb.ADMIN)) {
      throw new IllegalArgumentException("the scope admin belongs in the file of admin tokens");
    }
    return new Credential(token, caller);
  }

  /** The line that {@link #parse} reads. */
  public String line() {
    return caller.name().isEmpty() ? token : this + " " + token;
  }

  /** All but the token. */
  @Override
  public String toString() {
    return caller.scopes().stream()
        .map(Scope::toString)
        .collect(Collectors.joining(" ", "[" + caller.name() + "] ", ""));
  }
}
