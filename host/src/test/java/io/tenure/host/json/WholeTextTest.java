package io.tenure.host.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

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

  private static String refusal(String key, String id) {
    return Json.explain(catchThrowableOfType(JacksonException.class, () -> read(key, id)));
  }

  private static Body read(String key, String id) {
    String json = "{\"key\":\"%s\",\"ids\":[\"%s\"]}".formatted(key, id);
    return Json.bind(Json.BOUNDED, json.getBytes(UTF_8), Body.class);
  }
}
