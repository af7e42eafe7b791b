package io.tenure.core.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.ShardEntry;
import java.nio.ByteBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FramesTest {
  private static final int AT = 3;
  private static final ShardEntry ENTRY =
      ShardEntry.newBuilder()
          .setPosition(9)
          .setKey(ByteString.copyFromUtf8("key"))
          .setHead(ByteString.copyFromUtf8("head"))
          .setBody(ByteString.copyFromUtf8("body!"))
          .build();

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anEntryComesBackFromAnyBuffer(boolean direct) {
    ByteBuffer out = direct ? ByteBuffer.allocateDirect(200) : ByteBuffer.allocate(200);
    ShardEntry lost = ENTRY.toBuilder().clearBody().setBodyLost(true).build();
    Frames.put(
        out.position(AT), 6, 9, ENTRY.getKind(), ENTRY.getKey(), ENTRY.getHead(), ENTRY.getBody());
    Frames.put(out, 7, lost);
    int second = AT + Frames.bytesAt(out.flip(), AT);

    assertThat(Frames.isSound(out, AT) && Frames.isSound(out, second)).isTrue();
    assertThat(Frames.entry(out, AT)).isEqualTo(ENTRY);
    assertThat(Frames.entry(out, second)).isEqualTo(lost);
    assertThat(Frames.shard(out, second)).isEqualTo(7);
  }

  @Test
  void oneWithAWrongBitOrAMissingByteIsNotSound() {
    for (int bit = 0; bit < 8 * Frames.bytes(ENTRY); bit++) {
      var out = ByteBuffer.allocate(Frames.bytes(ENTRY));
      Frames.put(out, 6, ENTRY);
      assertThat(Frames.isSound(out.slice(0, bit / 8), 0)).isFalse();
      out.put(bit / 8, (byte) (out.get(bit / 8) ^ (1 << (bit % 8))));
      assertThat(Frames.isSound(out, 0)).as("bit %d", bit).isFalse();
    }
  }

  @Test
  void norIsAFrameThatIsNoEntry() {
    var out = ByteBuffer.allocate(Frames.bytes(ENTRY));
    Frames.encode(Frame.loose(Frame.Op.DROP, 6, ENTRY), 0, out);

    assertThat(Frames.isSound(out, 0)).isFalse();
  }
}
