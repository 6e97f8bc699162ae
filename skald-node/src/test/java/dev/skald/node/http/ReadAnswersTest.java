package dev.skald.node.http;

import static dev.skald.node.http.ReadAnswers.MOST_PROMPT;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadAnswersTest {
  private final Queue<Runnable> prompt = new ArrayDeque<>();
  private final Queue<Runnable> spare = new ArrayDeque<>();
  private final ReadAnswers answers = new ReadAnswers(prompt::add, spare::add);
  private final List<Integer> written = new ArrayList<>();

  @Test
  void aFloodPutsOnlyAFewAheadOfOtherAnswersAndEachIsWrittenOnce() {
    IntStream.range(0, 2000).forEach(this::answer);

    assertThat(prompt).hasSize(MOST_PROMPT);
    prompt.forEach(Runnable::run);
    spare.forEach(Runnable::run);
    assertThat(written).isEqualTo(IntStream.range(0, 2000).boxed().toList());
  }

  @Test
  void noneYieldsWhileTheyAreWrittenAsFastAsTheyCome() {
    IntStream.range(0, MOST_PROMPT).forEach(this::answer);
    for (int read = 0; read < 2000; read++) {
      prompt.remove().run();
      answer(read);
    }

    assertThat(spare).isEmpty();
  }

  private void answer(int read) {
    answers.add(() -> written.add(read));
  }
}
