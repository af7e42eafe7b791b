package io.tenure.core.record;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.core.wire.DecidedWrite;
import io.tenure.core.wire.Envelope;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.PreparedWrite;
import io.tenure.protocol.Limits;
import io.tenure.protocol.wire.Letter;
import java.util.List;
import org.junit.jupiter.api.Test;

class WrappedTest {
  private static final ByteString STATE = ByteString.copyFromUtf8("sword");
  private static final Wrapped WITH_LETTER =
      new Wrapped(Envelope.newBuilder().addInbox(Letter.newBuilder().setId(1)).build(), STATE);

  @Test
  void aStateWithTheVeryBytesOfAWrappedOneStaysAState() {
    ByteString lookalike = WITH_LETTER.body();
    assertThat(Wrapped.of(WITH_LETTER.wrapping(), lookalike)).isEqualTo(WITH_LETTER);

    Wrapped bare = Wrapped.bare(lookalike);
    assertThat(bare.body()).isSameAs(lookalike);
    assertThat(Wrapped.of(bare.wrapping(), bare.body())).isEqualTo(bare);
    var twice = new Wrapped(WITH_LETTER.envelope(), lookalike);
    assertThat(Wrapped.of(twice.wrapping(), twice.body())).isEqualTo(twice);
  }

  /** 0.4.0 refuses an envelope with a field that it does not know. */
  @Test
  void anExportedPartDoesNotSayThatItIsAwaited() {
    var envelope = Envelope.newBuilder().setPrepared(PreparedWrite.newBuilder().setTicket(1));
    ByteString older = envelope.build().toByteString();
    envelope.getPreparedBuilder().setAwaited(true);

    assertThat(new Wrapped(envelope.build(), STATE).exported(Head.getDefaultInstance()))
        .isEqualTo(older);
  }

  @Test
  void anEnvelopeThatNoHostCouldHaveMadeIsNotImported() {
    ByteString largest = ByteString.copyFrom(new byte[Limits.STATE_BYTES]);
    var prepared = PreparedWrite.newBuilder().setTicket(1);
    var unknownField = ByteString.copyFrom(new byte[] {15 << 3, 1});
    for (ByteString envelope :
        List.of(
            Envelope.newBuilder()
                .setDecided(DecidedWrite.newBuilder().setAllSure(true))
                .build()
                .toByteString(),
            Envelope.newBuilder()
                .setPrepared(PreparedWrite.getDefaultInstance())
                .build()
                .toByteString(),
            Envelope.newBuilder().setPrepared(prepared.setState(largest)).build().toByteString(),
            Envelope.newBuilder()
                .addInbox(Letter.newBuilder().setBody(largest))
                .build()
                .toByteString(),
            unknownField)) {
      assertThatThrownBy(() -> Wrapped.imported(envelope, STATE)).hasMessageContaining("damaged");
    }
    assertThat(Wrapped.imported(WITH_LETTER.envelope().toByteString(), largest).state().size())
        .isEqualTo(largest.size());
  }
}
