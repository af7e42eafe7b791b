package io.tenure.core.config.change;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.wire.KeeperList;
import java.util.List;
import java.util.function.ObjIntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Tries every change between lists of six clusters. A set of clusters is a mask of bits. */
class PlacesTest {
  private static final int SETS = 1 << 6;

  @Test
  void whereNewcomersSufficeEveryLaterMajorityKnowsADecidedName() {
    forEveryChange(
        (places, knowers) -> {
          if (places.newcomersSuffice()) {
            assertEveryMajorityKnows(places, knowers, places.newcomers().size());
          }
        });
  }

  @Test
  void soItDoesWhereLeaversSufficeAndEachTellsOneNewcomer() {
    forEveryChange(
        (places, knowers) -> {
          if (places.leaversSuffice()) {
            assertEveryMajorityKnows(places, knowers, among(places.leavers(), knowers));
          }
        });
  }

  @Test
  void anExchangeOfOneKeeperIsShippedByTheLeaverAlone() {
    var places = new Places(list(0b011111), list(0b111110));
    assertThat(places.leaversSuffice()).isTrue();
    assertThat(places.leavers()).containsExactly(0);
    assertThat(places.newcomers()).containsExactly(5);
  }

  private static void assertEveryMajorityKnows(Places places, int knowers, int toldNewcomers) {
    List<Integer> later = places.to().getMembersList();
    int ignorant = later.size() - among(later, knowers) - toldNewcomers;
    assertThat(ignorant).as("%s, known to %d", places, knowers).isLessThan(later.size() / 2 + 1);
  }

  /** With each set of knowers that meets every majority of the earlier list. */
  private static void forEveryChange(ObjIntConsumer<Places> check) {
    for (int from = 1; from < SETS; from++) {
      for (int to = 1; to < SETS; to++) {
        var places = new Places(list(from), list(to));
        for (int knowers = from; knowers > 0; knowers = (knowers - 1) & from) {
          if (Integer.bitCount(from & ~knowers) <= Integer.bitCount(from) / 2) {
            check.accept(places, knowers);
          }
        }
      }
    }
  }

  private static int among(List<Integer> members, int set) {
    return (int) members.stream().filter(member -> (set >> member & 1) == 1).count();
  }

  private static KeeperList list(int set) {
    List<Integer> members = IntStream.range(0, 6).filter(n -> (set >> n & 1) == 1).boxed().toList();
    return KeeperList.newBuilder().addAllMembers(members).build();
  }
}
