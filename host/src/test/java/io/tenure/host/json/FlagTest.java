package io.tenure.host.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JacksonException;

class FlagTest {
  record Body(boolean acceptLoss, @Nullable Boolean force) {}

  @ParameterizedTest
  @CsvSource({"acceptLoss, 2", "force, -1", "acceptLoss, 0.5", "force, \"yes\""})
  void otherValuesAreRefused(String key, String value) {
    var refusal =
        catchThrowableOfType(
            JacksonException.class, () -> read("{'%s': %s}".formatted(key, value)));

    assertThat(refusal).extracting(Json::explain).isEqualTo(key + ": expected true or false");
  }

  @Test
  void oneAndZeroAreTrueAndFalse() {
    assertThat(read("{'acceptLoss': 1, 'force': 0}")).isEqualTo(new Body(true, false));
    assertThat(read("{'acceptLoss': false, 'force': 'true'}")).isEqualTo(new Body(false, true));
    assertThat(read("{'acceptLoss': null}")).isEqualTo(read("{}")).isEqualTo(new Body(false, null));
  }

  private static Body read(String json) {
    return Json.BOUNDED.readValue(json.replace('\'', '"'), Body.class);
  }
}
