package dev.skald.node.api;

import dev.skald.node.http.Rejection;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.security.Scope.Verb;

/** Who may use a route. Where a route has a type, that is the third segment of its path. */
enum Access {
  ANYONE,
  /** Any of the cluster's tokens. */
  TOKEN,
  READ,
  /** The route checks for itself, since it also takes a token for one key. */
  WATCH,
  JOURNAL,
  LIST,
  /** An object's collections, which an export needs as well. */
  CONTENTS,
  CALL,
  /** A token that may call something. Each call of the batch is checked once it has been read. */
  BATCH,
  START,
  /** A saga's status, which whoever may start it needs in order to wait for its end. */
  STATUS,
  SIGNAL,
  CANCEL,
  METRICS,
  INSPECT,
  /** A token that a Kafka sink could run with. */
  SINK,
  ADMIN;

  private static final int TYPE_AT = 2;

  void check(Caller caller, Incoming in) throws Rejection {
    switch (this) {
      case ANYONE, TOKEN, WATCH -> {}
      case READ -> require(caller, Verb.READ, in.segment(TYPE_AT), "");
      case JOURNAL -> require(caller, Verb.JOURNAL, in.segment(TYPE_AT), "");
      case LIST -> require(caller, Verb.LIST, in.segment(TYPE_AT), "");
      case CONTENTS -> {
        if (!caller.may(Verb.LIST, in.segment(TYPE_AT))) {
          READ.check(caller, in);
        }
      }
      case CALL -> require(caller, Verb.CALL, in.segment(TYPE_AT), in.segment(4));
      case BATCH -> {
        if (!caller.mayEver(Verb.CALL)) {
          throw new Rejection(403, lacking(caller, Scope.all(Verb.CALL)));
        }
      }
      case START -> require(caller, Verb.START, in.segment(TYPE_AT), "");
      case STATUS -> {
        if (!caller.may(Verb.START, in.segment(TYPE_AT))) {
          READ.check(caller, in);
        }
      }
      case SIGNAL -> require(caller, Verb.SIGNAL, in.segment(TYPE_AT), in.segment(5));
      case CANCEL -> require(caller, Verb.CANCEL, in.segment(TYPE_AT), "");
      case METRICS -> require(caller, Verb.METRICS, "", "");
      case INSPECT -> require(caller, Verb.INSPECT, "", "");
      case SINK -> {
        INSPECT.check(caller, in);
        if (!caller.mayEver(Verb.START)) {
          BATCH.check(caller, in);
        }
      }
      case ADMIN -> require(caller, Verb.ADMIN, "", "");
    }
  }

  private static void require(Caller caller, Verb verb, String type, String name) throws Rejection {
    if (!caller.may(verb, type, name)) {
      throw new Rejection(403, lacking(caller, new Scope(verb, type, name)));
    }
  }

  static String lacking(Caller caller, Scope needed) {
    return caller.name().isEmpty()
        ? "This needs the admin token, or a token with the scope " + needed
        : "The token " + caller.name() + " lacks the scope " + needed;
  }
}
