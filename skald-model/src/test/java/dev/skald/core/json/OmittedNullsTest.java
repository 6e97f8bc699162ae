package dev.skald.core.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import tools.jackson.databind.JsonNode;

/** States that release 0.2.0 stored without their nulls must still take writes. */
class OmittedNullsTest {
  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Profile(int visits, @Nullable JsonNode extra) {}

  @JsonInclude(JsonInclude.Include.NON_NULL)
  record Seat(int row, @Nullable String reservedForCustomer, @Nullable String reasonForBlocking) {}

  record Hall(List<Seat> seats) {}

  @Test
  @ExpectedToFail("The null is written out, and would come back as a NullNode")
  void aNullThatReadsDifferentlyWhenWrittenOutIsStored() {
    Codec<Profile> codec = Codec.withoutDefaults(Profile.class);
    Profile stored = codec.fromStore("{\"visits\":1}".getBytes(UTF_8));

    assertThatCode(() -> codec.toStore(new Profile(2, stored.extra()))).doesNotThrowAnyException();
  }

  @Test
  @ExpectedToFail("Its nulls are written out, and count against the limit")
  void aSparseStateThatWasWithinTheLimitStaysWithinIt() {
    Hall hall = new Hall(Collections.nCopies(30_000, new Seat(1, null, null)));

    assertThat(Codec.withoutDefaults(Hall.class).toStore(hall).length).isLessThan(Json.MAX_BYTES);
  }
}
