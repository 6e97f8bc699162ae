package dev.skald.core.call;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.Http;
import dev.skald.api.KeyPolicy;
import dev.skald.api.Service;
import dev.skald.core.call.outgoing.BlockingWork;
import dev.skald.core.call.outgoing.CallProgress;
import dev.skald.core.call.outgoing.Repeats;
import dev.skald.core.call.outgoing.SavedRequest;
import dev.skald.core.call.outgoing.Scope;
import dev.skald.core.call.outgoing.Successor;
import dev.skald.core.usercode.Failure;
import dev.skald.model.wire.Bytes;
import dev.skald.model.wire.Input;
import dev.skald.model.wire.Output;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What each format has saved of an action's effects, and what may follow that. */
class CallProgressFormatsTest {
  private static final String KEY = "call";

  @Test
  void format4IsReadAsIfSomethingMayStandAndAnyQueryMatches() throws Failure {
    Output old = new Output(64).bool(true).string("next").bytes(Bytes.EMPTY).varint(1).i64(7);
    old.varint(1).u8(8 | 16 | 32).string("bank.test").string("/pay").bytes(new byte[] {'1'});
    byte[] stored = old.varint(0).bool(false).toBytes();
    CallProgress progress = read(stored);

    assertThat(written(progress)).isEqualTo(stored);
    assertThat(progress.earlierMayStand()).isTrue();
    assertThat(admit(progress, "any-shop").key()).isEqualTo(KEY);
  }

  @Test
  void laterFormatsSaveThatNothingStandsAndADigestOfTheQuery() throws Failure {
    CallProgress handedOver =
        CallProgress.NONE.handedTo(
            new Successor("next", Bytes.EMPTY, List.of(7L), Successor.Earlier.after(null, false)));
    CallProgress progress =
        read(written(handedOver.sending(List.of(admit(handedOver, "first-shop")))));

    assertThat(written(progress)).asString(ISO_8859_1).doesNotContain("first-shop");
    assertThat(progress.earlierMayStand()).isFalse();
    assertThat(admit(progress, "first-shop")).isSameAs(progress.request());
    assertThatThrownBy(() -> admit(progress, "second-shop")).hasMessageContaining("merchant");
  }

  @Test
  void format5SavedNoCredentialsSoTheyMayChangeButItsAccountHeadersMayNot() throws Failure {
    Http.Request request =
        Http.post(URI.create("http://bank.test/pay?token=a"), 1)
            .header("Merchant", "m")
            .header("Authorization", "a");
    SavedRequest all = repeats(CallProgress.NONE).describe(request, false);
    Scope old = new Scope(Map.of("merchant", all.scope().digests().get("merchant")));
    var saved =
        new SavedRequest(
            KEY,
            all.keyHeader(),
            all.host(),
            "POST",
            "/pay",
            all.contentType(),
            all.body(),
            false,
            false,
            old);
    Repeats repeats = repeats(read(written(CallProgress.NONE.sending(List.of(saved)))));
    Http.Request renewed =
        Http.post(URI.create("http://bank.test/pay?token=b"), 1).header("Authorization", "b");

    SavedRequest fresh = repeats.describe(renewed.header("Merchant", "m"), false);
    SavedRequest admitted = repeats.admit(fresh, false, true);

    assertThat(admitted).usingRecursiveComparison().ignoringFields("scope").isEqualTo(saved);
    assertThat(admitted.scope()).as("what later repeats must match").isEqualTo(fresh.scope());
    assertThatThrownBy(() -> repeats.admit(repeats.describe(renewed, false), false, true))
        .hasMessageContaining("header merchant");
  }

  @Test
  void notEvenADigestOfACredentialIsSavedUnderADeclaredAccount() throws Failure {
    KeyPolicy keys = Service.of("bank", String.class, "").withAccount("shop").keys();
    Repeats repeats = new Repeats(CallProgress.NONE, keys, KEY, false);
    Http.Request request =
        Http.post(URI.create("http://ann:pw@bank.test/pay?token=a&merchant=m"), 1)
            .header("Authorization", "a");

    assertThat(repeats.admit(repeats.describe(request, false), false, false).scope().digests())
        .containsOnlyKeys("@", "?merchant");
  }

  /** The codes are format 5's: harmless work, one piece, one after a failure, and two. */
  @ParameterizedTest
  @CsvSource({
    "1,0,false",
    "2,0,true",
    "0,1,false",
    "1,1,false",
    "0,3,false",
    "1,3,true",
    "1,4,true",
    "0,5,true"
  })
  void format5CouldSaveSeveralEffectsWhichAreAllKept(int requests, int work, boolean several) {
    byte[] stored = written(withRequests(requests).blocking(new BlockingWork(work)));

    assertThat(stored).endsWith(work);
    assertThat(written(read(stored))).isEqualTo(stored);
    assertThat(read(stored).effects() > 1).isEqualTo(several);
  }

  /** Formats 1 to 3 give that to every call in doubt with no saved request. */
  @Test
  void onlyBlockingWorkThatWasCountedBarsARequest() throws Failure {
    assertThat(admit(CallProgress.NONE.blocking(BlockingWork.UNCOUNTED), "shop").key())
        .isEqualTo(KEY);
    assertThatThrownBy(() -> admit(CallProgress.NONE.blocking(BlockingWork.ONE), "shop"))
        .hasMessageContaining("The first is a blocking call");
  }

  @Test
  void anOperatorIsShownEveryKey() {
    assertThat(withRequests(1000).describe(KEY)).contains("item-0,", "item-500,", "item-999)");
  }

  private static CallProgress withRequests(int count) {
    Http.Request request = Http.post(URI.create("http://bank.test/pay"), 1);
    return CallProgress.NONE.sending(
        IntStream.range(0, count)
            .mapToObj(item -> request.header("Idempotency-Key", "item-" + item))
            .map(keyed -> repeats(CallProgress.NONE).describe(keyed, false))
            .toList());
  }

  private static SavedRequest admit(CallProgress progress, String merchant) throws Failure {
    Http.Request request = Http.post(URI.create("http://bank.test/pay?merchant=" + merchant), 1);
    return repeats(progress).admit(repeats(progress).describe(request, false), false, true);
  }

  private static Repeats repeats(CallProgress progress) {
    return new Repeats(progress, KeyPolicy.DEFAULT, KEY, false);
  }

  private static byte[] written(CallProgress progress) {
    Output out = new Output(64);
    progress.writeTo(out, Bytes.EMPTY, KEY);
    return out.toBytes();
  }

  private static CallProgress read(byte[] stored) {
    return CallProgress.read(new Input(stored), Bytes.EMPTY, KEY);
  }
}
