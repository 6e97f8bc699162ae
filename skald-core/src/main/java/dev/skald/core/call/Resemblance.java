package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.List;
import java.util.regex.Pattern;

/** What two requests that differ show of whether they are meant to have one effect or two. */
final class Resemblance {
  private static final String LETTER = "[\\p{L}\\p{N}]";
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}\\p{N}]+");

  /** What follows a word in the name of a JSON member or a form's field. */
  private static final String REST_OF_NAME = "[\\w-]{0,64}(\"\\s*:|=)";

  private Resemblance() {}

  /**
   * Whether both take one body to paths that differ only in an id or a version. Paths that differ
   * in a plain word name two operations, and with no body the path is all that tells two apart.
   */
  static boolean isReaddressed(SavedRequest old, SavedRequest fresh) {
    String[] before = old.path().split("/", -1);
    String[] now = fresh.path().split("/", -1);
    if (!old.method().equals(fresh.method())
        || old.body().length == 0
        || !Arrays.equals(old.body(), fresh.body())
        || before.length != now.length) {
      return false;
    }
    for (int i = 0; i < now.length; i++) {
      if (!before[i].equals(now[i]) && !hasDigit(before[i]) && !hasDigit(now[i])) {
        return false;
      }
    }
    return true;
  }

  private static boolean hasDigit(String segment) {
    return segment.chars().anyMatch(Character::isDigit);
  }

  /**
   * Whether they are for two items of a batch: their bodies differ, and the words in which their
   * keys differ are values in their own bodies. A key that has only been renamed is not like that.
   *
   * @param attempt the attempt's number if the action knows it, since that is no item; else 0
   */
  static boolean areTwoItems(SavedRequest old, SavedRequest fresh, int attempt) {
    if (old.digested() || Arrays.equals(old.body(), fresh.body())) {
      return false;
    }
    List<String> before = List.of(BETWEEN_WORDS.split(old.key()));
    List<String> now = List.of(BETWEEN_WORDS.split(fresh.key()));
    int start = sharedStart(before, now);
    before = before.subList(start, before.size()).reversed();
    now = now.subList(start, now.size()).reversed();
    int end = sharedStart(before, now);
    before = before.subList(end, before.size());
    now = now.subList(end, now.size());
    return (attempt == 0 || now.stream().noneMatch(word -> word.endsWith("" + attempt)))
        && areValuesOf(old, before)
        && areValuesOf(fresh, now);
  }

  private static int sharedStart(List<String> one, List<String> other) {
    int count = 0;
    while (count < Math.min(one.size(), other.size()) && one.get(count).equals(other.get(count))) {
      count++;
    }
    return count;
  }

  private static boolean areValuesOf(SavedRequest request, List<String> words) {
    String body = new String(request.body(), UTF_8);
    return !words.isEmpty() && words.stream().allMatch(word -> isValue(word, body));
  }

  private static boolean isValue(String word, String body) {
    String value = "(?<!%s)%s(?!%s|%s)".formatted(LETTER, word, LETTER, REST_OF_NAME);
    return Pattern.compile(value).matcher(body).find();
  }
}
