package dev.skald.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/** Makes the TLS context that trusts the authorities in a PEM file. */
final class Trust {
  private Trust() {}

  static SSLContext in(Path pem, boolean besidesTheJvms) {
    try {
      List<Certificate> authorities = read(pem);
      if (besidesTheJvms) {
        authorities.addAll(List.of(((X509TrustManager) managers(null)[0]).getAcceptedIssuers()));
      }
      KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
      trusted.load(null, null);
      for (Certificate authority : authorities) {
        trusted.setCertificateEntry("authority-" + trusted.size(), authority);
      }
      SSLContext context = SSLContext.getInstance("TLS");
      context.init(null, managers(trusted), null);
      return context;
    } catch (IOException | GeneralSecurityException e) {
      throw new IllegalArgumentException(pem + " can't be read as PEM certificates: " + e, e);
    }
  }

  private static List<Certificate> read(Path pem) throws IOException, GeneralSecurityException {
    byte[] text = Files.readString(pem).replace("\uFEFF", "").getBytes(UTF_8);
    List<Certificate> found =
        new ArrayList<>(
            CertificateFactory.getInstance("X.509")
                .generateCertificates(new ByteArrayInputStream(text)));
    if (found.isEmpty()) {
      throw new IllegalArgumentException(pem + " holds no certificate");
    }
    return found;
  }

  /** Null stands for the JVM's own trust store. */
  private static TrustManager[] managers(@Nullable KeyStore trusted)
      throws GeneralSecurityException {
    TrustManagerFactory factory = TrustManagerFactory.getInstance("PKIX");
    factory.init(trusted);
    return factory.getTrustManagers();
  }
}
