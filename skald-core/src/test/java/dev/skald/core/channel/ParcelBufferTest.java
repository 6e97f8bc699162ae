package dev.skald.core.channel;

import static org.assertj.core.api.Assertions.assertThat;

import dev.skald.model.wire.Input;
import dev.skald.testsupport.Cases;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ParcelBufferTest {
  @Test
  void itHoldsWhatAListWould() {
    Cases.check(
        50,
        any -> {
          ParcelBuffer buffer = new ParcelBuffer();
          List<byte[]> model = new ArrayList<>();
          for (int step = 0; step < 200; step++) {
            switch (Math.floorMod(any.anyLong(), 6)) {
              case 0 -> {
                model.subList(0, Math.floorMod(any.anyLong(), model.size() + 1)).clear();
                buffer.keepLast(model.size());
              }
              case 1 -> buffer.trim();
              default -> {
                model.add(any.bytes(1000));
                buffer.start().raw(model.getLast());
              }
            }
            assertThat(buffer.count()).isEqualTo(model.size());
            assertThat(buffer.bytes()).isEqualTo(model.stream().mapToInt(p -> p.length).sum());
            for (int i = 0; i < model.size(); i++) {
              Input parcel = buffer.get(i);
              assertThat(parcel.raw(parcel.remaining())).isEqualTo(model.get(i));
            }
          }
        });
  }

  @Test
  void itsRoomFollowsWhatItHoldsThoughItIsNeverEmpty() {
    ParcelBuffer buffer = new ParcelBuffer();
    buffer.start().raw(new byte[1 << 20]);
    buffer.start().raw(new byte[100]);
    buffer.keepLast(1);
    buffer.trim();
    for (int i = 0; i < 10_000; i++) {
      buffer.start().raw(new byte[100]);
      buffer.keepLast(1);
    }

    assertThat(buffer.get(0).array().length).isLessThan(1000);
  }
}
