package dev.skald.kafka;

/** Why a task may not go on, and what the operator should do. */
final class Objection extends Exception {
  private static final long serialVersionUID = 1;

  Objection(String message) {
    super(message);
  }
}
