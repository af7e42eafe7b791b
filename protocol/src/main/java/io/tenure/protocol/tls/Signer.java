package io.tenure.protocol.tls;

import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.cert.X509Certificate;

/** Signs with a key that it never shows. */
public final class Signer {
  private final PrivateKey key;

  Signer(PrivateKey key) {
    this.key = key;
  }

  public byte[] sign(byte[] content) throws GeneralSecurityException {
    Signature signature = signatureFor(key);
    signature.initSign(key);
    signature.update(content);
    return signature.sign();
  }

  /** Whether the certificate's key signed the content. */
  public static boolean verify(X509Certificate certificate, byte[] content, byte[] signed)
      throws GeneralSecurityException {
    Signature signature = signatureFor(certificate.getPublicKey());
    signature.initVerify(certificate.getPublicKey());
    signature.update(content);
    return signature.verify(signed);
  }

  private static Signature signatureFor(Key key) throws GeneralSecurityException {
    return Signature.getInstance(
        switch (key.getAlgorithm()) {
          case "EC" -> "SHA256withECDSA";
          case "RSA" -> "SHA256withRSA";
          default -> key.getAlgorithm();
        });
  }
}
