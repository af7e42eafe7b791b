package io.tenure.host.net;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.spec.X509EncodedKeySpec;
import javax.crypto.KeyAgreement;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** A pair of keys that is never stored, by which two processes agree on a secret one. */
public final class ProcessKey {
  private static final String AGREEMENT = "X25519";

  private final KeyPair pair;

  public ProcessKey() {
    try {
      pair = KeyPairGenerator.getInstance(AGREEMENT).generateKeyPair();
    } catch (GeneralSecurityException inEveryJdk) {
      throw new IllegalStateException(inEveryJdk);
    }
  }

  public ByteString publicKey() {
    return ByteString.copyFrom(pair.getPublic().getEncoded());
  }

  public SecretKey agree(ByteString theirs, String algorithm) throws GeneralSecurityException {
    var encoded = new X509EncodedKeySpec(theirs.toByteArray());
    var agreement = KeyAgreement.getInstance(AGREEMENT);
    agreement.init(pair.getPrivate());
    agreement.doPhase(KeyFactory.getInstance(AGREEMENT).generatePublic(encoded), true);
    return new SecretKeySpec(
        MessageDigest.getInstance("SHA-256").digest(agreement.generateSecret()), algorithm);
  }
}
