package io.tenure.core.shard.terms;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.wire.DiskReport;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.wire.Verdict;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A shard whose term 7 is open on a, b and c, all complete and placed. Host d is a spare. */
class SuccessionTest implements Succession.Hosts {
  private static final List<String> MEMBERS = List.of("a", "b", "c");
  private static final long OPEN = 7;

  private final Map<String, Long> runs = new HashMap<>(Map.of("a", 1L, "b", 1L, "c", 1L, "d", 1L));
  private final Set<String> givenUp = new HashSet<>();
  private final Map<String, Verdict> sick = new HashMap<>();
  private final ShardState.Builder shard = ShardState.newBuilder().addAllComplete(MEMBERS);

  SuccessionTest() {
    shard.getPlacementBuilder().setReplicas(3).addAllHosts(MEMBERS);
    shard.getOpenBuilder().setNumber(OPEN).setReplicas(3);
    MEMBERS.forEach(host -> shard.getOpenBuilder().addMembers(member(host)));
  }

  @Test
  void aSettledShardKeepsItsTerm() {
    assertThat(Succession.stands(shard.build(), this)).isTrue();
    assertThat(survivor()).isEqualTo("a");
    assertThat(members("a")).isEqualTo("a b c");
  }

  @Test
  void aRestartedMemberIsNoSurvivorThoughItIsUp() {
    restart("a");
    runs.remove("b");
    assertThat(Succession.stands(shard.build(), this)).isFalse();
    assertThat(survivor()).isEqualTo("c");
    restart("c");
    assertThat(survivor()).isNull();
  }

  @Test
  void aCompleteMemberLeadsBeforeThePlannersChoiceUnlessItDeclined() {
    place("b", "a", "c");
    assertThat(survivor()).isEqualTo("b");
    shard.clearComplete().addComplete("c");
    assertThat(survivor()).isEqualTo("c");
    shard.addDeclined("c");
    assertThat(survivor()).isEqualTo("a");
  }

  @Test
  void aPrimaryThatWasChosenIsKeptUntilItsTermOpens() {
    shard.getNextBuilder().setNumber(OPEN + 1).addMembers(member("c")).addMembers(member("a"));
    assertThat(survivor()).isEqualTo("c");
    restart("c");
    assertThat(survivor()).isEqualTo("a");
  }

