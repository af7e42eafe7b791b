package io.tenure.host.net;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import io.tenure.core.wire.RelayedPacket;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.Cipher;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import org.jspecify.annotations.Nullable;

/**
 * Encrypts what is relayed by a host that may not have states, with or without TLS. The two ends
 * learn each other's keys from the probes that open a bypass and keep it open, which have no body.
 * Any thread may call this.
 *
 * <p>This keeps states from a host that behaves. One that does not could as well ask for them.
 */
final class Ciphers {
  private static final int NONCE_BYTES = 12;
  private static final int TAG_BYTES = 16;

  private record Known(ByteString publicKey, SecretKey agreed) {}

  private final SecureRandom random = new SecureRandom();
  private final Map<String, Known> byAddress = new ConcurrentHashMap<>();
  private final ProcessKey own = new ProcessKey();

  /** Null if it has a body, and its receiver's key is not known yet. */
  @Nullable RelayedPacket hide(RelayedPacket envelope) {
    var hidden = envelope.toBuilder().setPublicKey(own.publicKey());
    if (envelope.getBody().isEmpty()) {
      return hidden.build();
    }
    Known receiver = byAddress.get(envelope.getTo());
    if (receiver == null) {
      return null;
    }
    var nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    // No message begins so, and an older host that has taken the address cannot mistake it for one.
    nonce[0] = 0;
    try {
      ByteString text = apply(Cipher.ENCRYPT_MODE, receiver.agreed(), nonce, envelope.getBody());
      return hidden.setBody(ByteString.copyFrom(nonce).concat(text)).build();
    } catch (GeneralSecurityException inEveryJdk) {
      throw new IllegalStateException(inEveryJdk);
    }
  }

  RelayedPacket reveal(RelayedPacket envelope) throws InvalidProtocolBufferException {
    ByteString body = envelope.getBody();
    try {
      SecretKey key = keyOfSender(envelope);
      if (body.isEmpty()) {
        return envelope;
      }
      if (body.size() < NONCE_BYTES + TAG_BYTES) {
        throw new InvalidProtocolBufferException("it is relayed, and cut short");
      }
      byte[] nonce = body.substring(0, NONCE_BYTES).toByteArray();
      ByteString plain = apply(Cipher.DECRYPT_MODE, key, nonce, body.substring(NONCE_BYTES));
      return envelope.toBuilder().setBody(plain).build();
    } catch (GeneralSecurityException unreadable) {
      throw new InvalidProtocolBufferException(
          "it is relayed, and was not encrypted for this process");
    }
  }

  private SecretKey keyOfSender(RelayedPacket envelope) throws GeneralSecurityException {
    String address = envelope.getFrom().getAddress();
    Known sender = byAddress.get(address);
    if (sender == null || !sender.publicKey().equals(envelope.getPublicKey())) {
      sender = new Known(envelope.getPublicKey(), own.agree(envelope.getPublicKey(), "AES"));
      byAddress.put(address, sender);
    }
    return sender.agreed();
  }

  private static ByteString apply(int mode, SecretKey key, byte[] nonce, ByteString text)
      throws GeneralSecurityException {
    var cipher = Cipher.getInstance("AES/GCM/NoPadding");
    cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
    return UnsafeByteOperations.unsafeWrap(cipher.doFinal(text.toByteArray()));
  }
}
