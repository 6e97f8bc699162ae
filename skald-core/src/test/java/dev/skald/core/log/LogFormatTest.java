package dev.skald.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Log;
import dev.skald.testsupport.Cases;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class LogFormatTest {
  private static final int BLOCK = 64;
  private static final int OFFSET = 5 * BLOCK;

  private static List<Write> writes(Cases any) {
    return any.list(1, 5, () -> write(any));
  }

  private static Write write(Cases any) {
    int shard = any.anyInt();
    int term = any.anyInt();
    long index = any.anyLong();
    return switch (any.below(3)) {
      case 0 -> Write.entry(shard, new Log.Entry(index, term, term - 1, any.bytes(200)), index - 1);
      case 1 -> Write.term(shard, term, any.anyInt());
      default -> Write.clear(shard, 7);
    };
  }

  @Test
  void aFrameReadsBack() {
    Cases.check(
        200,
        any -> {
          List<Write> writes = writes(any);
          long salt = any.anyLong();
          byte[] frame = encode(writes, salt);
          assertThat(frame.length % BLOCK).isZero();
          assertThat(LogFormat.frame(frame, 0, salt, OFFSET))
              .usingRecursiveComparison()
              .isEqualTo(writes);
        });
  }

  @Test
  void anyFlippedBitIsNoticed() {
    Cases.check(
        1000,
        any -> {
          List<Write> writes = writes(any);
          int place = any.below(1 << 20);
          byte[] frame = encode(writes, 7);
          int bit = place % (8 * LogFormat.frameLength(frame, 0, 7, OFFSET));
          frame[bit / 8] = (byte) (frame[bit / 8] ^ (1 << (bit % 8)));
          assertThat(LogFormat.frame(frame, 0, 7, OFFSET)).isNull();
        });
  }

  @Test
  void aShortenedFrameIsRefused() {
    Cases.check(
        1000,
        any -> {
          List<Write> writes = writes(any);
          int place = any.below(1 << 20);
          byte[] frame = encode(writes, 7);
          byte[] cut = Arrays.copyOf(frame, place % LogFormat.frameLength(frame, 0, 7, OFFSET));
          assertThat(LogFormat.frame(cut, 0, 7, OFFSET)).isNull();
        });
  }

  @Test
  void recordsFromAnEarlierUseOfTheFileAreRefused() {
    Cases.check(
        1000,
        any -> {
          List<Write> writes = writes(any);
          long oldSalt = any.anyLong();
          long salt = any.anyLong();
          if (oldSalt == salt) {
            return;
          }
          byte[] stale = encode(writes, oldSalt);
          assertThat(LogFormat.frame(stale, 0, salt, OFFSET)).isNull();
          System.arraycopy(encode(writes, salt), 0, stale, 0, LogFormat.FRAME_HEADER);
          assertThat(LogFormat.frame(stale, 0, salt, OFFSET)).isNull();
        });
  }

  @Test
  void aFrameAtTheWrongOffsetIsRefused() {
    Cases.check(
        200,
        any -> {
          List<Write> writes = writes(any);
          assertThat(LogFormat.frame(encode(writes, 7), 0, 7, OFFSET + BLOCK)).isNull();
        });
  }

  @Test
  void noiseIsRefused() {
    Cases.check(
        1000,
        any -> {
          byte[] noise = any.bytes(300);
          long salt = any.anyLong();
          assertThat(LogFormat.header(noise)).isNull();
          assertThat(LogFormat.frame(noise, 0, salt, OFFSET)).isNull();
          assertThat(LogFormat.record(noise, 0, noise.length, salt, OFFSET)).isNull();
        });
  }

  private static byte[] encode(List<Write> writes, long salt) {
    byte[] frame = new byte[LogFormat.frameSize(writes, BLOCK)];
    LogFormat.putFrame(ByteBuffer.wrap(frame), salt, OFFSET, writes, BLOCK);
    return frame;
  }
}