  @Test
  void aThirdDiskThatIsUpIsWaitedForSinceBothOthersMayHaveBeenRolledBack() {
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", disk(OPEN, 9)))).isNull();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", disk(OPEN, 9), "c", disk(OPEN, 10))))
        .isEqualTo("c");
  }

  @Test
  void twoDisksOfTheOpenTermReopenItAtTheLater() {
    runs.remove("c");
    assertThat(latest(Map.of("a", disk(OPEN, 9)))).isNull();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", disk(OPEN, 10)))).isEqualTo("b");
    assertThat(latest(Map.of("a", disk(OPEN + 1, 9), "b", disk(OPEN, 10)))).isEqualTo("a");
  }

  @Test
  void anOlderOrEmptyDiskIsNotOneOfTheTwo() {
    runs.remove("c");
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", disk(OPEN - 1, 99)))).isNull();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", disk(OPEN - 1, 99), "c", disk(0, 0))))
        .isEqualTo("a");
    assertThat(latest(Map.of("a", disk(0, 0), "b", disk(OPEN - 1, 99), "c", disk(0, 0)))).isNull();
  }

  @Test
  void norIsADiskInDoubtThoughItMayBeTheLatest() {
    runs.remove("c");
    DiskReport doubted = disk(OPEN, 10).toBuilder().setInDoubt(true).build();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", doubted))).isNull();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", doubted, "c", disk(OPEN, 9)))).isEqualTo("b");
  }

  @Test
  void oneThatIsDeclaredCurrentIsEnoughIfItIsSoundAndOfTheOpenTerm() {
    runs.remove("b");
    runs.remove("c");
    DiskReport declared = disk(OPEN, 9).toBuilder().setDeclaredCurrent(true).build();
    assertThat(latest(Map.of("a", declared))).isEqualTo("a");
    assertThat(latest(Map.of("a", declared.toBuilder().setInDoubt(true).build()))).isNull();
    assertThat(latest(Map.of("a", declared.toBuilder().setTerm(OPEN - 1).build()))).isNull();
  }

  @Test
  void afterARecoveryNoMemberIsTrustedAndEveryDiskIsAsked() {
    runs.remove("c");
    shard.setRecovering(true);
    assertThat(survivor()).isNull();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "b", disk(OPEN, 9)))).isNull();
  }

  @Test
  void aShardThatMayBeOlderOpensOnlyIfNoLostHostWasAMemberOrJoinedLater() {
    shard.setRecovering(true).setMayBeOlder(true);
    DiskReport known = disk(OPEN, 9);
    assertThat(latest(Map.of("a", known, "b", known, "c", known))).isNotNull();
    assertThat(latest(Map.of("a", known, "b", known, "c", disk(0, 0)))).isNull();
    assertThat(latest(Map.of("a", known, "b", known, "c", disk(OPEN + 1, 9)))).isNull();
  }

  @Test
  void theMemberThatAnEarlyTermLeftOutDoesNotLeadThoughItNeverStopped() {
    earlyTermWithoutC();
    List.of("a", "b", "d").forEach(this::restart);
    assertThat(survivor()).isNull();
  }

  @Test
  void norIsItAWitnessBesideADiskFromBeforeThatTerm() {
    earlyTermWithoutC();
    List.of("a", "b", "d").forEach(this::restart);
    runs.remove("b");
    assertThat(latest(Map.of("a", disk(OPEN, 9), "c", disk(OPEN, 9)))).isNull();
    assertThat(latest(Map.of("a", disk(OPEN, 9), "c", disk(OPEN, 9), "d", disk(OPEN + 1, 10))))
        .isEqualTo("d");
  }

  @Test
  void anEarlyTermWithAllItsDisksWipedIsNotTakenBack() {
    earlyTermWithoutC();
    List.of("a", "b", "d").forEach(this::restart);
    DiskReport none = disk(0, 0);
    assertThat(latest(Map.of("a", none, "b", none, "c", disk(OPEN, 9), "d", none))).isNull();
  }

  @Test
  void aSubstituteThatJoinedAnEarlyTermAndNeverStoppedLeads() {
    earlyTermWithoutC();
    runs.keySet().retainAll(Set.of("c", "d"));
    assertThat(latest(Map.of("c", disk(OPEN, 9), "d", disk(OPEN + 1, 10)))).isEqualTo("d");
  }

  @Test
  void oneThatHasNotJoinedShowsNothingUntilThatTermsPrimaryIsGone() {
    earlyTermWithoutC();
    runs.remove("a");
    List.of("b", "c").forEach(this::restart);
    var answers = Map.of("b", disk(OPEN, 9), "c", disk(OPEN, 9), "d", disk(0, 0));
    assertThat(latest(answers)).isNull();
    givenUp.add("a");
    assertThat(latest(answers)).isIn("b", "c");
  }

  @Test
  void aMemberLeavesOnlyOnceItsSuccessorIsComplete() {
    place("a", "b", "d");
    assertThat(members("a")).isEqualTo("a b (c) d");
    shard.addComplete("d").getOpenBuilder().addMembers(member("d"));
    assertThat(members("a")).isEqualTo("a b d");
  }

  @Test
  void aSparedMemberGoesAtOnceUnlessItIsTheLastCompleteOne() {
    place("a", "b", "d");
    shard.getPlacementBuilder().addSpared("c");
    assertThat(members("a")).isEqualTo("a b d");
    shard.clearComplete().addComplete("c");
    assertThat(members("a")).isEqualTo("a b (c) d");
  }

  @Test
  void soDoesASickOneThatHasASubstitute() {
    sick.put("c", Verdict.getDefaultInstance());
    assertThat(Succession.withoutSick(shard.build(), this).usable("c")).isNotNull();
    place("a", "b", "d");
    assertThat(Succession.withoutSick(shard.build(), this).usable("c")).isNull();
    shard.clearComplete().addComplete("c");
    assertThat(Succession.withoutSick(shard.build(), this).usable("c")).isNotNull();
  }

  @Test
  void ofTwoSickOnesTheOneThatAnswersStaysAsASecondCopy() {
    sick.put("b", Verdict.newBuilder().setKind(Verdict.Kind.SILENT).build());
    sick.put("c", Verdict.newBuilder().setKind(Verdict.Kind.SLOW_DISK).build());
    runs.put("e", 1L);
    place("a", "d", "e");

    Succession.Hosts left = Succession.withoutSick(shard.build(), this);

    assertThat(left.usable("b")).isNull();
    assertThat(left.usable("c")).isNotNull();
  }

  @Test
  void aMemberGoesOnAloneOnlyOnceTheOthersAreGivenUp() {
    runs.keySet().retainAll(Set.of("a"));
    givenUp.add("b");
    assertThat(members("a")).isNull();
    givenUp.add("c");
    assertThat(members("a")).isEqualTo("a");
  }

  @Override
  public @Nullable Peer usable(String host) {
    Long run = runs.get(host);
    return run == null ? null : new Peer("use", host, run, new Address(host));
  }

  @Override
  public boolean givenUp(String host) {
    return givenUp.contains(host);
  }

  @Override
  public @Nullable Verdict verdict(String host) {
    return sick.get(host);
  }

  /** As release 0.3.0 leaves it in the map: d replaced c in a term that may have committed. */
  private void earlyTermWithoutC() {
    shard.getEarlyBuilder().setNumber(OPEN + 1).setEarly(true);
    List.of("a", "b", "d").forEach(host -> shard.getEarlyBuilder().addMembers(member(host)));
  }

  private void restart(String host) {
    runs.merge(host, 1L, Long::sum);
  }

  private void place(String... hosts) {
    shard.getPlacementBuilder().clearHosts().addAllHosts(List.of(hosts));
  }

  private @Nullable String survivor() {
    return Succession.survivor(shard.build(), this);
  }

  private @Nullable String latest(Map<String, DiskReport> answers) {
    return Succession.latestDisk(shard.build(), MEMBERS, answers, this);
  }

  /** Of the next term. Those who are leaving are in brackets. */
  private @Nullable String members(String primary) {
    ShardTerm term = Succession.term(shard.build(), primary, this);
    return term == null
        ? null
        : term.getMembersList().stream()
            .map(each -> each.getLeaving() ? "(" + each.getHost() + ")" : each.getHost())
            .collect(Collectors.joining(" "));
  }

  private static ShardMember member(String host) {
    return ShardMember.newBuilder().setHost(host).setIncarnation(1).build();
  }

  private static DiskReport disk(long term, long last) {
    return DiskReport.newBuilder().setTerm(term).setLast(last).build();
  }
}
