package dev.skald.model.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.skald.api.App;
import dev.skald.model.catalog.Catalog;
import kotlin.Metadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KotlinRecordsTest {
  /** Kotlin 2.4 wrote this for {@code Customer(val nickname: String?, val changes: Long)}. */
  @Metadata(
      mv = {2, 4, 0},
      k = 1,
      xi = 48,
      d1 =
          "\000,\n\002\030\002\n\002\030\002\n\000\n\002\020\016\n\000\n\002\020\t\n\002"
              + "\b\b\n\002\020\013\n\000\n\002\020\000\n\000\n\002\020\b\n\002\b\003\b\206\b\030"
              + "\0002\0020\001:\001\024B\031\022\b\020\002\032\004\030\0010\003\022\006\020\004"
              + "\032\0020\005\242\006\004\b\006\020\007J\013\020\n\032\004\030\0010\003H\306\003"
              + "J\t\020\013\032\0020\005H\306\003J\037\020\f\032\0020\0002\n\b\002\020\002\032"
              + "\004\030\0010\0032\b\b\002\020\004\032\0020\005H\306\001J\024\020\r\032\0020\016"
              + "2\b\020\017\032\004\030\0010\020H\326\203\004J\n\020\021\032\0020\022H\326\201"
              + "\004J\n\020\023\032\0020\003H\326\201\004R\023\020\002\032\004\030\0010\003\242"
              + "\006\b\n\000\032\004\b\002\020\bR\021\020\004\032\0020\005\242\006\b\n\000\032"
              + "\004\b\004\020\t\250\006\025",
      d2 = {
        "LCustomer;",
        "Ljava/lang/Record;",
        "nickname",
        "",
        "changes",
        "",
        "<init>",
        "(Ljava/lang/String;J)V",
        "()Ljava/lang/String;",
        "()J",
        "component1",
        "component2",
        "copy",
        "equals",
        "",
        "other",
        "",
        "hashCode",
        "",
        "toString",
        "Rename",
        "shop"
      })
  record Customer(String nickname, long changes) {}

  /** And this for {@code Hold(val lasts: kotlin.time.Duration)}. */
  @Metadata(
      mv = {2, 4, 0},
      k = 1,
      xi = 48,
      d1 =
          "\000\050\012\002\030\002\012\002\030\002\012\000\012\002\030\002\012\002\010\012"
              + "\012\002\020\013\012\000\012\002\020\000\012\000\012\002\020\010\012\000\012\002"
              + "\020\016\010\206\010\030\000\062\002\060\001\102\017\022\006\020\002\032\002\060"
              + "\003\242\006\004\010\004\020\005\112\020\020\010\032\002\060\003\110\306\003\242"
              + "\006\004\010\011\020\006\112\032\020\012\032\002\060\000\062\010\010\002\020\002"
              + "\032\002\060\003\110\306\001\242\006\004\010\013\020\014\112\024\020\015\032\002"
              + "\060\016\062\010\020\017\032\004\030\001\060\020\110\326\203\004\112\012\020\021"
              + "\032\002\060\022\110\326\201\004\112\012\020\023\032\002\060\024\110\326\201\004"
              + "\122\023\020\002\032\002\060\003\242\006\012\012\002\020\007\032\004\010\002\020"
              + "\006",
      d2 = {
        "LHold;",
        "Ljava/lang/Record;",
        "lasts",
        "Lkotlin/time/Duration;",
        "<init>",
        "(JLkotlin/jvm/internal/DefaultConstructorMarker;)V",
        "()J",
        "J",
        "component1",
        "component1-UwyO8pc",
        "copy",
        "copy-LRDsOJo",
        "(J)LHold;",
        "equals",
        "",
        "other",
        "",
        "hashCode",
        "",
        "toString",
        ""
      })
  record Hold(long lasts) {}

  @Test
  void anApplicationWithAValueClassDoesNotStart() {
    assertThatThrownBy(() -> new Catalog(App.named("shop").object("hold", new Hold(0))))
        .hasMessageContainingAll("Hold.lasts", "kotlin.time.Duration", "value class");
  }

  private final Codec<Customer> codec = Codec.of(Customer.class);

  @ParameterizedTest
  @ValueSource(strings = {"{\"nickname\":null,\"changes\":1}", "{\"changes\":1}"})
  void aNullableFieldTakesNullAndIsStored(String json) {
    Customer read = codec.fromClient(json.getBytes(UTF_8));

    assertThat(read.nickname()).isNull();
    assertThat(codec.fromStore(codec.toStore(read))).isEqualTo(read);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"changes\":null}", "{}"})
  void anyOtherIsStillRequired(String json) {
    assertThatThrownBy(() -> codec.fromClient(json.getBytes(UTF_8)))
        .hasMessageContaining("changes");
  }
}
