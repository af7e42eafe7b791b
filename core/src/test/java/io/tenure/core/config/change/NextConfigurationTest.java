package io.tenure.core.config.change;

import static io.tenure.core.config.change.Globe.CLUSTER;
import static io.tenure.core.config.change.Globe.INVENTORY;
import static io.tenure.core.config.change.Globe.RACK;
import static io.tenure.core.config.change.Globe.TRADE;
import static io.tenure.core.config.change.Globe.names;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.KeeperList;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Seat;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NextConfigurationTest {
  @Test
  void aSeatsListIsItsClusterAndForSurviveClusterTheTwoNearest() {
    var globe = new Globe("abdh");
    assertThat(globe.lists(RACK, 3)).containsExactly("d");
    assertThat(globe.lists(CLUSTER, 3)).containsExactly("dba");
    assertThat(globe.lists(CLUSTER, 4)).containsExactly("hdb");
  }

  @Test
  void everyRegionIsNearACopyOfEverySlotAndTheLoadIsShared() {
    var globe = new Globe("abcdefghijklmn");
    List<String> slots =
        IntStream.range(0, DirectorySlots.COUNT)
            .mapToObj(s -> globe.lists(0, s).getLast())
            .toList();
    for (char region = 'a'; region <= 'n'; region++) {
      int here = region;
      assertThat(slots.stream().filter(slot -> slot.indexOf(here) >= 0)).hasSizeBetween(2, 8);
      assertThat(slots)
          .allMatch(
              slot -> slot.length() == 5 && slot.chars().anyMatch(c -> Math.abs(c - here) <= 3));
    }
  }

  @Test
  void anAddedClusterTakesOnePlaceInSomeSlotsAndEveryRegionStaysNearACopy() {
    var globe = new Globe("abcdefhijklmn");
    globe.add("g");
    List<List<String>> slots =
        IntStream.range(0, DirectorySlots.COUNT).mapToObj(s -> globe.lists(0, s)).toList();

    assertThat(slots)
        .filteredOn(lists -> lists.size() > 1)
        .hasSize(5 * DirectorySlots.COUNT / 14)
        .allMatch(
            lists -> lists.getLast().replaceAll("[" + lists.getFirst() + "]", "").equals("g"));
    for (char region = 'a'; region <= 'n'; region++) {
      int here = region;
      assertThat(slots)
          .allMatch(lists -> lists.getLast().chars().anyMatch(c -> Math.abs(c - here) <= 4));
    }
  }

  @Test
  void aSlotIsChangedInPlaceOnlyOnceAllHostsCanAndItsOldChangesAreFinished() {
    var globe = new Globe("abc");
    globe.now = globe.now.toBuilder().clearUpgradedVersion().build();
    globe.upgraded = false;
    globe.add("d");
    globe.upgraded = true;
    globe.add("e");
    assertThat(globe.chain(0, 0).getListsList()).noneMatch(Places::isInPlace);

    globe.drainEverything();
    globe.retire("a");
    assertThat(globe.chain(0, 0).getListsList()).extracting(Places::keyIndex).containsExactly(2, 2);
  }

  @Test
  void aSmallRemoteClusterKeepsFewSlots() {
    var globe = new Globe("abcdefghijklmz", letter -> letter == 'z' ? 20 : 200);
    assertThat(IntStream.range(0, DirectorySlots.COUNT).mapToObj(s -> globe.lists(0, s).getLast()))
        .allMatch(slot -> slot.length() == 5)
        .filteredOn(slot -> slot.contains("z"))
        .hasSize(1);
  }

  @Test
  void addingToALargeGroupChangesNoListOfAClass() {
    var globe = new Globe("acegi");
    Configuration before = globe.now;
    globe.add("b");
    assertThat(globe.now.getChainsList())
        .containsAll(
            before.getChainsList().stream().filter(chain -> !ChainId.isDirectory(chain)).toList());
    assertThat(globe.lists(CLUSTER, 6)).containsExactly("bac");
  }

  @Test
  void aSmallGroupGainsStandbysAndKeepersAsItGrows() {
    var globe = new Globe("a");
    globe.add("bc");
    assertThat(globe.lists(CLUSTER, 1)).containsExactly("a", "abc");
    assertThat(globe.lists(0, 0)).containsExactly("a", "abc");
    assertThat(globe.chain(CLUSTER, 1).getLists(1).getHolderSince()).isZero();
    assertThat(new Handovers(globe.now, globe).unprotected()).containsExactly("trade");
    globe.drainEverything();
    assertThat(new Handovers(globe.now, globe).unprotected()).isEmpty();
  }

  @Test
  void retiringHandsItsListsToTheNearestAndReplacesItElsewhere() {
    var globe = new Globe("abcefgh");
    Configuration before = globe.now;
    globe.retire("c");
    assertThat(globe.lists(RACK, 3)).containsExactly("c", "b");
    assertThat(globe.lists(CLUSTER, 3)).containsExactly("cba", "bae");
    assertThat(globe.chain(CLUSTER, 3).getLists(1).getHolderSince()).isEqualTo(1);
    assertThat(globe.lists(CLUSTER, 1)).containsExactly("abc", "abe");
    for (var chain : before.getChainsList()) {
      boolean hadIt = chain.getLists(0).getMembersList().contains(3);
      List<String> lists = globe.lists(chain.getTable(), chain.getSubject());
      assertThat(lists).hasSize(hadIt ? 2 : 1);
      assertThat(lists.getLast()).doesNotContain("c").hasSameSizeAs(lists.getFirst());
    }
  }

  @Test
  void theHeirAnswersAndStays() {
    var globe = new Globe("abcde");
    assertRefused(
        globe, new ConfigChange.Retire(names("ab"), false, "b"), ErrorCode.INVALID, "c, d, e");
    globe.dark.add("c");
    assertRefused(
        globe, new ConfigChange.Retire(names("a"), false, "c"), ErrorCode.UNAVAILABLE, "heir");
    globe.retire("ab");
    assertThat(globe.lists(RACK, 1)).containsExactly("a", "d");
    assertThat(globe.lists(RACK, 2)).containsExactly("b", "d");
  }

  @Test
  void quickChangesKeepEveryUnfinishedListAndAReturningClusterGetsANewSeat() {
    var globe = new Globe("abcd");
    globe.retire("a");
    globe.retire("b");
    globe.add("a");
    assertThat(globe.lists(RACK, 1)).containsExactly("a", "b", "c");
    assertThat(globe.chain(RACK, 1).getLists(2).getHolderSince()).isEqualTo(2);
    assertThat(Seats.joined(globe.now)).extracting(Seat::getId).containsExactly(3, 4, 5);
    assertThat(globe.lists(RACK, 5)).containsExactly("a");
  }

  @Test
  void aListIsFinishedByItsHolderOrAllItsStandbysOrALaterFact() {
    var globe = new Globe("abcde");
    globe.retire("a");
    globe.drain(CLUSTER, 1, 0, 2, false);
    globe.touch();
    assertThat(globe.lists(CLUSTER, 1)).containsExactly("abc", "bcd");
    globe.drain(CLUSTER, 1, 0, 3, false);
    globe.retire("b");
    assertThat(globe.lists(CLUSTER, 1)).containsExactly("bcd", "cde");

    globe.drain(RACK, 1, 1, 2, false);
    globe.touch();
    assertThat(globe.lists(RACK, 1)).containsExactly("a", "c");
    globe.drain(RACK, 1, 1, 2, true);
    globe.touch();
    assertThat(globe.lists(RACK, 1)).containsExactly("c");
  }

  @Test
  void aDrainedClusterIsStillNeededWhileItIsInAnyUnfinishedList() {
    var globe = new Globe("abcd");
    globe.retire("a");
    globe.drain(RACK, 1, 0, 1, false);
    globe.drain(CLUSTER, 1, 0, 1, false);
    assertThat(new Handovers(globe.now, globe).safeToSwitchOff('a')).isFalse();
    globe.drainEverything();
    assertThat(new Handovers(globe.now, globe).safeToSwitchOff('a')).isTrue();
    assertThat(new Handovers(globe.now, globe).safeToSwitchOff('b')).isFalse();
  }

  @Test
  void strandingTakesConsentAndSaysWhatWaitsForWhom() {
    var globe = new Globe("abcde");
    globe.dark.add("a");
    var retire = new ConfigChange.Retire(names("a"), false, null);
    assertRefused(
        globe, retire, ErrorCode.STRANDED, "inventory objects held by a, until a returns");
    globe.dark.add("b");
    assertRefused(globe, retire, ErrorCode.STRANDED, "trade objects held by a, until a or b");
  }

  @Test
  void abandoningWaitsOutTheIsolationLimitThenMarksTheLoss() {
    var globe = new Globe("abcd");
    var abandon = new ConfigChange.Abandon("b");
    assertRefused(globe, abandon, ErrorCode.INVALID, "b is joined");
    globe.apply(new ConfigChange.Retire(names("a"), false, "b"));
    globe.dark.add("b");
    globe.retire("b");
    globe.held = Duration.ofSeconds(3_981);
    assertRefused(globe, abandon, ErrorCode.CHANGE_PENDING, "abandoned in 2 s");
    globe.held = Duration.ofSeconds(3_982);
    assertRefused(globe, abandon, ErrorCode.CHANGE_PENDING, "trade objects of b are within reach");
    globe.drain(CLUSTER, 1, 1, 3, true);
    globe.drain(CLUSTER, 1, 1, 4, true);
    globe.drain(CLUSTER, 2, 1, 3, true);
    globe.drain(CLUSTER, 2, 1, 4, true);

    globe.apply(abandon);
    assertThat(globe.now.getEra()).isEqualTo(1);
    List<KeeperList> lists = globe.chain(RACK, 1).getListsList();
    assertThat(lists).extracting(KeeperList::getAbandoned).containsExactly(false, true, false);
    assertThat(lists).extracting(KeeperList::getAfterLoss).containsExactly(false, false, true);
    assertThat(globe.chain(CLUSTER, 2).getListsList()).noneMatch(KeeperList::getAfterLoss);
    assertRefused(globe, abandon, ErrorCode.INVALID, "already abandoned");

    globe.retire("c");
    assertThat(globe.lists(RACK, 1)).containsExactly("a", "b", "c", "d");
    assertThat(globe.lists(RACK, 2)).containsExactly("c", "d");
    assertThat(globe.chain(RACK, 2).getListsList()).allMatch(KeeperList::getAfterLoss);
  }

  @Test
  void classesGainProtectionButNeverLoseItOrGoAway() {
    var globe = new Globe("abcd");
    var safer = new ClassSpec("inventory", 3, true, List.of(), Map.of("a", List.of("d")));
    globe.apply(new ConfigChange.ApplyClasses(List.of(safer, TRADE)));
    assertThat(globe.now.getHistoryList().getLast().getSummary())
        .contains("change class inventory (survive rack to cluster;", "standbys [] to [a: d])");
    assertThat(globe.lists(RACK, 1)).containsExactly("a", "adb");
    assertThat(globe.lists(CLUSTER, 1)).containsExactly("abc");
    assertRefused(globe, classes(INVENTORY, TRADE), ErrorCode.INVALID, "cannot go back");
    var bad = new ClassSpec("mail", 3, false, List.of("at most one per rack"));
    assertRefused(globe, classes(safer, TRADE, bad), ErrorCode.INVALID, "class mail");
  }

  @Test
  void aClassThatIsNotNamedStaysAsItIs() {
    var globe = new Globe("abc");
    var before = globe.now.getClassesList();
    globe.apply(classes(new ClassSpec("auction", 1, false, List.of())));
    assertThat(globe.now.getClassesList()).hasSize(3).containsAll(before);
  }

  @Test
  void aNewClassHasAChainForARetiredSeatToo() {
    var globe = new Globe("abc");
    globe.retire("a");
    globe.apply(classes(INVENTORY, TRADE, new ClassSpec("auction", 1, false, List.of())));
    assertThat(globe.now.getClasses(2).getTable()).isEqualTo(3);
    assertThat(globe.lists(3, 1)).containsExactly("b");
  }

  @Test
  void malformedChangesAreRefused() {
    var globe = new Globe("abc");
    var mixed = new ConfigChange.Inject(names("abd"), false, null);
    assertRefused(globe, mixed, ErrorCode.MIXED_CHANGE, "adds d and removes c");
    assertRefused(
        globe, new ConfigChange.Inject(List.of(), false, null), ErrorCode.INVALID, "must stay");
    assertRefused(globe, new ConfigChange.Add(names("dd")), ErrorCode.INVALID, "named twice");
    assertRefused(globe, new ConfigChange.Add(names("a")), ErrorCode.INVALID, "already joined");
    assertRefused(
        globe, new ConfigChange.Retire(names("x"), false, null), ErrorCode.INVALID, "a, b, c");
  }

  @Test
  void theTimestampRisesAfterAClockThatWasAYearAhead() {
    var globe = new Globe("ab");
    globe.wallMillis += Duration.ofDays(365).toMillis();
    globe.add("c");
    long ahead = globe.now.getTimestampMs();
    globe.wallMillis = 2_000;
    globe.add("d");
    assertThat(globe.now.getTimestampMs()).isGreaterThan(ahead);
  }

  @Test
  void fiveYearsOfWeeklyRetirementsAndReturnsStaySmall() {
    var globe = new Globe("abcdefghijklmn");
    for (int week = 0; week < 260; week++) {
      String cluster = Character.toString('a' + week % 14);
      globe.retire(cluster);
      globe.drainEverything();
      globe.add(cluster);
      globe.drainEverything();
    }
    globe.touch();
    assertThat(globe.now.getChainsList()).allMatch(chain -> chain.getListsCount() == 1);
    assertThat(globe.now.getSerializedSize()).isLessThan(24 << 10);
  }

  @Test
  void theChainsOfAHandedOverSeatAreFoldedAndComeBackAsTheyWere() {
    var globe = new Globe("abcde");
    globe.apply(
        classes(
            IntStream.range(0, 62)
                .mapToObj(i -> new ClassSpec("c" + i, 3, i % 2 == 0, List.of()))
                .toArray(ClassSpec[]::new)));
    globe.retire("a");
    globe.drainEverything();
    List<ListChain> pruned =
        globe.now.getChainsList().stream()
            .map(chain -> Chains.pruned(chain, Gone.in(globe.now), globe))
            .toList();

    globe.touch();

    assertThat(globe.now.getChainsCount()).isEqualTo(DirectorySlots.COUNT + 4 * 64);
    assertThat(globe.now.getFoldedCount()).isEqualTo(2);
    assertThat(new ChainIndex(globe.now).all()).isEqualTo(pruned);

    globe.retire("b");
    assertThat(globe.lists(RACK, 1)).containsExactly("b", "c");
    assertThat(globe.finished(globe.chain(RACK, 1), globe.chain(RACK, 1).getLists(0))).isFalse();
  }

  private static ConfigChange classes(ClassSpec... specs) {
    return new ConfigChange.ApplyClasses(List.of(specs));
  }

  private static void assertRefused(
      Globe globe, ConfigChange change, ErrorCode code, String words) {
    assertThatThrownBy(() -> globe.apply(change))
        .hasMessageContaining(words)
        .isInstanceOfSatisfying(Refusal.class, why -> assertThat(why.code()).isEqualTo(code));
  }
}
