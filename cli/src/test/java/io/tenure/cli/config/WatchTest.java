package io.tenure.cli.config;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.config.GroupStatus;
import java.util.List;
import org.junit.jupiter.api.Test;

class WatchTest {
  private static final GroupStatus.Handover MOVING = handover(List.of());
  private static final GroupStatus.Handover STRANDED = handover(List.of("jpn"));

  @Test
  void itWaitsForSettlingAndForEveryHandoverThatCanGoOn() {
    assertThat(Watch.done(status(true), 3)).as("the host has yet to hear of it").isFalse();
    assertThat(Watch.done(status(false), 2)).isFalse();
    assertThat(Watch.done(status(false), 1)).as("a later version implies it").isTrue();
    assertThat(Watch.done(status(true, MOVING, STRANDED), 2)).isFalse();
    assertThat(Watch.done(status(true, STRANDED), 2)).isTrue();
  }

  @Test
  void itSaysWhoLagsAndWhatIsStranded() {
    assertThat(Watch.progress(status(false, MOVING)))
        .isEqualTo(
            "version 2 is on 3 of 4 hosts; not settled, waiting for use/h4; unfinished lists: 1");
    assertThat(Watch.conclusions(status(true, STRANDED)))
        .containsExactly("stranded until jpn returns: mail", "aus is safe to switch off");
  }

  private static GroupStatus status(boolean settled, GroupStatus.Handover... unfinished) {
    List<GroupStatus.Handover> lists = List.of(unfinished);
    return new GroupStatus(
        2,
        settled,
        List.of(new GroupStatus.Cluster("use", "joined", false, 2, 4, 3, 1L, List.of())),
        settled ? List.of() : List.of("use/h4"),
        lists,
        lists.stream().filter(STRANDED::equals).toList(),
        List.of(),
        List.of(),
        List.of("aus"));
  }

  private static GroupStatus.Handover handover(List<String> waitsFor) {
    return new GroupStatus.Handover("mail", "mail", 3, List.of("jpn"), List.of("use"), waitsFor);
  }
}
