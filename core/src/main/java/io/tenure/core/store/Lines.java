package io.tenure.core.store;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;

/** Numbers for a frame, as a {@code CodedInputStream} reads them, in a buffer that is kept. */
final class Lines {
  private static final int MOST_NUMBER_BYTES = 10;

  private byte[] bytes = new byte[0];
  private int size;

  Lines unsigned(long number) {
    reserve();
    long rest = number;
    for (; (rest & ~0x7fL) != 0; rest >>>= 7) {
      bytes[size++] = (byte) (rest | 0x80);
    }
    bytes[size++] = (byte) rest;
    return this;
  }

  Lines signed(long number) {
    return unsigned(CodedOutputStream.encodeZigZag64(number));
  }

  Lines fixed(long number) {
    reserve();
    Parity.WORDS.set(bytes, size, number);
    size += Long.BYTES;
    return this;
  }

  /** All since the last call. They are good until the next is added. */
  ByteString take() {
    ByteString taken = UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    size = 0;
    return taken;
  }

  private void reserve() {
    if (bytes.length - size < MOST_NUMBER_BYTES) {
      bytes = Arrays.copyOf(bytes, 2 * size + MOST_NUMBER_BYTES);
    }
  }
}
