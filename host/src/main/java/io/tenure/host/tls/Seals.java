package io.tenure.host.tls;

import com.google.protobuf.ByteString;
import io.tenure.core.port.Address;
import io.tenure.core.port.Network;
import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Relays;
import io.tenure.core.wire.Introduction;
import io.tenure.core.wire.LinkHello;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.tls.Credentials;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Signer;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.MessageDigest;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.X509EncodedKeySpec;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import javax.crypto.KeyAgreement;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Proves who wrote a packet that a third host passes on. A signature on each would take too long,
 * so the two ends agree on a key, by the probe and its answer with which every bypass begins. Any
 * thread may call this.
 */
final class Seals {
  private static final String AGREEMENT = "X25519";
  private static final String MAC = "HmacSHA256";
  private static final ByteString PURPOSE = ByteString.copyFromUtf8("Tenure introduction\0");
  private static final int PROBE = Network.typeId(PathProbe.getDefaultInstance());

  private record Own(Credentials reading, Introduction introduction) {}

  private record Known(Peer peer, Introduction introduction, Holder holder, SecretKey key) {}

  private final CertificateFile file;
  private final Predicate<Holder> isShutOut;
  private final KeyPair pair;
  private final Map<Address, Known> known = new ConcurrentHashMap<>();
  private volatile @Nullable Own own;

  Seals(CertificateFile file, Predicate<Holder> isShutOut) {
    this.file = file;
    this.isShutOut = isShutOut;
    try {
      pair = KeyPairGenerator.getInstance(AGREEMENT).generateKeyPair();
    } catch (GeneralSecurityException inEveryJdk) {
      throw new IllegalStateException(inEveryJdk);
    }
  }

  RelayedPacket seal(RelayedPacket envelope) {
    try {
      var sealed = envelope.toBuilder().setIntroduction(introduce(envelope.getFrom()));
      Known receiver = known.get(new Address(envelope.getTo()));
      if (receiver != null) {
        sealed.setMac(ByteString.copyFrom(mac(receiver.key(), sealed.build())));
      }
      return sealed.build();
    } catch (GeneralSecurityException triedAsTheFileWasRead) {
      throw new IllegalStateException(triedAsTheFileWasRead);
    }
  }

  /** A probe needs no MAC: its sender may not have the key yet, and it is only echoed. */
  boolean verify(RelayedPacket envelope) {
    try {
      Known sender = senderOf(envelope);
      return !isShutOut.test(sender.holder())
          && ((envelope.getTypeId() == PROBE && envelope.getCall() > 0)
              || MessageDigest.isEqual(
                  mac(sender.key(), envelope), envelope.getMac().toByteArray()));
    } catch (GeneralSecurityException unproved) {
      return false;
    }
  }

  private Introduction introduce(LinkHello self) throws GeneralSecurityException {
    Credentials reading = file.current();
    Own made = own;
    if (made == null || !made.reading().equals(reading)) {
      ByteString key = ByteString.copyFrom(pair.getPublic().getEncoded());
      var introduction =
          Introduction.newBuilder()
              .setCertificate(ByteString.copyFrom(reading.certificate().getEncoded()))
              .setPublicKey(key)
              .setSignature(ByteString.copyFrom(reading.signer().sign(signedPart(self, key))));
      for (X509Certificate authority : reading.intermediates()) {
        introduction.addIntermediates(ByteString.copyFrom(authority.getEncoded()));
      }
      made = new Own(reading, introduction.build());
      own = made;
    }
    return made.introduction();
  }

  private Known senderOf(RelayedPacket envelope) throws GeneralSecurityException {
    Peer peer = Relays.sender(envelope);
    Introduction shown = envelope.getIntroduction();
    Credentials reading = file.current();
    Known sender = known.get(peer.address());
    if (sender != null
        && sender.peer().equals(peer)
        && sender.introduction().equals(shown)
        && sender.holder().isStillTrusted(reading)) {
      return sender;
    }
    X509Certificate certificate = parse(shown.getCertificate());
    var chain = new ArrayList<>(List.of(certificate));
    for (ByteString authority : shown.getIntermediatesList()) {
      chain.add(parse(authority));
    }
    Holder holder = Holder.checked(chain, reading);
    byte[] signed = signedPart(envelope.getFrom(), shown.getPublicKey());
    if (holder.identity().kind() != Identity.Kind.HOST
        || !holder.names().allow(peer)
        || !Signer.verify(certificate, signed, shown.getSignature().toByteArray())) {
      throw new SignatureException("the introduction is not from " + peer);
    }
    sender = new Known(peer, shown, holder, agree(shown.getPublicKey()));
    known.put(peer.address(), sender);
    return sender;
  }

  private static X509Certificate parse(ByteString encoded) throws GeneralSecurityException {
    return (X509Certificate)
        CertificateFactory.getInstance("X.509").generateCertificate(encoded.newInput());
  }

  private SecretKey agree(ByteString publicKey) throws GeneralSecurityException {
    var encoded = new X509EncodedKeySpec(publicKey.toByteArray());
    var agreement = KeyAgreement.getInstance(AGREEMENT);
    agreement.init(pair.getPrivate());
    agreement.doPhase(KeyFactory.getInstance(AGREEMENT).generatePublic(encoded), true);
    return new SecretKeySpec(
        MessageDigest.getInstance("SHA-256").digest(agreement.generateSecret()), MAC);
  }

  private static byte[] signedPart(LinkHello sender, ByteString publicKey) {
    return PURPOSE.concat(publicKey).concat(sender.toByteString()).toByteArray();
  }

  private static byte[] mac(SecretKey key, RelayedPacket envelope) throws GeneralSecurityException {
    var mac = Mac.getInstance(MAC);
    mac.init(key);
    return mac.doFinal(envelope.toBuilder().clearPassedOn().clearMac().build().toByteArray());
  }
}
