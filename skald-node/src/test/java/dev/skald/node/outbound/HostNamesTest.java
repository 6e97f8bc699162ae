package dev.skald.node.outbound;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.util.NetUtil;
import java.math.BigInteger;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostNamesTest {
  @ParameterizedTest
  @CsvSource({
    "x, pay.test, PAY.test, true",
    "x, pay.test, payxtest, false",
    "x, pay.test, eu.pay.test, false",
    "x, *.pay.test, eu.pay.test, true",
    "x, *.pay.test, pay.test, false",
    "x, *.pay.test, a.eu.pay.test, false",
    "x, *, pay, false",
    "pay.test, '', pay.test, true",
    "pay.test, 127.0.0.1, pay.test, true",
    "pay.test, other.test, pay.test, false",
    "127.0.0.1, '', 127.0.0.1, false",
    "x, 127.0.0.1, 127.0.0.1, true",
    "x, 127.0.0.1, 127.0.0.2, false",
    "x, ::1, [0:0:0:0:0:0:0:1], true"
  })
  void aCertificateNamesItsHost(String common, String alternative, String host, boolean named)
      throws Exception {
    assertThat(HostNames.names(certificate(common, alternative), host)).isEqualTo(named);
  }

  private static X509Certificate certificate(String common, String alternative) throws Exception {
    KeyPair keys = KeyPairGenerator.getInstance("Ed25519").generateKeyPair();
    X500Name subject = new X500Name("CN=" + common);
    Date date = Date.from(Instant.EPOCH);
    var builder =
        new JcaX509v3CertificateBuilder(
            subject, BigInteger.ONE, date, date, subject, keys.getPublic());
    if (!alternative.isEmpty()) {
      boolean address = NetUtil.createByteArrayFromIpAddressString(alternative) != null;
      GeneralName name =
          new GeneralName(address ? GeneralName.iPAddress : GeneralName.dNSName, alternative);
      builder.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(name));
    }
    return new JcaX509CertificateConverter()
        .getCertificate(
            builder.build(new JcaContentSignerBuilder("Ed25519").build(keys.getPrivate())));
  }
}
