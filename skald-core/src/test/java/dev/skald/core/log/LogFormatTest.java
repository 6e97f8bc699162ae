package dev.skald.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.core.port.Log;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import net.jqwik.api.Arbitraries;
import net.jqwik.api.Arbitrary;
import net.jqwik.api.Assume;
import net.jqwik.api.Combinators;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.Provide;
import net.jqwik.api.constraints.IntRange;
import net.jqwik.api.constraints.Size;

class LogFormatTest {
  private static final int BLOCK = 64;
  private static final int OFFSET = 5 * BLOCK;

  @Provide
  Arbitrary<List<Write>> writes() {
    Arbitrary<Integer> ints = Arbitraries.integers();
    Arbitrary<byte[]> payloads = Arbitraries.bytes().array(byte[].class).ofMaxSize(200);
    Arbitrary<Write> entries =
        Combinators.combine(ints, ints, Arbitraries.longs(), payloads)
            .as((s, t, i, payload) -> Write.entry(s, new Log.Entry(i, t, t - 1, payload), i - 1));
    Arbitrary<Write> terms = Combinators.combine(ints, ints, ints).as(Write::term);
    return Arbitraries.oneOf(entries, terms, ints.map(shard -> Write.clear(shard, 7)))
        .list()
        .ofMinSize(1)
        .ofMaxSize(5);
  }

  @Property(tries = 200, seed = "1")
  void aFrameReadsBack(@ForAll("writes") List<Write> writes, @ForAll long salt) {
    byte[] frame = encode(writes, salt);
    assertThat(frame.length % BLOCK).isZero();
    assertThat(LogFormat.frame(frame, 0, salt, OFFSET))
        .usingRecursiveComparison()
        .isEqualTo(writes);
  }

  @Property(seed = "1")
  void anyFlippedBitIsNoticed(
      @ForAll("writes") List<Write> writes, @ForAll @IntRange(max = 1 << 20) int place) {
    byte[] frame = encode(writes, 7);
    int bit = place % (8 * LogFormat.frameLength(frame, 0, 7, OFFSET));
    frame[bit / 8] = (byte) (frame[bit / 8] ^ (1 << (bit % 8)));
    assertThat(LogFormat.frame(frame, 0, 7, OFFSET)).isNull();
  }

  @Property(seed = "1")
  void aShortenedFrameIsRefused(
      @ForAll("writes") List<Write> writes, @ForAll @IntRange(max = 1 << 20) int place) {
    byte[] frame = encode(writes, 7);
    byte[] cut = Arrays.copyOf(frame, place % LogFormat.frameLength(frame, 0, 7, OFFSET));
    assertThat(LogFormat.frame(cut, 0, 7, OFFSET)).isNull();
  }

  @Property(seed = "1")
  void recordsFromAnEarlierUseOfTheFileAreRefused(
      @ForAll("writes") List<Write> writes, @ForAll long oldSalt, @ForAll long salt) {
    Assume.that(oldSalt != salt);
    byte[] stale = encode(writes, oldSalt);
    assertThat(LogFormat.frame(stale, 0, salt, OFFSET)).isNull();
    System.arraycopy(encode(writes, salt), 0, stale, 0, LogFormat.FRAME_HEADER);
    assertThat(LogFormat.frame(stale, 0, salt, OFFSET)).isNull();
  }

  @Property(tries = 200, seed = "1")
  void aFrameAtTheWrongOffsetIsRefused(@ForAll("writes") List<Write> writes) {
    assertThat(LogFormat.frame(encode(writes, 7), 0, 7, OFFSET + BLOCK)).isNull();
  }

  @Property(seed = "1")
  void noiseIsRefused(@ForAll @Size(max = 300) byte[] noise, @ForAll long salt) {
    assertThat(LogFormat.header(noise)).isNull();
    assertThat(LogFormat.frame(noise, 0, salt, OFFSET)).isNull();
    assertThat(LogFormat.record(noise, 0, noise.length, salt, OFFSET)).isNull();
  }

  private static byte[] encode(List<Write> writes, long salt) {
    byte[] frame = new byte[LogFormat.frameSize(writes, BLOCK)];
    LogFormat.putFrame(ByteBuffer.wrap(frame), salt, OFFSET, writes, BLOCK);
    return frame;
  }
}
