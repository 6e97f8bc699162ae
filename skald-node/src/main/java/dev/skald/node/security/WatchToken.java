package dev.skald.node.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.skald.model.catalog.Address;
import dev.skald.model.wire.Output;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Lets its holder watch one key until a time. It is signed with its issuer's own token, so nothing
 * is stored, any node can check it, and it is revoked with that token.
 *
 * @param expiresAt epoch milliseconds
 */
public record WatchToken(long expiresAt, String signature) {
  private static final String ALGORITHM = "HmacSHA256";
  private static final Pattern FORM = Pattern.compile("watch\\.(\\d{1,18})\\.([\\w-]{43})");

  public static WatchToken issue(String issuer, Address address, long expiresAt) {
    Output signed =
        new Output(64).string("watch").string(address.type()).string(address.key()).i64(expiresAt);
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(issuer.getBytes(ISO_8859_1), ALGORITHM));
      byte[] signature = mac.doFinal(signed.finish());
      return new WatchToken(
          expiresAt, Base64.getUrlEncoder().withoutPadding().encodeToString(signature));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Every JDK has " + ALGORITHM, e);
    }
  }

  /** Null unless it has the form that {@link #text} gives. */
  public static @Nullable WatchToken parse(String text) {
    Matcher parts = FORM.matcher(text);
    return parts.matches() ? new WatchToken(Long.parseLong(parts.group(1)), parts.group(2)) : null;
  }

  public boolean isFrom(Credential issuer, Address address) {
    return MessageDigest.isEqual(
        signature.getBytes(ISO_8859_1),
        issue(issuer.token(), address, expiresAt).signature.getBytes(ISO_8859_1));
  }

  public String text() {
    return "watch." + expiresAt + "." + signature;
  }
}
