package dev.skald.model.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TraceContextTest {
  private static final String PARENT = "00-4bf92f3577b34da6a3ce929d0e0e4736-00f067aa0ba902b7-01";

  @Test
  void aStateWithoutAValidSampledParentIsIgnored() {
    assertThat(TraceContext.of("junk", "a=1")).isEqualTo(TraceContext.NONE);
    assertThat(TraceContext.of(PARENT.replace("-01", "-00"), "a=1")).isEqualTo(TraceContext.NONE);
  }

  @Test
  void aStateThatNoHeaderCouldCarryIsDroppedAndALongOneLosesWholeEntries() {
    assertThat(TraceContext.of(PARENT, "a=1\r\nHost: b").text()).isEqualTo(PARENT);
    assertThat(TraceContext.of(PARENT, "a=1,b=" + "x".repeat(600)).state()).isEqualTo("a=1");
    assertThat(TraceContext.of(PARENT, "b=" + "x".repeat(600)).state()).isEmpty();
  }

  @Test
  void aStoredParentWithNoStateReadsAsItWas() {
    assertThat(TraceContext.fromText(PARENT)).isEqualTo(new TraceContext(PARENT, ""));
  }
}
