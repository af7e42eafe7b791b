package io.tenure.cli.certs;

import io.netty.util.NetUtil;
import io.tenure.cli.CommandFailure;
import io.tenure.host.tls.HostNames;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import javax.security.auth.x500.X500Principal;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CRLConverter;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v2CRLBuilder;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * The authority kept in a folder. The first certificate in its {@code authority.pem} signs, and all
 * of them are trusted, which is how one authority replaces another.
 */
public final class Authority {
  public static final String CERTIFICATE = "authority.pem";
  static final String KEY = "authority.key";

  /** So that a machine whose clock is behind accepts a new certificate. */
  private static final Duration BACKDATING = Duration.ofHours(1);

  private static final SecureRandom RANDOM = new SecureRandom();

  private final List<X509Certificate> trusted;
  private final PrivateKey key;

  private Authority(List<X509Certificate> trusted, PrivateKey key) {
    this.trusted = trusted;
    this.key = key;
  }

  public static boolean isIn(Path folder) {
    return Files.exists(folder.resolve(CERTIFICATE));
  }

  public static Authority create(Path folder, Duration life) {
    SecretFiles.requireAbsent(folder.resolve(CERTIFICATE), folder.resolve(KEY));
    try {
      KeyPair pair = newKey();
      // Unique, so that two authorities can be trusted side by side and told apart.
      var name =
          new X500Principal("CN=Tenure authority " + HexFormat.of().toHexDigits(RANDOM.nextInt()));
      X509v3CertificateBuilder draft =
          draft(name, name, pair.getPublic(), pair.getPublic(), Instant.now().plus(life))
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
              .addExtension(
                  Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign));
      X509Certificate certificate = sign(draft, pair.getPrivate());
      SecretFiles.create(folder.resolve(KEY), Pem.of(pair.getPrivate()));
      SecretFiles.create(folder.resolve(CERTIFICATE), Pem.of(certificate).forAppending());
      return new Authority(List.of(certificate), pair.getPrivate());
    } catch (GeneralSecurityException | IOException failed) {
      throw CommandFailure.refused("cannot make an authority in " + folder + ": " + failed);
    }
  }

  public static Authority open(Path folder) {
    if (!isIn(folder)) {
      throw CommandFailure.badInput(
          folder
              + " holds no authority; make one with `tenure certs authority --dir "
              + folder
              + "`");
    }
    try {
      List<X509Certificate> trusted = Revoked.read(folder.resolve(CERTIFICATE)).certificates();
      if (trusted.isEmpty()) {
        throw new GeneralSecurityException(CERTIFICATE + " holds no certificate");
      }
      PrivateKey key = Pem.read(folder.resolve(KEY)).keyOf(trusted.getFirst());
      Credentials.requirePair(key, trusted.getFirst());
      Credentials.requireInDate(trusted.getFirst());
      return new Authority(trusted, key);
    } catch (GeneralSecurityException | IOException | IllegalArgumentException unfit) {
      throw CommandFailure.badInput("the authority in " + folder + ": " + unfit.getMessage());
    }
  }

  /** The usual name of a holder's file in the authority's folder. */
  public static String fileName(Identity holder) {
    return holder.kind() + "-" + holder.name().replace('/', '-') + ".pem";
  }

  /** A new key with its certificate, which ends no later than the authority's own. */
  public Pem issue(Identity holder, List<String> addresses, Instant expiry) {
    X509Certificate own = trusted.getFirst();
    Instant end = expiry.isBefore(Credentials.expiry(own)) ? expiry : Credentials.expiry(own);
    try {
      KeyPair pair = newKey();
      var subject = new X500Principal(holder.subject());
      // Only a host may be a server, so no other holder can pose as one to a client.
      KeyPurposeId[] purposes =
          holder.kind() == Identity.Kind.HOST
              ? new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth, KeyPurposeId.id_kp_serverAuth}
              : new KeyPurposeId[] {KeyPurposeId.id_kp_clientAuth};
      X509v3CertificateBuilder draft =
          draft(own.getSubjectX500Principal(), subject, own.getPublicKey(), pair.getPublic(), end)
              .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
              .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
              .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
      var names =
          Stream.concat(addresses.stream().map(Authority::generalName), binding(holder))
              .toArray(GeneralName[]::new);
      if (names.length > 0) {
        draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names));
      }
      Pem pem = Pem.of(pair.getPrivate()).plus(Pem.of(sign(draft, key)));
      for (X509Certificate authority : trusted) {
        pem = pem.plus(Pem.of(authority));
      }
      return pem;
    } catch (GeneralSecurityException | IOException failed) {
      throw CommandFailure.refused("cannot make a certificate for " + holder + ": " + failed);
    }
  }

  List<X509Certificate> trusted() {
    return trusted;
  }

  /** Adds the first certificate of a file to the folder's revocations, and gives what was added. */
  Pem revoke(Path file, Path folder) {
    try {
      List<X509Certificate> all = Pem.read(file).certificates();
      X509Certificate own = trusted.getFirst();
      if (all.isEmpty()
          || all.getFirst().getBasicConstraints() >= 0
          || !all.getFirst().getIssuerX500Principal().equals(own.getSubjectX500Principal())) {
        throw CommandFailure.badInput(
            file
                + " does not begin with a certificate that the authority in "
                + folder
                + " has issued");
      }
      Date now = Date.from(Instant.now());
      X509Certificate revoked = all.getFirst();
      int reason =
          Identity.of(revoked).kind() == Identity.Kind.HOST
              ? CRLReason.keyCompromise
              : CRLReason.privilegeWithdrawn;
      var draft =
          new JcaX509v2CRLBuilder(own, now)
              .setNextUpdate(revoked.getNotAfter())
              .addCRLEntry(revoked.getSerialNumber(), now, reason);
      X509CRL list =
          new JcaX509CRLConverter()
              .getCRL(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
      new Revoked(folder).add(list);
      return Pem.of(list).forAppending();
    } catch (GeneralSecurityException
        | IOException
        | OperatorCreationException
        | IllegalArgumentException failed) {
      throw CommandFailure.badInput("cannot revoke " + file + ": " + failed.getMessage());
    }
  }

  /** A host's certificate that is named {@code cluster/name} is for that host alone. */
  private static Stream<GeneralName> binding(Identity holder) {
    return holder.kind() == Identity.Kind.HOST && holder.name().contains("/")
        ? Stream.of(
            new GeneralName(
                GeneralName.uniformResourceIdentifier, HostNames.URI_PREFIX + holder.name()))
        : Stream.empty();
  }

  private static GeneralName generalName(String address) {
    if (NetUtil.isValidIpV4Address(address) || NetUtil.isValidIpV6Address(address)) {
      return new GeneralName(GeneralName.iPAddress, address.replaceAll("[\\[\\]]", ""));
    }
    if (!address.matches("(\\*\\.)?[A-Za-z0-9][A-Za-z0-9.-]{0,252}")) {
      throw CommandFailure.badInput(
          "'" + address + "' is not a DNS name or an IP address; give it without a port");
    }
    return new GeneralName(GeneralName.dNSName, address);
  }

  /** P-256, as browsers take no Ed25519 certificate. */
  private static KeyPair newKey() throws GeneralSecurityException {
    var generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X509v3CertificateBuilder draft(
      X500Principal issuer, X500Principal subject, PublicKey signer, PublicKey key, Instant end)
      throws GeneralSecurityException, IOException {
    var ids = new JcaX509ExtensionUtils();
    Date start = Date.from(Instant.now().minus(BACKDATING));
    return new JcaX509v3CertificateBuilder(
            issuer, new BigInteger(127, RANDOM), start, Date.from(end), subject, key)
        .addExtension(Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(key))
        .addExtension(
            Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(signer));
  }

  private static X509Certificate sign(X509v3CertificateBuilder draft, PrivateKey key)
      throws GeneralSecurityException {
    try {
      return new JcaX509CertificateConverter()
          .getCertificate(draft.build(new JcaContentSignerBuilder("SHA256withECDSA").build(key)));
    } catch (OperatorCreationException unfit) {
      throw new GeneralSecurityException("the authority's key cannot sign with ECDSA", unfit);
    }
  }
}
