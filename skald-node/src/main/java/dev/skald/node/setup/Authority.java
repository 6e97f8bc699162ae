package dev.skald.node.setup;

import dev.skald.node.config.ConfigException;
import dev.skald.node.config.NodeConfig;
import dev.skald.node.config.NodeConfig.Identity;
import dev.skald.node.config.TextFiles;
import dev.skald.node.security.NodeName;
import dev.skald.node.security.Secrets;
import dev.skald.node.security.Tls;
import dev.skald.node.storage.folder.Folders;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;
import org.bouncycastle.util.io.pem.PemWriter;

/** A cluster's own certificate authority. Nodes never need its key. */
final class Authority {
  static final String CERTIFICATE = "authority.crt";

  private static final String KEY = "authority.key";
  private static final Duration OWN_LIFE = Duration.ofDays(30 * 365);
  private static final Duration NODE_LIFE = Duration.ofDays(5 * 365);

  /** A node whose clock is slow must still accept a new certificate. */
  private static final Duration BACKDATING = Duration.ofDays(365);

  private final X500Principal name;
  private final KeyPair keys;

  private Authority(X500Principal name, KeyPair keys) {
    this.name = name;
    this.keys = keys;
  }

  static Authority create(Path dir, String cluster) throws IOException, GeneralSecurityException {
    Authority authority = new Authority(new X500Principal("CN=Skald " + cluster), newKeys());
    Folders.createPrivate(dir);
    authority.sign(
        authority
            .describe(authority.name, authority.keys.getPublic(), OWN_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign)),
        authority.keys.getPrivate(),
        new Identity(dir.resolve(CERTIFICATE), dir.resolve(KEY)));
    return authority;
  }

  static Authority load(Path dir) {
    X509Certificate own = Tls.certificate(dir.resolve(CERTIFICATE));
    PrivateKey key = Tls.key(new Identity(dir.resolve(CERTIFICATE), dir.resolve(KEY)));
    return new Authority(own.getSubjectX500Principal(), new KeyPair(own.getPublicKey(), key));
  }

  /** Throws {@link ConfigException} if that node would refuse the certificates that this issues. */
  void requireTrustedBy(NodeConfig node) {
    Path trusted = node.peer().authority();
    if (!Tls.certificate(trusted).getPublicKey().equals(keys.getPublic())) {
      throw new ConfigException(
          "%s is of another authority than the cluster's folder holds. Put this cluster's own %s and %s there"
              .formatted(trusted, CERTIFICATE, KEY));
    }
  }

  /** Writes a new key and its certificate, which also serves HTTPS at {@code host}. */
  void issue(NodeName node, String host, Identity files)
      throws IOException, GeneralSecurityException {
    KeyPair fresh = newKeys();
    String bare = host.replace("[", "").replace("]", "");
    boolean numeric = NetUtil.isValidIpV4Address(bare) || NetUtil.isValidIpV6Address(bare);
    GeneralName address =
        new GeneralName(numeric ? GeneralName.iPAddress : GeneralName.dNSName, bare);
    KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
    sign(
        describe(node.principal(), fresh.getPublic(), NODE_LIFE)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(address)),
        fresh.getPrivate(),
        files);
  }

  private X509v3CertificateBuilder describe(X500Principal subject, PublicKey key, Duration life)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
    return new JcaX509v3CertificateBuilder(
            name,
            new BigInteger(Secrets.randomHex(16), 16),
            Date.from(now.minus(BACKDATING)),
            Date.from(now.plus(life)),
            subject,
            key)
        .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier,
            false,
            ids.createAuthorityKeyIdentifier(keys.getPublic()));
  }

  private void sign(X509v3CertificateBuilder certificate, PrivateKey itsKey, Identity files)
      throws IOException, GeneralSecurityException {
    try {
      var signer = new JcaContentSignerBuilder("SHA256withECDSA").build(keys.getPrivate());
      String signed = pem("CERTIFICATE", certificate.build(signer).getEncoded());
      String key = pem("PRIVATE KEY", itsKey.getEncoded());
      // Until the certificate has been replaced, the key's file has both keys. So whenever this
      // stops, a node finds the key of whichever certificate it has.
      String oldKeys = Files.exists(files.key()) ? TextFiles.read(files.key()) + "\n" : "";
      Secrets.write(files.key(), oldKeys + key);
      if (Files.exists(files.certificate())) {
        Secrets.write(files.certificate(), signed);
      } else {
        Folders.sync(Files.writeString(files.certificate(), signed)); // Anyone may read it.
      }
      if (!oldKeys.isEmpty()) {
        Secrets.write(files.key(), key);
      }
    } catch (OperatorCreationException e) {
      throw new GeneralSecurityException(e);
    }
  }

  private static KeyPair newKeys() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static String pem(String type, byte[] der) throws IOException {
    StringWriter text = new StringWriter();
    try (PemWriter writer = new PemWriter(text)) {
      writer.writeObject(new PemObject(type, der));
    }
    return text.toString();
  }
}
