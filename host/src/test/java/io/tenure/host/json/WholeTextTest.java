package io.tenure.host.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;
import tools.jackson.core.JacksonException;

class WholeTextTest {
  private static final String HALF = "\\ud83d";
  private static final String WHOLE = HALF + "\\ude00";

  record Body(String key, List<String> ids) {}

  @Test
  void anEscapedPairIsOneCharacter() {
    assertThat(read(WHOLE, WHOLE)).isEqualTo(new Body("😀", List.of("😀")));
  }

  @Test
  void halfOfOneIsRefusedWhereverItStands() {
    assertThat(refusal(HALF, WHOLE)).startsWith("key: ").contains("surrogate");
    assertThat(refusal(WHOLE, HALF)).startsWith("ids.0: ").contains("surrogate");
  }

  @Test
  void soItIsInUtf16() {
    for (ByteOrder order : List.of(ByteOrder.BIG_ENDIAN, ByteOrder.LITTLE_ENDIAN)) {
      assertThat(readUtf16(order, "é😀").key()).isEqualTo("é😀");
      for (String half : List.of("a\ud83db", "a\ude00")) {
        assertThatThrownBy(() -> readUtf16(order, half)).hasMessageContaining("surrogate");
      }
    }
  }

  @Test
  void aTrueReplacementCharacterNeedsUtf8() {
    assertThatThrownBy(() -> readUtf16(ByteOrder.BIG_ENDIAN, "\uFFFD"))
        .hasMessageContaining("use UTF-8");

    byte[] utf8 = Json.write(new Body("\uFFFD", List.of()));
    assertThat(Json.bind(Json.BOUNDED, utf8, Body.class).key()).isEqualTo("\uFFFD");
  }

  private static Body readUtf16(ByteOrder order, String key) {
    String json = "\uFEFF{\"key\":\"%s\",\"ids\":[]}".formatted(key);
    var bytes = ByteBuffer.allocate(2 * json.length()).order(order);
    bytes.asCharBuffer().put(json);
    return Json.bind(Json.BOUNDED, bytes.array(), Body.class);
  }

  private static String refusal(String key, String id) {
    return Json.explain(catchThrowableOfType(JacksonException.class, () -> read(key, id)));
  }

  private static Body read(String key, String id) {
    String json = "{\"key\":\"%s\",\"ids\":[\"%s\"]}".formatted(key, id);
    return Json.bind(Json.BOUNDED, json.getBytes(UTF_8), Body.class);
  }
}
