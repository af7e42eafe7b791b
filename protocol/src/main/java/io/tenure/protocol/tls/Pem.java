package io.tenure.protocol.tls;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.InvalidKeySpecException;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The text of a file of keys and certificates. */
public record Pem(String text) {
  private static final int MAX_BYTES = 1 << 20;
  private static final String CERTIFICATE = "CERTIFICATE";
  private static final String REVOCATIONS = "X509 CRL";
  private static final String KEY = "PRIVATE KEY";
  private static final Pattern MARKER = Pattern.compile("-----(BEGIN|END)");
  private static final Pattern WHOLE_BLOCK =
      Pattern.compile("-----BEGIN ([^-]*)-----[^-]*-----END \\1-----");

  /** Reads a file, or a folder of the three files that cert-manager writes. */
  public static Pem read(Path path) throws IOException {
    if (!Files.isDirectory(path)) {
      return readFile(path);
    }
    // Kubernetes swaps all three with one link, which may happen between two of them.
    Pem earlier;
    Pem found = readFolder(path);
    do {
      earlier = found;
      found = readFolder(path);
    } while (!found.equals(earlier));
    return found;
  }

  private static Pem readFolder(Path folder) throws IOException {
    var all = new Pem("");
    for (String name : List.of("tls.key", "tls.crt", "ca.crt")) {
      all = all.plus(readFile(folder.resolve(name)).forAppending());
    }
    return all;
  }

  private static Pem readFile(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      byte[] bytes = in.readNBytes(MAX_BYTES + 1);
      if (bytes.length > MAX_BYTES) {
        throw new IOException(
            "it is larger than the limit of 1 MiB; a new file has no expired revocations, and a new authority has none");
      }
      return new Pem(new String(bytes, StandardCharsets.ISO_8859_1));
    } catch (NoSuchFileException missing) {
      throw new IOException(file + ": no such file", missing);
    } catch (IOException unreadable) {
      throw new IOException(file + " cannot be read: " + unreadable, unreadable);
    }
  }

  public static Pem of(PrivateKey key) {
    return block(KEY, key.getEncoded());
  }

  public static Pem of(X509Certificate certificate) throws GeneralSecurityException {
    return block(CERTIFICATE, certificate.getEncoded());
  }

  public static Pem of(X509CRL revocations) throws GeneralSecurityException {
    return block(REVOCATIONS, revocations.getEncoded());
  }

  public List<X509CRL> revocations() throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    // Any piece that is left over may be of a revocation, which would pass for being in force.
    if (MARKER.matcher(WHOLE_BLOCK.matcher(text).replaceAll("")).find()) {
      throw new GeneralSecurityException(
          "a revocation or certificate in it is cut short; remove that piece, and append it again");
    }
    var lists = new ArrayList<X509CRL>();
    for (byte[] bytes : blocks(REVOCATIONS)) {
      lists.add((X509CRL) factory.generateCRL(new ByteArrayInputStream(bytes)));
    }
    return lists;
  }

  /** It begins on a line of its own even after a file with no last newline, as OpenSSL needs. */
  public Pem forAppending() {
    return new Pem("\n" + text);
  }

  public Pem plus(Pem more) {
    return new Pem(text + more.text);
  }

  /** In the file's order. */
  public List<X509Certificate> certificates() throws GeneralSecurityException {
    var factory = CertificateFactory.getInstance("X.509");
    var certificates = new ArrayList<X509Certificate>();
    for (byte[] bytes : blocks(CERTIFICATE)) {
      certificates.add(
          (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(bytes)));
    }
    return certificates;
  }

  /** The one key, which must be of the same algorithm as its certificate. */
  public PrivateKey keyOf(X509Certificate certificate) throws GeneralSecurityException {
    PublicKey its = certificate.getPublicKey();
    var keys = new ArrayList<PKCS8EncodedKeySpec>();
    blocks(KEY).forEach(key -> keys.add(new PKCS8EncodedKeySpec(key)));
    blocks("(?:RSA|EC) " + KEY).forEach(key -> keys.add(Pkcs8.wrap(key, its)));
    if (keys.size() != 1) {
      throw new GeneralSecurityException(
          "it must hold one key, unencrypted, that starts with BEGIN PRIVATE KEY, BEGIN RSA"
              + " PRIVATE KEY or BEGIN EC PRIVATE KEY");
    }
    try {
      return KeyFactory.getInstance(its.getAlgorithm()).generatePrivate(keys.get(0));
    } catch (InvalidKeySpecException other) {
      throw new GeneralSecurityException(
          "the key is damaged, or does not belong to the certificate", other);
    }
  }

  /** Never the text, which may hold a key. */
  @Override
  public String toString() {
    return "PEM of " + text.length() + " characters";
  }

  private List<byte[]> blocks(String label) {
    return Pattern.compile("-----BEGIN %s-----([^-]*)-----END %s-----".formatted(label, label))
        .matcher(text)
        .results()
        .map(block -> Base64.getMimeDecoder().decode(block.group(1)))
        .toList();
  }

  private static Pem block(String label, byte[] bytes) {
    String body = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(bytes);
    return new Pem("-----BEGIN " + label + "-----\n" + body + "\n-----END " + label + "-----\n");
  }
}
