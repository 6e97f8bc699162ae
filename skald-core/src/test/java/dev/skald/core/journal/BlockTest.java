package dev.skald.core.journal;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Format;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.MalformedException;
import dev.skald.model.wire.Output;
import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class BlockTest {
  private static final Address ANN = new Address("wallet", "ann");
  private static final byte[] SECRET = "\"secret\"".getBytes(UTF_8);

  private final Random random = new Random(Cases.firstSeed());
  private final Block block = Block.empty(60, 1000, 5000, 0);

  private String name() {
    return "é".repeat(random.nextInt(100));
  }

  private Address address() {
    return new Address(name(), "k/" + name());
  }

  @Test
  void everyEntryReadsBackFromItsOffset() {
    List<Consumer<Block>> checks = new ArrayList<>();
    for (int n = 0; n < 2000; n++) {
      Address owner = address();
      Address from = random.nextBoolean() ? address() : null;
      boolean isObject = random.nextBoolean();
      Head previous =
          n % 3 == 0
              ? Head.NONE
              : new Head(n, 59 + n % 4, random.nextInt(1001), random.nextInt(1 << 20));
      long time = 4990L + random.nextInt(300);
      Entry.Verdict verdict = Entry.Verdict.values()[n % Entry.Verdict.values().length];
      byte[] body = random.nextBoolean() ? SECRET : Bytes.EMPTY;
      byte[] detail = random.nextBoolean() ? name().getBytes(UTF_8) : Bytes.EMPTY;
      Entry shown =
          new Entry(from == null ? name() : from.toString(), name(), name(), body, verdict, detail);
      Entry given =
          from == null
              ? shown
              : new Entry(from, shown.message(), shown.key(), body, verdict, detail);

      Head head = block.append(owner, isObject, previous, time, given, Bytes.EMPTY);
      int end = block.weight();

      checks.add(
          stored -> {
            StoredEntry read = stored.read(head.offset());
            assertThat(read.entry()).usingRecursiveComparison().isEqualTo(shown);
            assertThat(read.isOf(owner)).isTrue();
            assertThat(read.object()).isEqualTo(isObject ? owner : null);
            assertThat(List.of(read.previous(), read.time(), read.end()))
                .isEqualTo(List.of(previous, time, end));
          });
    }
    Block stored = new Block(60, 1000, new Input(block.bytes().toBytes()).copyRest());
    checks.forEach(check -> check.accept(stored));
  }

  @Test
  void aLargeBlockIsCompressedOnlyInFormat7AndCanBeBlankedAgain() {
    Entry entry = new Entry(ANN, "pay", "1", SECRET, Entry.Verdict.APPLIED, SECRET);
    Head first = block.append(ANN, true, Head.NONE, 5000, entry, Bytes.EMPTY);
    block.keepUntil(9000);
    assertThat(sealed(block, Format.V7)).isEqualTo(block.bytes().toBytes());
    for (Head head = first; head.number() < 1000; ) {
      head = block.append(ANN, true, head, 5000, entry.asDeletion(), Bytes.EMPTY);
    }
    assertThat(sealed(block, Format.V6)).isEqualTo(block.bytes().toBytes());

    byte[] packed = sealed(block, Format.V7);
    assertThat(packed.length).isLessThan(block.weight() / 2);
    assertThat(Bytes.getLong(packed, 0)).as("its expiry, which stores read").isEqualTo(9000);
    assertThat(new String(packed, ISO_8859_1)).contains("secret");
    Block stored = Block.read(60, 1000, new Input(packed));
    assertThat(stored.bytes().toBytes()).isEqualTo(block.bytes().toBytes());

    stored.read(first.offset()).blank();
    Block blanked = Block.read(60, 1000, new Input(sealed(stored, Format.V7)));
    assertThat(new String(blanked.bytes().toBytes(), ISO_8859_1)).doesNotContain("secret");
    assertThatThrownBy(() -> Block.read(60, 1000, new Input(packed, 0, packed.length - 1)))
        .isInstanceOf(MalformedException.class);
  }

  private static byte[] sealed(Block block, int format) {
    return block.sealed(format, new Output(0)).toBytes();
  }

  @Test
  void blankingAnEntryLeavesTheNamesThatOthersReferTo() {
    Entry entry = new Entry(ANN, "pay", "1", SECRET, Entry.Verdict.APPLIED, SECRET);
    Head first = block.append(ANN, true, Head.NONE, 5000, entry, Bytes.EMPTY);
    Head second = block.append(ANN, true, first, 5000, entry.asDeletion(), Bytes.EMPTY);

    block.read(first.offset()).blank();

    assertThat(new String(block.bytes().toBytes(), UTF_8))
        .doesNotContain("secret")
        .containsOnlyOnce("wallet");
    assertThat(block.read(second.offset()).sender()).isEqualTo("wallet/ann");
  }

  @Test
  void anOldBlockIsToldApartEvenIfItBeginsWithZeros() {
    Output old = new Output(64).i64(9000).i32(0).varint(0).varint(0);
    old.string("saga").string("pay").string("").bytes(SECRET).u8(0).bytes(SECRET);
    Block stored = new Block(60, 1, old);
    assertThat(Block.read(60, 1, new Input(old.toBytes())).weight()).isEqualTo(old.size());

    assertThat(stored.read(stored.start()).entry().body()).isEqualTo(SECRET);
    stored.read(stored.start()).blank();

    assertThat(new String(old.toBytes(), UTF_8)).doesNotContain("secret");
    assertThat(stored.read(stored.start()).message()).isEqualTo("pay");
  }
}
