package dev.skald.node.http;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.concurrent.EventExecutor;

/**
 * An allocator for one loop's HTTP/1.1 connections without TLS. Those nearly always finish with a
 * buffer before the next is needed, so it lends the same one again and again.
 */
public final class SpareBuffer extends AbstractByteBufAllocator {
  private static final int SIZE = 2048;

  private ByteBuf spare = ByteBufAllocator.DEFAULT.directBuffer(SIZE);

  public SpareBuffer(EventExecutor loop) {
    super(true);
    loop.terminationFuture().addListener(ended -> spare.release());
  }

  @Override
  protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
    if (capacity > SIZE || maxCapacity != Integer.MAX_VALUE) {
      return ByteBufAllocator.DEFAULT.directBuffer(capacity, maxCapacity);
    }
    if (spare.refCnt() > 1 || spare.capacity() != SIZE) { // It is still in use, or has grown.
      ByteBuf former = spare;
      spare = ByteBufAllocator.DEFAULT.directBuffer(SIZE);
      former.release();
    }
    return spare.clear().retain();
  }

  @Override
  protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
    return ByteBufAllocator.DEFAULT.heapBuffer(capacity, maxCapacity);
  }

  @Override
  public boolean isDirectBufferPooled() {
    return true;
  }
}
