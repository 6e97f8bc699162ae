package dev.skald.verify.audit;

/** What is checked. The manual has the full wording. */
public enum Promise {
  DURABLE("Nothing acknowledged is lost"),
  ENDS("Every saga ends, one way for good"),
  CAUSE("A checkout is undone only for a cause"),
  CONSERVED("Stock, money and shipments match the completed checkouts"),
  ONCE("Nothing takes effect twice"),
  ORDER("Each sender's events are handled in order"),
  SCHEDULES("Reminders fire once, and never early"),
  LINEARIZABLE("Reads are linearizable"),
  REFUSALS("A refusal has no effect"),
  ANSWERS("Nodes stay up, and answer as the contract says");

  private final String wording;

  Promise(String wording) {
    this.wording = wording;
  }

  public String wording() {
    return wording;
  }
}
