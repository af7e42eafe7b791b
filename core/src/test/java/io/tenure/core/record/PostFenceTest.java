package io.tenure.core.record;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.Configuration;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PostFenceTest {
  private static final int VERSIONS = 100_000;

  @ParameterizedTest
  @ValueSource(longs = {1, -7, Long.MIN_VALUE})
  void noTwoConfigurationsOfAGroupBeginTheSameLife(long group) {
    var configuration = Configuration.newBuilder().setGroup(group);

    LongStream lives =
        LongStream.rangeClosed(1, VERSIONS)
            .map(
                version -> PostFence.afterALoss(configuration.setVersion(version).build()).stored())
            .map(stored -> PostFence.of(stored).life());

    assertThat(lives.filter(life -> life > 0).distinct().count()).isEqualTo(VERSIONS);
  }
}
