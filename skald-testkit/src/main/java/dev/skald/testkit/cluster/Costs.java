package dev.skald.testkit.cluster;

/**
 * The time that work takes a simulated loop, in microseconds.
 *
 * @param turn one run of the application's code, with the runtime's work around it
 * @param request reading a client's request or writing its answer, a refusal included, and likewise
 *     for a call to a service
 * @param write one write to a peer, which carries all that a round has for it
 * @param kilobyte sending or receiving that much in frames, which covers logging and storing it
 * @param read one read from a peer, which brings all that a round finds from it
 * @param round waking, and looking for work with cold caches
 */
public record Costs(
    double turn, double request, double write, double kilobyte, double read, double round) {
  /** Work takes no time at all. */
  public static final Costs NONE = new Costs(0, 0, 0, 0);

  /** Roughly what a core of a present-day server spends. */
  public static final Costs TYPICAL = new Costs(9, 15, 12, 6);

  /** With reads and rounds free. */
  public Costs(double turn, double request, double write, double kilobyte) {
    this(turn, request, write, kilobyte, 0, 0);
  }

  /** The costs on a processor that takes {@code factor} times as long. */
  public Costs times(double factor) {
    return new Costs(
        turn * factor,
        request * factor,
        write * factor,
        kilobyte * factor,
        read * factor,
        round * factor);
  }
}
