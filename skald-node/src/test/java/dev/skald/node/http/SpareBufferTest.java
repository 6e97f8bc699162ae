package dev.skald.node.http;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.node.loop.Reactor;
import io.netty.buffer.ByteBuf;
import org.junit.jupiter.api.Test;

class SpareBufferTest {
  @Test
  void lendsABufferAgainOnlyOnceNobodyHoldsAnyOfIt() {
    Reactor loop = new Reactor(0, failure -> {});
    SpareBuffer buffers = new SpareBuffer(loop);
    ByteBuf first = buffers.ioBuffer(100).writeInt(1);
    first.release();
    ByteBuf second = buffers.ioBuffer(100).writeInt(2);
    assertThat(second).isSameAs(first);

    ByteBuf kept = second.retainedSlice();
    second.release();
    buffers.ioBuffer(100).writeInt(3).release();
    assertThat(kept.readInt()).isEqualTo(2);
    assertThat(kept.release()).isTrue();
    loop.shutdown();
  }
}
