package dev.skald.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.time.Instant;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The webhook schemes that sign a timestamp and the body with HMAC-SHA256. */
final class HmacSignatures {
  private static final String ALGORITHM = "HmacSHA256";
  private static final int TOLERANCE_SECONDS = 300;
  private static final Pattern SECONDS = Pattern.compile("[0-9]{1,12}");
  private static final Pattern SECRET = Pattern.compile("(?!whsec_$)\\S+");

  private final List<SecretKeySpec> keys;
  private final Function<byte[], String> encoding;

  private HmacSignatures(
      String[] secrets, Function<String, byte[]> toKey, Function<byte[], String> encoding) {
    if (secrets.length == 0
        || Stream.of(secrets).anyMatch(each -> each == null || !SECRET.matcher(each).matches())) {
      throw new IllegalArgumentException(
          "A webhook's secret is missing or empty, or has white space such as a line end");
    }
    keys = Stream.of(secrets).map(each -> new SecretKeySpec(toKey.apply(each), ALGORITHM)).toList();
    this.encoding = encoding;
  }

  static WebhookVerifier stripe(String[] secrets) {
    var hmac = new HmacSignatures(secrets, each -> each.getBytes(UTF_8), HexFormat.of()::formatHex);
    return (header, body, now) -> {
      String[] items = header.apply("stripe-signature").split(",", -1);
      List<String> times = after("t=", items);
      return times.size() == 1
          && isRecent(times.getFirst(), now)
          && hmac.madeAny(after("v1=", items), times.getFirst() + ".", body);
    };
  }

  static WebhookVerifier standard(String[] secrets) {
    var hmac =
        new HmacSignatures(secrets, HmacSignatures::base64Key, Base64.getEncoder()::encodeToString);
    return (header, body, now) -> {
      String id = header.apply("webhook-id");
      String time = header.apply("webhook-timestamp");
      String[] items = header.apply("webhook-signature").split(" ", -1);
      return !id.isEmpty()
          && isRecent(time, now)
          && hmac.madeAny(after("v1,", items), id + "." + time + ".", body);
    };
  }

  /** The value of {@code webhook-signature} that {@link #standard} accepts. */
  static String signStandard(String secret, String prefix, byte[] body) {
    byte[] signature = sign(new SecretKeySpec(base64Key(secret), ALGORITHM), prefix, body);
    return "v1," + Base64.getEncoder().encodeToString(signature);
  }

  static byte[] base64Key(String secret) {
    try {
      return Base64.getDecoder().decode(secret.replaceFirst("^whsec_", ""));
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException("A Standard Webhooks secret must be in Base64", e);
    }
  }

  private static List<String> after(String label, String[] items) {
    return Stream.of(items)
        .filter(item -> item.startsWith(label))
        .map(item -> item.substring(label.length()))
        .toList();
  }

  private static boolean isRecent(String seconds, Instant now) {
    return SECONDS.matcher(seconds).matches()
        && Math.abs(Long.parseLong(seconds) - now.getEpochSecond()) <= TOLERANCE_SECONDS;
  }

  /** Each char of a header stands for one byte. */
  private boolean madeAny(List<String> signatures, String prefix, byte[] body) {
    for (SecretKeySpec key : keys) {
      byte[] right = encoding.apply(sign(key, prefix, body)).getBytes(ISO_8859_1);
      if (signatures.stream().anyMatch(s -> MessageDigest.isEqual(right, s.getBytes(ISO_8859_1)))) {
        return true;
      }
    }
    return false;
  }

  private static byte[] sign(SecretKeySpec key, String prefix, byte[] body) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      mac.update(prefix.getBytes(ISO_8859_1));
      return mac.doFinal(body);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, e);
    }
  }
}
