package io.tenure.core.config.change;

import static io.tenure.core.config.change.Globe.CLUSTER;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.wire.ListChain;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** No name can be created without the directory, so it counts toward what operators are told. */
class DirectoryExposureTest {
  @Test
  void noClassIsProtectedWhileTheDirectoryIsInOneCluster() {
    var globe = new Globe("a");
    globe.add("bc");
    drainClasses(globe);
    assertThat(unprotected(globe)).containsExactly("trade");
    globe.drainEverything();
    assertThat(unprotected(globe)).isEmpty();
  }

  @Test
  void eitherOfTwoKeepersCanPassTheDirectoryOn() {
    var globe = new Globe("ab");
    globe.add("c");
    drainClasses(globe);
    assertThat(unprotected(globe)).isEmpty();
  }

  @Test
  void aLargeGroupsDirectoryOutlivesAClusterWhileAnotherIsRetiredDark() {
    var globe = new Globe("abcdefgh");
    globe.dark.add("c");
    globe.retire("c");
    assertThat(NextConfiguration.newlyStranded(globe.now, globe))
        .noneMatch(what -> what.contains("directory"));
    drainClasses(globe);
    assertThat(new Handovers(globe.now, globe).unfinished()).isNotEmpty();
    assertThat(unprotected(globe)).isEmpty();
  }

  @Test
  void aRetirementThatStrandsTheDirectorySaysSo() {
    var globe = new Globe("a");
    globe.add("bc");
    drainClasses(globe);
    assertThat(globe.lists(CLUSTER, 1)).contains("abc");
    globe.dark.add("a");
    assertThatThrownBy(() -> globe.apply(new ConfigChange.Retire(List.of("a"), false, null)))
        .hasMessageContaining("new names in 16 of the 16 directory slots, until a returns");

    globe.retire("a");
    globe.add("d");
    assertThat(NextConfiguration.newlyStranded(globe.now, globe)).isEmpty();
  }

  @Test
  void alsoIfThatClusterOnceGaveUpPartOfIt() {
    var globe = new Globe("a");
    var lost = new TreeMap<>(Map.of(ChainId.DIRECTORY, List.of(0)));
    globe.apply(new ConfigChange.GiveUp("a", globe.identify("a"), 2, lost));
    globe.drainEverything();
    globe.add("bc");
    drainClasses(globe);
    globe.dark.add("a");

    assertThatThrownBy(() -> globe.apply(new ConfigChange.Retire(List.of("a"), false, null)))
        .hasMessageContaining("new names in 16 of the 16 directory slots, until a returns");
  }

  @Test
  void andOfObjectsThatAnEarlierSeatOfItHasYetToHandOver() {
    var globe = new Globe("abc");
    var lost = new TreeMap<>(Map.of(Globe.RACK, List.of(0)));
    globe.apply(new ConfigChange.GiveUp("a", globe.identify("a"), 2, lost));
    globe.dark.add("a");

    assertThatThrownBy(() -> globe.apply(new ConfigChange.Retire(List.of("a"), false, null)))
        .hasMessageContaining("the inventory objects held by a, until a returns");
  }

  private static List<String> unprotected(Globe globe) {
    return new Handovers(globe.now, globe).unprotected();
  }

  private static void drainClasses(Globe globe) {
    for (Handovers.Unfinished each : new Handovers(globe.now, globe).unfinished()) {
      ListChain chain = each.chain();
      if (!ChainId.isDirectory(chain)) {
        for (int member : each.list().getMembersList()) {
          globe.drain(chain.getTable(), chain.getSubject(), each.list().getIndex(), member, false);
        }
      }
    }
  }
}
