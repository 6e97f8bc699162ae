package dev.skald.model.wire;

import static dev.skald.model.wire.Field.FIRST_PROBE;
import static dev.skald.model.wire.Field.SECOND_PROBE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HexFormat;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FieldsTest {
  private static final HexFormat HEX = HexFormat.of();

  @Test
  void absentFieldsLeaveTheBytesAsTheyWere() {
    Fields absent =
        Fields.NONE
            .with(FIRST_PROBE, null, Output::string)
            .with(FIRST_PROBE, false)
            .with(SECOND_PROBE, 0);
    assertThat(new Output(0).fields(absent).string("a").toBytes())
        .isEqualTo(new Output(0).string("a").toBytes());
  }

  @Test
  void fieldsAreWrittenInOrderOfTagsAndReadBack() {
    Fields fields = Fields.NONE.with(SECOND_PROBE, 300).with(FIRST_PROBE, "x", Output::string);
    byte[] bytes = new Output(0).fields(fields).bool(true).toBytes();
    assertThat(HEX.formatHex(bytes)).isEqualTo("800002" + "00020178" + "7f02ac02" + "01");

    Input in = new Input(bytes);
    Fields read = in.fields();
    assertThat(read.get(FIRST_PROBE, Input::string)).isEqualTo("x");
    assertThat(read.number(SECOND_PROBE)).isEqualTo(300);
    assertThat(in.bool()).isTrue();
  }

  @Test
  void eachItemOfAListHasItsOwnFields() {
    Output out = new Output(0).varint(3);
    for (int i = 0; i < 3; i++) {
      out.fields(Fields.NONE.with(FIRST_PROBE, i == 1)).varint(128L * i);
    }
    List<String> items =
        new Input(out.toBytes()).list(in -> in.fields().has(FIRST_PROBE) + " " + in.varint());
    assertThat(items).containsExactly("false 0", "true 128", "false 256");
  }

  @Test
  void noNumberIsTakenForTheMark() {
    LongStream powers = LongStream.range(0, 64).map(shift -> 1L << shift);
    LongStream.concat(LongStream.range(-300, 70_000), powers)
        .forEach(
            number -> {
              Input in = new Input(new Output(0).varint(number).u8(0).toBytes());
              assertThat(in.fields()).isSameAs(Fields.NONE);
              assertThat(in.varlong()).isEqualTo(number);
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"8000 01 ffff03 00 01", "8000 02 0000 0000 01", "8000 01 0005 01", ""})
  void anUnknownTagARepeatOrMissingBytesAreRefused(String hex) {
    Input in = new Input(HEX.parseHex(hex.replace(" ", "")));
    assertThatThrownBy(in::fields).isInstanceOf(MalformedException.class);
  }

  @Test
  void anItemThatCouldStartWithTheMarkMayNotFollow() {
    List<UnaryOperator<Output>> items =
        List.of(
            out -> out.i32(1),
            out -> out.i64(1),
            out -> out.u8(128),
            out -> out.raw(new byte[1]),
            out -> out.fields(Fields.NONE));
    for (UnaryOperator<Output> item : items) {
      assertThatThrownBy(() -> item.apply(new Output(0).fields(Fields.NONE)))
          .hasMessage(Fields.MISPLACED);
    }
  }
}
