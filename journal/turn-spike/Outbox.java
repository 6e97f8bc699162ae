package dev.skald.core.channel;

import dev.skald.core.model.Address;
import dev.skald.core.wire.Output;

/** Stands in for the real outbox, and only encodes each message. */
public final class Outbox {
  private final Output out = new Output(1024);

  public void post(Envelope envelope) {
    envelope.writeTo(out.clear());
  }

  public boolean congested(Address to) {
    return false;
  }
}
