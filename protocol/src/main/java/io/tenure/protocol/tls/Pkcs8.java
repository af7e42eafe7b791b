package io.tenure.protocol.tls;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.security.PublicKey;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Arrays;

/** The JDK reads a private key only as PKCS #8, and the client may depend on nothing else. */
final class Pkcs8 {
  private static final byte OCTET_STRING = 0x04;
  private static final byte SEQUENCE = 0x30;
  private static final int LONG_LENGTH = 0x80;
  private static final byte[] VERSION = {0x02, 0x01, 0x00};

  private Pkcs8() {}

  /** Puts a PKCS #1 or SEC 1 key behind its algorithm, which is its public key's first field. */
  static PKCS8EncodedKeySpec wrap(byte[] key, PublicKey its) {
    byte[] info = its.getEncoded();
    int start = 2 + (info[1] < 0 ? info[1] & (LONG_LENGTH - 1) : 0);
    byte[] algorithm = Arrays.copyOfRange(info, start, start + 2 + (info[start + 1] & 0xff));
    return new PKCS8EncodedKeySpec(der(SEQUENCE, VERSION, algorithm, der(OCTET_STRING, key)));
  }

  private static byte[] der(byte tag, byte[]... parts) {
    var content = new ByteArrayOutputStream();
    Arrays.stream(parts).forEach(content::writeBytes);
    int length = content.size();
    int lengthBytes = length < LONG_LENGTH ? 0 : 4 - Integer.numberOfLeadingZeros(length) / 8;
    return ByteBuffer.allocate(2 + lengthBytes + length)
        .put(tag)
        .put((byte) (lengthBytes == 0 ? length : LONG_LENGTH | lengthBytes))
        .put(ByteBuffer.allocate(4).putInt(length).array(), 4 - lengthBytes, lengthBytes)
        .put(content.toByteArray())
        .array();
  }
}
