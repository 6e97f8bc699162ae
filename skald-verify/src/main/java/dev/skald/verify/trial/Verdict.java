package dev.skald.verify.trial;

import dev.skald.verify.audit.Findings;
import dev.skald.verify.figures.Scorecard;
import java.io.PrintStream;

/** How a command ends. The position is its exit code. */
public enum Verdict {
  PASSED("Every promise held."),
  MISSED("Every promise held, but a target was missed."),
  BROKEN("A promise was broken."),
  COULD_NOT_RUN("The run could not be completed.");

  private final String sentence;

  Verdict(String sentence) {
    this.sentence = sentence;
  }

  /** Prints the audit, the figures and the verdict on them. */
  public static Verdict announce(Findings findings, Scorecard card, PrintStream out) {
    out.println();
    findings.print(out);
    card.print(out);
    Verdict verdict = !findings.broken().isEmpty() ? BROKEN : card.missed() ? MISSED : PASSED;
    out.println();
    out.println(verdict.sentence);
    return verdict;
  }

  public int exitCode() {
    return ordinal();
  }
}
