package io.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FrameCodecTest {
  private static final int TAG = 0x01020304;

  /** Frames start anywhere in a buffer. */
  private static final int AT = 3;

  private static final ShardEntry ENTRY =
      ShardEntry.newBuilder()
          .setKind(ShardEntry.Kind.PUT)
          .setPosition(9)
          .setKey(ByteString.copyFromUtf8("key"))
          .setHead(ByteString.copyFromUtf8("head"))
          .setBody(ByteString.copyFromUtf8("body!"))
          .build();
  private static final Frame FRAME = new Frame(Frame.Op.APPEND, 6, 7, 8, ENTRY, false);
  private static final int FRONT = Frames.frontBytes(ENTRY);

  @ParameterizedTest
  @EnumSource(Frame.Op.class)
  void aFrameComesBackAsItWasWritten(Frame.Op op) {
    for (int kind = 0; ShardEntry.Kind.forNumber(kind) != null; kind++) {
      ShardEntry entry = ENTRY.toBuilder().setKindValue(kind).build();
      var frame = new Frame(op, -1, Long.MAX_VALUE, 1L << 40, entry, kind == 1);
      ByteBuffer bytes = encode(frame);
      assertThat(Frames.startsAt(bytes, AT, TAG)).isTrue();
      assertThat(Frames.bytesAt(bytes, AT)).isEqualTo(bytes.limit() - AT);
      assertThat(decode(bytes)).isEqualTo(frame);
    }
  }

  /** Released data has this layout, so it cannot change without a new log format. */
  @Test
  void theLayoutIsTheReleasedOne() {
    assertThat(
            HexFormat.of().formatHex(ByteString.copyFrom(encode(FRAME).position(AT)).toByteArray()))
        .isEqualTo(
            "bcfda1c9010203040000000000000006000000000000000700000000000000080000000000000009"
                + "d1a8bb960000000500000004000301006b657968656164626f647921");
  }

  @Test
  void anyFlippedBitOfTheFrontLosesTheFrameAndAnyOfTheBodyOnlyTheBody() {
    for (int bit = 0; bit < 8 * Frames.bytes(ENTRY); bit++) {
      ByteBuffer bytes = encode(FRAME);
      bytes.put(AT + bit / 8, (byte) (bytes.get(AT + bit / 8) ^ (1 << (bit % 8))));
      boolean inBody = bit / 8 >= FRONT;
      assertThat(Frames.startsAt(bytes, AT, TAG)).as("bit %d", bit).isEqualTo(inBody);
      if (inBody) {
        assertThat(decode(bytes))
            .isEqualTo(new Frame(FRAME.op(), 6, 7, 8, ENTRY.toBuilder().clearBody().build(), true));
      }
    }
  }

  @Test
  void aFrameThatIsCutShortIsNeverReadPastItsEnd() {
    for (int length = 0; length < Frames.bytes(ENTRY); length++) {
      ByteBuffer bytes = encode(FRAME).limit(AT + length);
      assertThat(Frames.startsAt(bytes, AT, TAG)).isEqualTo(length >= FRONT);
      if (length >= FRONT) {
        assertThat(Frames.body(bytes, AT)).isNull();
      }
    }
  }

  @Test
  void aSoundFrameFromAnEarlierUseOfTheFileIsNotOne() {
    assertThat(Frames.startsAt(encode(FRAME), AT, TAG + 1)).isFalse();
    assertThat(Frames.startsAt(ByteBuffer.allocate(100), 0, 0)).isFalse();
  }

  @Test
  void openingABatchKeepsTheFrameAndTellsHowManyWereUnsynced() {
    assertThat(Frames.opensBatch(encode(FRAME), AT)).isFalse();
    for (int behind = 0; behind <= Frames.MOST_BEHIND; behind++) {
      ByteBuffer bytes = encode(FRAME);
      Frames.openBatch(bytes, AT, behind);
      assertThat(Frames.startsAt(bytes, AT, TAG)).isTrue();
      assertThat(Frames.opensBatch(bytes, AT)).isTrue();
      assertThat(Frames.batchesBehind(bytes, AT)).isEqualTo(behind);
      assertThat(decode(bytes)).isEqualTo(FRAME);
    }
  }

  @Test
  void aKeyTooLongForItsFieldIsNotCutShort() {
    assertThat(decode(encode(withKeyOf(65_535)))).isEqualTo(withKeyOf(65_535));
    assertThatThrownBy(() -> encode(withKeyOf(65_536))).hasMessageContaining("65536");
  }

  private static Frame withKeyOf(int bytes) {
    ByteString key = ByteString.copyFrom(new byte[bytes]);
    return Frame.loose(Frame.Op.MOVED, 1, ENTRY.toBuilder().setKey(key).build());
  }

  private static ByteBuffer encode(Frame frame) {
    var out = ByteBuffer.allocate(AT + Frames.bytes(frame.entry())).position(AT);
    Frames.encode(frame, TAG, out);
    return out.flip();
  }

  private static Frame decode(ByteBuffer bytes) {
    return Frames.decode(bytes, AT, Frames.body(bytes, AT));
  }
}
