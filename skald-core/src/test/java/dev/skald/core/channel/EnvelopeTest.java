package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.core.request.Offer;
import dev.skald.model.catalog.Address;
import dev.skald.model.catalog.SagaModel;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.util.List;
import org.junit.jupiter.api.Test;

class EnvelopeTest {
  private static byte[] encode(Envelope envelope) {
    Output out = new Output(8);
    envelope.writeTo(out);
    return out.toBytes();
  }

  @Test
  void everyKindReadsBackAndNoPrefixOfItDoes() {
    Cases.check(
        200,
        any -> {
          long nonce = any.anyLong();
          byte[] body = any.bytes(300);
          Address from = new Address("wallet", "zoë");
          Address to = new Address("checkout", Long.toString(nonce));
          StepKey key = new StepKey(nonce, body.length);
          ChildKey child = new ChildKey(from, key, 300);
          for (Envelope envelope :
              List.of(
                  new Envelope.Event(from, to, "track", body, true, body, 0),
                  new Envelope.Event(
                      from, to, "pay", body, false, new byte[0], 9, new Offer("psp", "e", 1)),
                  new Envelope.Step(from, to, key, "debit", body, true, 0),
                  new Envelope.Step(from, to, key, "debit", body, true, 9),
                  new Envelope.Undo(from, to, key, -1),
                  new Envelope.Undo(from, to, key, 9),
                  new Envelope.Waiting(to.hash(), key),
                  new Envelope.FreeKey(to.hash(), key),
                  new Envelope.StepReply(to, key, Envelope.StepReply.Kind.APPLIED, "debit", body),
                  new Envelope.Start(
                      from,
                      to,
                      new SagaModel.Terms(2, (int) nonce, 30_000, true),
                      body,
                      new ReplyTo(from, "paid", body, 9),
                      9),
                  new Envelope.Start(
                      from, to, new SagaModel.Terms(2, 1, 30_000, true), body, null, 0),
                  new ReplyTo(from, "paid", body, 9).done(to, body),
                  new Envelope.Cancel(from, to, new ReplyTo(from, "paid", body, 0)),
                  new Envelope.ChildStart(
                      child, 2, 3, to, new SagaModel.Terms(2, 1, 9, true), body, "trace", 9),
                  new Envelope.ChildOrder(child, to, Envelope.ChildOrder.Verb.UNDO),
                  new Envelope.ChildReport(child, Envelope.ChildReport.News.PREPARED, body),
                  new Envelope.Congested(from.hash(), to))) {
            byte[] bytes = encode(envelope);
            assertThat(Envelope.read(new Input(bytes)))
                .usingRecursiveComparison()
                .withEqualsForType(Address::equals, Address.class)
                .isEqualTo(envelope);
            Input cut = new Input(bytes, 0, Math.floorMod(nonce, bytes.length));
            assertThatThrownBy(() -> Envelope.read(cut)).isInstanceOf(MalformedException.class);
          }
        });
  }

  @Test
  void anAddressKeepsItsStoredHash() {
    assertThat(new Address("wallet", "c1").hash()).isEqualTo(370384882);
    assertThat(new Address("customer", "c1").hash()).isEqualTo(370384882);
  }
}
