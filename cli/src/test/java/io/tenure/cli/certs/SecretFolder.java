package io.tenure.cli.certs;

import io.tenure.protocol.tls.Pem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;

/** Writes a secret as Kubernetes mounts it, with the key as cert-manager encodes it. */
public final class SecretFolder {
  private SecretFolder() {}

  /** Swaps the folder's contents for those of a file from {@code tenure certs}. */
  public static Path mount(Path folder, Pem file) throws IOException, GeneralSecurityException {
    List<X509Certificate> chain = file.certificates();
    Path version = Files.createTempDirectory(Files.createDirectories(folder), "..");
    Files.writeString(version.resolve("tls.key"), traditional(file.keyOf(chain.getFirst())).text());
    Files.writeString(version.resolve("tls.crt"), Pem.of(chain.getFirst()).text().strip());
    Files.writeString(version.resolve("ca.crt"), Pem.of(chain.getLast()).text());
    Path next = Files.createSymbolicLink(folder.resolve("..data_tmp"), version.getFileName());
    Files.move(next, folder.resolve("..data"), StandardCopyOption.ATOMIC_MOVE);
    for (String name : List.of("tls.key", "tls.crt", "ca.crt")) {
      if (!Files.isSymbolicLink(folder.resolve(name))) {
        Files.createSymbolicLink(folder.resolve(name), Path.of("..data", name));
      }
    }
    return folder;
  }

  /** PKCS #1 for RSA, and SEC 1 for a curve. */
  static Pem traditional(PrivateKey key) throws IOException {
    PrivateKeyInfo info = PrivateKeyInfo.getInstance(key.getEncoded());
    byte[] bytes = info.parsePrivateKey().toASN1Primitive().getEncoded();
    if (key.getAlgorithm().equals("EC")) {
      var bare = ECPrivateKey.getInstance(bytes);
      var curve = info.getPrivateKeyAlgorithm().getParameters();
      bytes = new ECPrivateKey(256, bare.getKey(), curve).getEncoded();
    }
    return new Pem(
        "-----BEGIN %1$s PRIVATE KEY-----\n%2$s\n-----END %1$s PRIVATE KEY-----\n"
            .formatted(key.getAlgorithm(), Base64.getMimeEncoder().encodeToString(bytes)));
  }
}
