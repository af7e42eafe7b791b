package io.tenure.core.config.change;

import static org.assertj.core.api.Assertions.assertThatNoException;

import io.tenure.core.wire.Configuration;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class ErasTest {
  @Test
  @ExpectedToFail(
      value = "eras-run-out: an epoch has nine bits for the era",
      withExceptions = AssertionError.class)
  void aGroupCanAlwaysRecoverOnceMore() {
    var worn = Configuration.newBuilder().setEra(511);

    assertThatNoException().isThrownBy(() -> Abandonment.beginEra(worn));
  }
}
