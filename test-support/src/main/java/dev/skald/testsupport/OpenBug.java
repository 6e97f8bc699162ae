package dev.skald.testsupport;

/** Ends the test of a bug that is still open. The rest of that test must pass as any other does. */
public final class OpenBug {
  private OpenBug() {}

  /**
   * Passes only while the bug shows itself, and in the way that is known.
   *
   * @param wanted asserts what should happen
   * @param symptom asserts what happens instead
   */
  public static void expect(String bug, Runnable wanted, Runnable symptom) {
    try {
      wanted.run();
    } catch (AssertionError expected) {
      symptom.run();
      return;
    }
    throw new AssertionError("This bug no longer shows, so assert only what is wanted: " + bug);
  }
}
