package dev.skald.model.value;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A member of a JSON object, or an array's item, as it is spelt. Values are only stepped over,
 * since a parser would reject stored markers and a shown map's equal keys.
 *
 * @param head its name in quotes, with the colon. Both are empty for an item.
 */
public record Member(String name, String head, String value) {
  /** None unless the JSON is an object. */
  public static List<Member> ofObject(String json) {
    return split(json, '{', '}');
  }

  /** None unless the JSON is an array. */
  public static List<Member> ofArray(String json) {
    return split(json, '[', ']');
  }

  public static String object(List<Member> members) {
    return members.stream().map(each -> each.head + each.value).collect(joining(",", "{", "}"));
  }

  public static String array(List<Member> items) {
    return items.stream().map(Member::value).collect(joining(",", "[", "]"));
  }

  public static @Nullable Member named(String name, List<Member> members) {
    return members.stream().filter(each -> each.name.equals(name)).findFirst().orElse(null);
  }

  /** The tag of a stored member of a choice, or empty. */
  public static String tagIn(List<Member> members) {
    Member tag = named(Names.TAG, members);
    return tag == null ? "" : readerOf(tag.value).string();
  }

  public boolean isTag() {
    return name.equals(Names.TAG);
  }

  public Member with(String json) {
    return new Member(name, head, json);
  }

  /** As plain JSON. */
  public Member unmarked() {
    StringBuilder json = new StringBuilder();
    value.chars().filter(c -> !Marker.is(c)).forEach(c -> json.append((char) c));
    return with(json.toString());
  }

  /** The markers before a stored value. */
  static String marksOf(String json) {
    int end = 0;
    while (end < json.length() && Marker.is(json.charAt(end))) {
      end++;
    }
    return json.substring(0, end);
  }

  private static ValueReader readerOf(String json) {
    byte[] bytes = json.getBytes(UTF_8);
    return new ValueReader(bytes, marksOf(json).length(), bytes.length, null);
  }

  private static List<Member> split(String json, char opening, char closing) {
    List<Member> members = new ArrayList<>();
    ValueReader in = readerOf(json);
    if (!in.take(opening)) {
      return members;
    }
    while (in.hasMember(members.isEmpty(), closing)) {
      int from = in.position();
      String name = opening == '{' ? in.name() : "";
      String head = in.textSince(from);
      from = in.position();
      for (int depth = 0; depth > 0 || (in.peek() != ',' && in.peek() != closing); ) {
        switch (in.next()) {
          case '{', '[' -> depth++;
          case '}', ']' -> depth--;
          case '"' -> skipString(in);
          default -> {}
        }
      }
      members.add(new Member(name, head, in.textSince(from)));
    }
    return members;
  }

  private static void skipString(ValueReader in) {
    for (int next = in.next(); next != '"'; next = in.next()) {
      if (next == '\\') {
        in.next();
      }
    }
  }
}
