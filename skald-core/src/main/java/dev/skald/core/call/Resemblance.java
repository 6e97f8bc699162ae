package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What two requests that differ show of whether they are meant to have one effect or two. */
final class Resemblance {
  private static final Pattern BETWEEN_WORDS = Pattern.compile("[^\\p{L}\\p{N}]+");

  /** What follows a word in the name of a JSON member or a form's field. */
  private static final Pattern REST_OF_NAME = Pattern.compile("[\\w-]{0,64}(\"\\s*:|=)");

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
   * Whether they are for two items of a batch: the words in which their keys differ are values in
   * their own bodies, which hold one of them more often than the other body does. A key that has
   * only been renamed is not like that. Every new request of a batch meets every skipped one here,
   * so this must be quick and not allocate.
   *
   * @param attempt the attempt's number if the action knows it, since that is no item
   */
  static boolean areTwoItems(Words old, Words fresh, @Nullable String attempt) {
    int start = 0;
    int oldEnd = old.key.length;
    int freshEnd = fresh.key.length;
    while (start < oldEnd && start < freshEnd && old.key[start].equals(fresh.key[start])) {
      start++;
    }
    while (start < oldEnd
        && start < freshEnd
        && old.key[oldEnd - 1].equals(fresh.key[freshEnd - 1])) {
      oldEnd--;
      freshEnd--;
    }
    for (int i = start; i < freshEnd; i++) {
      if (attempt != null && fresh.key[i].endsWith(attempt)) {
        return false;
      }
    }
    return old.namesOwnItem(start, oldEnd, fresh) && fresh.namesOwnItem(start, freshEnd, old);
  }

  /** Whether {@link #BETWEEN_WORDS} leaves it in a word. */
  private static boolean isInWord(int codePoint) {
    int type = Character.getType(codePoint);
    return Character.isLetterOrDigit(codePoint)
        || type == Character.LETTER_NUMBER
        || type == Character.OTHER_NUMBER;
  }

  /** A request's key and body, read once for many comparisons. Not thread-safe. */
  static final class Words {
    private final String[] key;
    private final String body;
    private final Matcher restOfName;

    /** How often each word of the key is a value in the body, or -1 until that is needed. */
    private final int[] counts;

    Words(SavedRequest request) {
      key = BETWEEN_WORDS.split(request.key());
      body = new String(request.body(), UTF_8);
      restOfName = REST_OF_NAME.matcher(body);
      counts = new int[key.length];
      Arrays.fill(counts, -1);
    }

    private boolean namesOwnItem(int from, int to, Words other) {
      boolean own = false;
      for (int i = from; i < to; i++) {
        if (counts[i] < 0) {
          counts[i] = countValues(key[i]);
        }
        if (counts[i] == 0) {
          return false;
        }
        own = own || counts[i] > other.countValues(key[i]);
      }
      return own;
    }

    private int countValues(String word) {
      if (word.isEmpty()) {
        return 0;
      }
      int count = 0;
      for (int at = body.indexOf(word); at >= 0; at = body.indexOf(word, at + 1)) {
        int end = at + word.length();
        if ((at == 0 || !isInWord(body.codePointBefore(at)))
            && (end == body.length() || !isInWord(body.codePointAt(end)))
            && !restOfName.region(end, body.length()).lookingAt()) {
          count++;
        }
      }
      return count;
    }
  }
}
