package dev.skald.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.skald.core.request.Request;
import dev.skald.core.request.Response;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.TraceContext;
import dev.skald.model.json.BadJsonException;
import dev.skald.model.json.Json;
import dev.skald.model.json.JsonCursor;
import dev.skald.model.json.Parsers;
import dev.skald.model.wire.Bytes;
import dev.skald.node.http.Answer;
import dev.skald.node.http.Rejection;
import dev.skald.node.security.Caller;
import dev.skald.node.security.Scope;
import dev.skald.node.security.Scope.Verb;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.StreamReadConstraints;
import tools.jackson.core.json.JsonFactory;

/**
 * Reads and answers /v1/batch. Bodies are cut out as they came, and only the core builds values.
 */
final class Batch {
  static final int MAX_CALLS = 1000;
  static final int MAX_BYTES = 16 << 20;

  private static final byte[] STATUS = "{\"status\":".getBytes(US_ASCII);
  private static final byte[] BODY = ",\"body\":".getBytes(US_ASCII);
  private static final byte[] NULL = "null".getBytes(US_ASCII);
  private static final List<String> FIELDS =
      List.of(
          "type",
          "key",
          "handler",
          "idempotencyKey",
          "after",
          TraceContext.PARENT,
          TraceContext.STATE,
          "body",
          "refuseInvalid");

  private static final JsonCursor.Name[] NAMES =
      FIELDS.stream().map(JsonCursor.Name::new).toArray(JsonCursor.Name[]::new);

  /** So many calls are read before the rest may be refused unread. */
  private static final int SAMPLE = 16;

  private static final Answer CROWDED =
      Answer.problem(429, "The shards that this batch needs have more work than they can take");

  /** No call has this key. One that follows it gets 412, unless it is a repeat. */
  private static final String NEVER_HANDLED = UUID.randomUUID().toString();

  private static final int REQUIRED_FIELDS = 3;
  private static final int FIRST_KEY_FIELD = 3;
  private static final int LAST_KEY_FIELD = 4;
  private static final int BODY_FIELD = 7;
  private static final int REFUSE_FIELD = 8;

  /** A name or a number that is too long fails only its own call, when the core reads the body. */
  private static final JsonFactory PARSERS =
      new Parsers(
          JsonFactory.builder()
              .streamReadConstraints(
                  StreamReadConstraints.builder()
                      .maxNameLength(MAX_BYTES)
                      .maxNumberLength(MAX_BYTES)
                      .build()));

  private final JsonCursor json;
  private final List<Request.Invoke> calls = new ArrayList<>();

  /** The last call's texts, by field. Most calls repeat its type and its handler. */
  private String[] lastText = {"", "", "", "", "", "", ""};

  /** The last call's fields, in their order. Most calls repeat that too. */
  private final int[] lastFields = new int[FIELDS.size() + 1];

  private Batch(byte[] json) {
    this.json = new JsonCursor(json);
  }

  static List<Request.Invoke> read(
      byte[] given, String trace, String caller, Predicate<List<Request.Invoke>> crowded)
      throws Rejection {
    try {
      return new Batch(given).calls(trace, caller, crowded);
    } catch (JsonCursor.Unexpected malformed) {
      requireJson(given);
      throw new Rejection(400, "The batch is not valid JSON");
    }
  }

  /** Has Jackson say what is wrong with its first value, if anything is. */
  private static void requireJson(byte[] given) throws Rejection {
    try (JsonParser parser = PARSERS.createParser(ObjectReadContext.empty(), Json.text(given))) {
      parser.nextToken();
      parser.skipChildren();
    } catch (BadJsonException notUtf8) {
      throw new Rejection(400, String.valueOf(notUtf8.getMessage()));
    } catch (JacksonException e) {
      String reason = String.valueOf(e.getOriginalMessage()).lines().findFirst().orElse("");
      throw new Rejection(400, "The batch is not valid JSON: " + reason);
    }
  }

  /** A batch, with those of its calls that its caller may make. Each of the others gets 403. */
  record Screened(List<Request.Invoke> calls, List<Request> allowed, Caller caller) {
    /** {@code responses} answer the allowed calls. */
    Answer answer(List<Response> responses) {
      List<Answer> answers = new ArrayList<>(calls.size());
      Iterator<Response> next = responses.iterator();
      for (Request.Invoke call : calls) {
        answers.add(mayMake(caller, call) ? Answer.of(next.next()) : forbidden(call));
      }
      return join(answers);
    }

    private Answer forbidden(Request.Invoke call) {
      Scope needed = new Scope(Verb.CALL, call.address().type(), call.handler());
      return Answer.problem(403, Access.lacking(caller, needed));
    }
  }

  private record Name(Address object, String idempotencyKey) {}

  /**
   * A call's {@code after} stops it only right behind a forbidden call. Further down the chain it
   * may name a repeat, whose key is known although the forbidden call has not been handled.
   */
  static Screened screen(List<Request.Invoke> calls, Caller caller) {
    List<Request> allowed = new ArrayList<>(calls.size());
    Set<Name> forbidden = new HashSet<>();
    Set<Name> behind = new HashSet<>();
    for (Request.Invoke call : calls) {
      boolean stopped = hasAfter(behind, call);
      if (call.repeatable() && (stopped || hasAfter(forbidden, call))) {
        behind.add(new Name(call.address(), call.idempotencyKey()));
      }
      if (mayMake(caller, call)) {
        allowed.add(stopped ? call.following(NEVER_HANDLED) : call);
      } else if (call.repeatable()) {
        forbidden.add(new Name(call.address(), call.idempotencyKey()));
      }
    }
    return new Screened(calls, allowed, caller);
  }

  private static boolean hasAfter(Set<Name> names, Request.Invoke call) {
    return !names.isEmpty() && names.contains(new Name(call.address(), call.after()));
  }

