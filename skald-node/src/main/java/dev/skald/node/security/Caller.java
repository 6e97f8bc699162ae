package dev.skald.node.security;

import dev.skald.node.security.Scope.Verb;
import java.util.List;
import java.util.stream.Stream;

/**
 * Whom a token stands for, and what they may do.
 *
 * @param name what journals call them, or empty for a token that has no name
 */
public record Caller(String name, List<Scope> scopes) {
  /** Whoever has shown no token. */
  public static final Caller NOBODY = new Caller("", List.of());

  /** A client token with no name. It can use any key that it knows, but sees no list or journal. */
  public static final Caller CLIENT =
      new Caller(
          "",
          Stream.of(Verb.READ, Verb.CALL, Verb.START, Verb.SIGNAL, Verb.CANCEL)
              .map(Scope::all)
              .toList());

  /** An admin token with no name. */
  public static final Caller ADMIN = new Caller("", List.of(Scope.all(Verb.ADMIN)));

  public boolean may(Verb verb) {
    return may(verb, "", "");
  }

  public boolean may(Verb verb, String type) {
    return may(verb, type, "");
  }

  public boolean may(Verb verb, String type, String handlerOrSignal) {
    for (int i = 0; i < scopes.size(); i++) {
      if (scopes.get(i).allows(verb, type, handlerOrSignal)) {
        return true;
      }
    }
    return false;
  }

  /** Whether they may do this to at least one type. */
  public boolean mayEver(Verb verb) {
    return scopes.stream().anyMatch(scope -> scope.allows(verb, scope.type(), scope.name()));
  }

  /** For a log. */
  public String describe() {
    return name.isEmpty() ? "A token with no name" : "The token " + name;
  }
}
