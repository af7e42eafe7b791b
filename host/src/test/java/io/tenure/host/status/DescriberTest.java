package io.tenure.host.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.controller.ClusterController;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.host.status.Describer.Inside;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class DescriberTest {
  @Test
  void underAnOldLeaderEachHostThatAnswersShowsItsRelease() {
    Map<String, String> learned =
        Map.of(
            "h1", told(null, null).releaseOfItsHost(),
            "h2", told("0.2.0", null).releaseOfItsHost(),
            "h3", told("0.2.0", "0.3.1").releaseOfItsHost());

    Inside shown =
        Describer.withReleases(new Inside(told(null, null), null, List.of(), List.of()), learned);

    assertThat(shown.controller().hosts())
        .extracting(Member::release)
        .containsExactly("0.2.0", "0.3.0", "0.3.1", null);
  }

  private static ClusterController.Status told(@Nullable String ofMembers, @Nullable String own) {
    List<Member> hosts =
        Stream.of("h1", "h2", "h3", "h4")
            .map(name -> new Member(name, name, true, Map.of(), true, ofMembers))
            .toList();
    return new ClusterController.Status(true, "h1", List.of(), 3, hosts, null, own);
  }
}
