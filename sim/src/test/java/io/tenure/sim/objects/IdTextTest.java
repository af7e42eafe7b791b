package io.tenure.sim.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.catalog.Restorer;
import io.tenure.protocol.wire.ErrorCode;
import org.junit.jupiter.api.Test;

/** Protobuf sends half of a surrogate pair as a question mark. */
class IdTextTest {
  private static final String WHOLE = "ann" + Character.toString(0x1F5E1);
  private static final String CUT_SHORT = WHOLE.substring(0, 4);

  private final Stage stage = Stage.of("a");

  @Test
  void theClientRefusesANameThatIsCutShortInAnEmoji() {
    stage.put("a", "inventory", WHOLE, "sword");
    stage.put("a", "inventory", "ann?", "shield");

    assertThat(stage.refusal(stage.client("a").activate("inventory", CUT_SHORT, Claim.FAIL)))
        .isEqualTo(ErrorCode.INVALID);
  }

  @Test
  void soDoesAnImport() {
    Restorer restorer = stage.group.node("a").objects().restorer();

    assertThatThrownBy(() -> restorer.restore("inventory", null, CUT_SHORT, 1, ByteString.EMPTY))
        .hasMessageContaining("surrogate");
  }
}
