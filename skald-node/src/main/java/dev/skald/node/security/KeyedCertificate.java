package dev.skald.node.security;

import dev.skald.node.config.NodeConfig.Identity;
import dev.skald.node.config.TextFiles;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.jspecify.annotations.Nullable;

/** A certificate, then any of its issuers, and the key that has been shown to belong to it. */
record KeyedCertificate(List<X509Certificate> chain, PrivateKey key) {
  /** The key's file may hold several keys, as it does during a renewal. */
  static KeyedCertificate read(Identity files) throws GeneralSecurityException, IOException {
    List<X509Certificate> chain = new ArrayList<>();
    CertificateFactory factory = CertificateFactory.getInstance("X.509");
    for (byte[] der : blocks("CERTIFICATE", TextFiles.read(files.certificate()))) {
      chain.add((X509Certificate) factory.generateCertificate(new ByteArrayInputStream(der)));
    }
    if (chain.isEmpty()) {
      throw new CertificateException("it is not a PEM certificate");
    }
    String text = TextFiles.readSecret(files.key());
    PublicKey certified = chain.getFirst().getPublicKey();
    // Some tools write PKCS#8 under the labels of OpenSSL's traditional forms.
    for (byte[] der : blocks("(?:RSA |EC )?PRIVATE KEY", text)) {
      PrivateKey key = ifMatching(der, certified);
      if (key != null) {
        return new KeyedCertificate(chain, key);
      }
    }
    if (blocks("PRIVATE KEY", text).isEmpty()) {
      PrivateKey key = ifMatching(Traditional.toPkcs8(text), certified);
      if (key != null) {
        return new KeyedCertificate(chain, key);
      }
    }
    throw new InvalidKeyException(
        "the key is that of another certificate. Copy the two files together");
  }

  private static List<byte[]> blocks(String type, String pem) {
    return Pattern.compile("-----BEGIN " + type + "-----([^-]+)-")
        .matcher(pem)
        .results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
        .toList();
  }

  private static @Nullable PrivateKey ifMatching(byte[] pkcs8, PublicKey certified)
      throws GeneralSecurityException {
    String algorithm = certified.getAlgorithm();
    Signature signature =
        Signature.getInstance(
            switch (algorithm) {
              case "EC" -> "SHA256withECDSA";
              case "RSA" -> "SHA256withRSA";
              default -> algorithm;
            });
    try {
      PrivateKey key =
          KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(pkcs8));
      signature.initSign(key);
      byte[] signed = signature.sign();
      signature.initVerify(certified);
      return signature.verify(signed) ? key : null;
    } catch (InvalidKeySpecException | SignatureException ofAnotherKindOrSize) {
      return null;
    }
  }

  /** Apart, since Bouncy Castle's 800 signed classes take 0.4 s to load. */
  private static final class Traditional {
    /** Reads OpenSSL's "RSA PRIVATE KEY" or "EC PRIVATE KEY". */
    static byte[] toPkcs8(String pem) throws IOException, InvalidKeyException {
      try (PEMParser parser = new PEMParser(new StringReader(pem))) {
        for (Object next; (next = parser.readObject()) != null; ) {
          if (next instanceof PEMKeyPair pair) {
            return pair.getPrivateKeyInfo().getEncoded();
          }
        }
      }
      throw new InvalidKeyException("the key is not an unencrypted PEM key");
    }
  }
}
