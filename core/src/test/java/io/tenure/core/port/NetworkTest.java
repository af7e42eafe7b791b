package io.tenure.core.port;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import org.junit.jupiter.api.Test;

class NetworkTest {
  @Test
  void aRenamedMessageKeepsItsReleasedTypeId() {
    assertThat(Network.typeId(ClusterRequest.getDefaultInstance())).isEqualTo(346905400);
    assertThat(Network.typeId(ClusterAnswer.getDefaultInstance())).isEqualTo(-558498179);
  }
}
