package dev.skald.node.outbound;

import io.netty.util.NetUtil;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.bouncycastle.asn1.x500.RDN;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.GeneralName;

/**
 * Checks that a certificate names its host, as RFC 2818 has it. The JDK leaves that to an
 * application's {@code X509ExtendedTrustManager}, and does not make its own check public.
 */
final class HostNames {
  private HostNames() {}

  static void check(SSLEngine engine) throws SSLPeerUnverifiedException {
    String host = engine.getPeerHost();
    try {
      if (!(engine.getSession().getPeerCertificates()[0] instanceof X509Certificate own
          && names(own, host))) {
        throw new SSLPeerUnverifiedException("The certificate does not name " + host);
      }
    } catch (CertificateParsingException unreadable) {
      throw new SSLPeerUnverifiedException("The certificate's names can't be read: " + unreadable);
    }
  }

  static boolean names(X509Certificate certificate, String host)
      throws CertificateParsingException {
    byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
    if (address != null) {
      return alternativeNames(certificate, GeneralName.iPAddress).stream()
          .anyMatch(
              name -> Arrays.equals(address, NetUtil.createByteArrayFromIpAddressString(name)));
    }
    List<String> names = alternativeNames(certificate, GeneralName.dNSName);
    return (names.isEmpty() ? commonNames(certificate) : names)
        .stream().anyMatch(name -> matches(name, host));
  }

  private static List<String> alternativeNames(X509Certificate certificate, int type)
      throws CertificateParsingException {
    Collection<List<?>> all = certificate.getSubjectAlternativeNames();
    return Stream.ofNullable(all)
        .flatMap(Collection::stream)
        .filter(name -> name.getFirst().equals(type))
        .map(name -> name.get(1).toString())
        .toList();
  }

  private static List<String> commonNames(X509Certificate certificate) {
    X500Name subject = X500Name.getInstance(certificate.getSubjectX500Principal().getEncoded());
    List<String> names = new ArrayList<>();
    for (RDN part : subject.getRDNs(BCStyle.CN)) {
      Stream.of(part.getTypesAndValues())
          .filter(each -> each.getType().equals(BCStyle.CN))
          .forEach(each -> names.add(each.getValue().toString()));
    }
    return names;
  }

  /** A wildcard stays within its label, which may not be the last. */
  private static boolean matches(String name, String host) {
    String regex =
        Stream.of(name.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining("[^.]*"));
    return name.lastIndexOf('*') <= name.lastIndexOf('.')
        && Pattern.compile(regex, Pattern.CASE_INSENSITIVE).matcher(host).matches();
  }
}