  private static boolean mayMake(Caller caller, Request.Invoke call) {
    return caller.may(Verb.CALL, call.address().type(), call.handler());
  }

  private static byte[] typeHash(Answer response) {
    String hash = response.headers().get(Answer.TYPE_HASH);
    return hash == null ? Bytes.EMPTY : (",\"typeHash\":\"" + hash + '"').getBytes(US_ASCII);
  }

  /** The gateway has bounded the answers, and it alone knows which a repeat could make up for. */
  private static Answer join(List<Answer> responses) {
    long size = 2;
    boolean refused = false;
    for (Answer response : responses) {
      size += STATUS.length + BODY.length + NULL.length + 5 + response.body().length;
      size += typeHash(response).length;
      refused |= response.status() == 429;
    }
    ByteBuffer out = ByteBuffer.allocate((int) size).put((byte) '[');
    for (Answer response : responses) {
      if (out.position() > 1) {
        out.put((byte) ',');
      }
      out.put(STATUS);
      for (int place = 100; place > 0; place /= 10) {
        out.put((byte) ('0' + response.status() / place % 10));
      }
      out.put(typeHash(response))
          .put(BODY)
          .put(response.body().length == 0 ? NULL : response.body())
          .put((byte) '}');
    }
    byte[] body = new byte[out.put((byte) ']').position()];
    out.get(0, body);
    Answer answer = new Answer(200, body, Map.of());
    return refused ? answer.retryAfterASecond() : answer;
  }

  private List<Request.Invoke> calls(
      String trace, String caller, Predicate<List<Request.Invoke>> crowded) throws Rejection {
    if (json.peek() != '[') {
      skipUnlessAtEnd();
      throw new Rejection(400, "A batch is a JSON array of calls");
    }
    for (boolean more = json.enter('[', ']'); more; more = json.hasMore(']')) {
      if (calls.size() == MAX_CALLS) {
        throw new Rejection(413, "A batch may have " + MAX_CALLS + " calls");
      }
      if (calls.size() == SAMPLE && crowded.test(calls)) {
        throw new Rejection(CROWDED);
      }
      calls.add(call(trace, caller));
    }
    if (!json.atEnd()) {
      throw new Rejection(400, "There is more after the batch's closing ]");
    }
    return calls;
  }

  private Request.Invoke call(String trace, String caller) throws Rejection {
    if (json.peek() != '{') {
      json.skipValue();
      throw wrong(400, "must be a JSON object");
    }
    String[] text = {"", "", "", "", "", "", ""};
    byte[] body = Bytes.EMPTY;
    boolean refuseInvalid = false;
    int seen = 0;
    for (boolean more = json.enter('{', '}'); more; more = json.hasMore('}')) {
      int field = nextField(seen);
      seen |= 1 << field;
      if (json.takeNull()) {
        continue;
      }
      if (field == BODY_FIELD) {
        body = json.slice();
        if (body.length > Request.MAX_BODY) {
          throw wrong(413, "has a body of over " + Request.MAX_BODY + " bytes");
        }
      } else if (field == REFUSE_FIELD) {
        if (json.peek() != 't' && json.peek() != 'f') {
          throw wrong(400, "needs true or false for \"" + FIELDS.get(field) + '"');
        }
        refuseInvalid = json.bool();
      } else {
        text[field] = json.peek() == '"' ? json.string(lastText[field]) : "";
        if (text[field].isEmpty()) {
          throw wrong(400, "needs a string that is not empty for \"" + FIELDS.get(field) + '"');
        }
      }
    }
    lastText = text;
    for (int field = 0; field < REQUIRED_FIELDS; field++) {
      if (text[field].isEmpty()) {
        throw wrong(400, "lacks \"" + FIELDS.get(field) + '"');
      }
    }
    for (int field = FIRST_KEY_FIELD; field <= LAST_KEY_FIELD; field++) {
      if (!fitsHeader(text[field])) {
        throw wrong(
            400,
            "has a control character in \""
                + FIELDS.get(field)
                + "\", or white space at an end of it");
      }
    }
    String own = text[5].isEmpty() ? trace : TraceContext.of(text[5], text[6]).text();
    return new Request.Invoke(
        new Address(text[0], text[1]), text[2], body, text[3], text[4], own, caller, refuseInvalid);
  }

  /** A call may be repeated with its key in a header, which must then be the same key. */
  private static boolean fitsHeader(String key) {
    for (int i = 0; i < key.length(); i++) {
      char c = key.charAt(i);
      if ((c <= ' ' || c == 0x7f) && (i == 0 || i == key.length() - 1 || (c != ' ' && c != '\t'))) {
        return false;
      }
    }
    return true;
  }

  /** Bytes that are not JSON, or not UTF-8, should be refused as such. */
  private void skipUnlessAtEnd() {
    if (!json.atEnd()) {
      json.skipValue();
    }
  }

  /** {@code seen} has a bit for each of the call's fields so far. */
  private int nextField(int seen) throws Rejection {
    int position = Integer.bitCount(seen);
    int likely = lastFields[position];
    if ((seen & (1 << likely)) == 0 && json.takeName(NAMES[likely])) {
      return likely;
    }
    String name = json.name();
    int field = FIELDS.indexOf(name);
    if (field < 0 || (seen & (1 << field)) != 0) {
      throw wrong(
          400, "may have only the fields " + FIELDS + ", once each, not \"" + shown(name) + '"');
    }
    lastFields[position] = field;
    return field;
  }

  private static String shown(String name) {
    return name.length() <= 100 ? name : name.substring(0, 100) + "...";
  }

  private Rejection wrong(int status, String problem) {
    return new Rejection(status, "The call at index " + calls.size() + " " + problem);
  }
}
