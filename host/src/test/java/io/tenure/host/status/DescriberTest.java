package io.tenure.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.core.port.Release;
import io.tenure.host.status.Describer.Inside;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class DescriberTest {
  @Test
  void underAnOldLeaderItsReleaseAndThisHostsAreStillKnown() {
    List<Member> hosts =
        Stream.of("h1", "h2", "h3")
            .map(name -> new Member(name, name, true, Map.of(), true, null))
            .toList();
    var told = new ClusterController.Status(true, "h1", List.of(), 3, hosts, null);

    Inside shown =
        Describer.withKnownReleases(
            new Inside(told, null, List.of(), List.of()), "h2", Release.V0_3_1);

    assertThat(shown.controller().hosts())
        .extracting(Member::release)
        .containsExactly("0.2.0", "0.3.1", null);
  }
}
