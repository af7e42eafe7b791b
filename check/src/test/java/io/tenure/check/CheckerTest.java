package io.tenure.check;

import static io.tenure.check.Call.OK;
import static io.tenure.check.Call.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.check.Call.Op;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each call made here starts after the one before has ended. Epoch n belongs to session n. */
class CheckerTest {
  @TempDir Path folder;
  private String id = "sword";
  private long now = 1_000_000;

  private Call call(Op op, long epoch, long version, long state, String outcome) {
    now += 10;
    return Call.begin(op, "item", id, epoch, now)
        .in("use")
        .under(epoch)
        .with(version, state)
        .ended(now + 5, outcome);
  }

  private Call grant(long epoch, long version, long state) {
    return call(Op.ACTIVATE, epoch, version, state, OK);
  }

  private Call write(long epoch, long version, long state, String outcome) {
    return call(Op.WRITE, epoch, version, state, outcome);
  }

  private Call plain(Op op, long epoch, String outcome) {
    return call(op, epoch, 0, 0, outcome);
  }

  private static List<Promise> broken(Call... history) {
    return broken(new Checker(Duration.ZERO, Set.of("use")).check(List.of(history)));
  }

  private static List<Promise> broken(Report report) {
    assertThat(report.passed()).isEqualTo(report.examples().isEmpty());
    return report.examples().stream().map(Violation::promise).toList();
  }

  private Path file(String name, List<Call> calls) throws IOException {
    try (var writer = new HistoryWriter(folder.resolve(name))) {
      calls.forEach(writer::record);
    }
    return folder.resolve(name);
  }

  @Test
  void aWholeLifePasses() {
    assertThat(
            broken(
                plain(Op.ACTIVATE, 0, "NOT_FOUND"),
                grant(1, 0, 0),
                write(1, 1, 11, OK),
                write(1, 1, 11, OK),
                call(Op.READ, 1, 1, 11, OK),
                plain(Op.RELEASE, 1, OK),
                grant(2, 1, 11),
                write(1, 2, 99, "STALE_EPOCH"),
                plain(Op.DELETE, 2, OK),
                plain(Op.ACTIVATE, 0, "NOT_FOUND"),
                grant(3, 0, 0)))
        .isEmpty();
  }

  @Test
  void anUnknownWriteMayAppearOrNotButOnlyInTheNextGrant() {
    assertThat(broken(grant(1, 0, 0), write(1, 1, 11, UNKNOWN), grant(2, 1, 11))).isEmpty();
    assertThat(broken(grant(1, 0, 0), write(1, 1, 11, UNKNOWN), grant(2, 0, 0))).isEmpty();
    assertThat(broken(grant(1, 0, 0), write(1, 1, 11, UNKNOWN), grant(2, 0, 0), grant(3, 1, 11)))
        .containsExactly(Promise.OWNER_SEES_EVERYTHING);
  }

  @Test
  void twoSessionsWithOneEpoch() {
    Call other = Call.begin(Op.ACTIVATE, "item", id, 77, now).under(1).ended(now + 50, OK);
    assertThat(broken(grant(1, 0, 0), other)).containsExactly(Promise.ONE_OWNER_PER_EPOCH);
  }

  @Test
  void anEpochThatFallsOrIsGrantedAgain() {
    assertThat(broken(grant(2, 0, 0), grant(1, 0, 0))).containsExactly(Promise.EPOCHS_RISE);
    assertThat(broken(grant(1, 0, 0), plain(Op.RELEASE, 1, OK), grant(1, 0, 0)))
        .containsExactly(Promise.EPOCHS_RISE);
  }

  @Test
  void aStaleWriteOrRead() {
    assertThat(broken(grant(1, 0, 0), grant(2, 0, 0), write(1, 1, 11, OK)))
        .contains(Promise.STALE_EPOCH_REJECTED);
    assertThat(broken(grant(1, 0, 0), plain(Op.RELEASE, 1, OK), plain(Op.READ, 1, OK)))
        .containsExactly(Promise.STALE_EPOCH_REJECTED);
  }

  @Test
  void twoStatesUnderOneVersionOrASkippedVersion() {
    assertThat(broken(grant(1, 0, 0), write(1, 1, 11, OK), write(1, 1, 12, OK)))
        .containsExactly(Promise.ONE_STATE_PER_VERSION);
    assertThat(broken(grant(1, 0, 0), write(1, 2, 12, OK)))
        .containsExactly(Promise.ONE_STATE_PER_VERSION);
  }

  @Test
  void anOlderStateInAGrantOrRead() {
    assertThat(broken(grant(1, 1, 11), write(1, 2, 12, OK), grant(2, 1, 11)))
        .containsExactly(Promise.OWNER_SEES_EVERYTHING);
    assertThat(broken(grant(1, 1, 11), write(1, 2, 12, OK), call(Op.READ, 1, 1, 11, OK)))
        .containsExactly(Promise.OWNER_SEES_EVERYTHING);
  }

  @Test
  void aRefusedOrInventedState() {
    assertThat(broken(grant(1, 0, 0), write(1, 1, 11, "UNAVAILABLE"), grant(2, 1, 11)))
        .containsExactly(Promise.ONLY_WRITES_APPEAR);
    assertThat(broken(grant(1, 0, 0), call(Op.READ, 1, 1, 11, OK)))
        .containsExactly(Promise.ONLY_WRITES_APPEAR);
  }

  @Test
  void aPendingWriteIsUnknownUntilSettled() {
    Call first = grant(1, 0, 0);
    Call pending = write(1, 1, 11, Call.PENDING);
    Call next = grant(2, 1, 11);
    assertThat(broken(first, pending, next)).isEmpty();
    assertThat(broken(first, pending, pending.ended(pending.endUs(), "OVERLOADED"), next))
        .containsExactly(Promise.ONLY_WRITES_APPEAR);
  }

  @Test
  void aVerdictSettlesItsOwnWriteAmongThoseBegunAtOneMoment() {
    Call first = grant(1, 0, 0);
    Call refused = write(1, 1, 11, Call.PENDING);
    Call open = refused.with(1, 12);
    Call refusal = refused.ended(refused.endUs(), "UNAVAILABLE");
    for (List<Call> begun : List.of(List.of(refused, open), List.of(open, refused))) {
      assertThat(broken(first, begun.get(0), begun.get(1), refusal, grant(2, 1, 12))).isEmpty();
      assertThat(broken(first, begun.get(0), begun.get(1), refusal, grant(2, 1, 11)))
          .containsExactly(Promise.ONLY_WRITES_APPEAR);
    }
  }

  @Test
  void equalWritesBegunAtOneMomentNeedAVerdictEach() {
    Call first = grant(1, 0, 0);
    Call pending = write(1, 1, 11, Call.PENDING);
    Call refusal = pending.ended(pending.endUs(), "UNAVAILABLE");
    Call next = grant(2, 1, 11);
    assertThat(broken(first, pending, pending, refusal, next)).isEmpty();
    assertThat(broken(first, pending, pending, refusal, refusal, next))
        .containsExactly(Promise.ONLY_WRITES_APPEAR);
  }

  @Test
  void aVerdictNeedNotRepeatTheStateOfALoneWrite() {
    Call first = grant(1, 0, 0);
    Call pending = write(1, 1, 11, Call.PENDING);
    Call refusal = pending.with(0, 0).ended(pending.endUs(), "UNAVAILABLE");
    assertThat(broken(first, pending, refusal, grant(2, 1, 11)))
        .containsExactly(Promise.ONLY_WRITES_APPEAR);
  }

  @Test
  void aWrittenObjectThatIsEmptyOrNotFound() {
    assertThat(broken(grant(1, 0, 0), write(1, 1, 11, OK), grant(2, 0, 0)))
        .containsExactly(Promise.WRITTEN_NEVER_LOST);
    assertThat(broken(grant(1, 1, 11), plain(Op.ACTIVATE, 0, "NOT_FOUND")))
        .containsExactly(Promise.WRITTEN_NEVER_LOST);

    assertThat(
            broken(
                grant(1, 1, 11), plain(Op.DELETE, 1, UNKNOWN), plain(Op.ACTIVATE, 0, "NOT_FOUND")))
        .isEmpty();
  }

  @Test
  void aDeletedStateOrMintedIdThatReturns() {
    assertThat(broken(grant(1, 1, 11), plain(Op.DELETE, 1, OK), grant(2, 1, 11)))
        .containsExactly(Promise.DELETED_STAYS_DELETED);
    id = "~5-1";

    assertThat(broken(grant(1, 0, 0), plain(Op.DELETE, 1, OK), grant(2, 0, 0)))
        .containsExactly(Promise.DELETED_STAYS_DELETED);
  }

  @Test
  void anOwnerThatBelievesPastTheNextGrant() {
    Call first = grant(1, 0, 0);
    Call span = plain(Op.HELD, 1, OK);
    Call next = grant(2, 0, 0);
    assertThat(broken(first, span, next)).isEmpty();
    assertThat(broken(first, span.ended(now + 100, OK), next))
        .containsExactly(Promise.OWNERS_NEVER_OVERLAP);
  }

  @Test
  void acceptingLossExcusesOnlyTheRestartThatItAskedForInALaterEra() {
    long nextEra = 1L << 54;
    Call first = grant(1, 0, 0).asking(false, true);
    Call saved = write(1, 1, 7, OK);
    Call restart = grant(nextEra, 0, 0);
    assertThat(broken(first, saved, restart.asking(false, true))).isEmpty();
    assertThat(
            broken(first, saved, plain(Op.ACTIVATE, 0, Call.UNKNOWN).asking(false, true), restart))
        .isEmpty();
    assertThat(broken(first, saved, restart)).containsExactly(Promise.WRITTEN_NEVER_LOST);
    assertThat(broken(first, saved, grant(2, 0, 0).asking(false, true)))
        .containsExactly(Promise.WRITTEN_NEVER_LOST);
  }

  @Test
  void aDeletedMintedIdStartsAgainOnlyEmptyAndInALaterEra() {
    id = "~1-1-1";
    long nextEra = 1L << 54;
    Call first = grant(1, 0, 0);
    Call saved = write(1, 1, 7, OK);
    Call deleted = plain(Op.DELETE, 1, OK);
    assertThat(broken(first, saved, deleted, grant(nextEra, 0, 0).asking(false, true))).isEmpty();
    for (Call back :
        List.of(
            grant(nextEra, 0, 0),
            grant(2, 0, 0).asking(false, true),
            grant(nextEra, 1, 7).asking(false, true))) {
      assertThat(broken(first, saved, deleted, back))
          .containsExactly(Promise.DELETED_STAYS_DELETED);
    }
  }

  @Test
  void anEvictionWithoutATakeInASteadyCluster() {
    Call first = grant(1, 0, 0);
    Call span = plain(Op.HELD, 1, Call.EVICTED).ended(now + 12, Call.EVICTED);
    assertThat(broken(first, span)).containsExactly(Promise.NO_EVICTION);
    assertThat(broken(first, span.in("deu"))).isEmpty();
    assertThat(broken(first, span, grant(2, 0, 0).asking(true, false))).isEmpty();
  }

  @Test
  void aHoldGivenUpAfterAnUnknownWriteIsAnEvictionUnlessItHadASecondWriter() {
    Call first = grant(1, 0, 0);
    Call unknown = plain(Op.WRITE, 1, Call.UNKNOWN).with(1, 7);
    Call span = plain(Op.HELD, 1, Call.GIVEN_UP);
    assertThat(broken(first, unknown, span)).containsExactly(Promise.NO_EVICTION);
    assertThat(broken(first, unknown, span, plain(Op.WRITE, 1, "OVERLOADED").with(1, 8)))
        .containsExactly(Promise.NO_EVICTION);
    assertThat(broken(first, unknown, span, plain(Op.WRITE, 1, Call.OK).with(1, 8))).isEmpty();
  }

  @Test
  void aPrefetchedNameExistsOnlyOnceAClaimHasCreatedIt() {
    Call absent = plain(Op.ACTIVATE, 0, "NOT_FOUND");
    Call prefetch = plain(Op.PREFETCH, 0, OK);
    Call unknown = plain(Op.ACTIVATE, 0, UNKNOWN);
    Call first = grant(1, 0, 0);
    assertThat(broken(absent, prefetch, first.creating(true, true))).isEmpty();
    assertThat(broken(absent, prefetch, unknown.creating(true, false), first)).isEmpty();
    assertThat(broken(absent, prefetch, unknown, first))
        .containsExactly(Promise.PREFETCH_CREATES_NOTHING);
    assertThat(broken(absent, prefetch, first.creating(true, false)))
        .containsExactly(Promise.PREFETCH_CREATES_NOTHING);
  }

  @Test
  void aWriteThatReleasesIsNeverSeenUnderItsOwnEpoch() {
    Call first = grant(1, 0, 0);
    Call parting = write(1, 1, 11, UNKNOWN).releasing(true);
    assertThat(broken(first, parting, call(Op.READ, 1, 0, 0, OK), grant(2, 1, 11))).isEmpty();
    assertThat(broken(first, parting, write(1, 1, 11, OK), write(1, 2, 22, OK))).isEmpty();
    assertThat(broken(first, parting, call(Op.READ, 1, 1, 11, OK)))
        .containsExactly(Promise.WRITTEN_MEANS_RELEASED);
    assertThat(broken(first, parting, write(1, 2, 22, OK)))
        .containsExactly(Promise.WRITTEN_MEANS_RELEASED);
  }

  @Test
  void aLookShowsTheLastAcknowledgedWriteOrALaterOne() {
    Call first = grant(1, 0, 0);
    Call saved = write(1, 1, 11, OK);
    Call tooEarly = look(2, 22);
    Call unknown = write(1, 2, 22, UNKNOWN);
    Call refused = write(1, 2, 33, "STALE_EPOCH");
    assertThat(broken(first, saved, unknown, look(1, 11), look(2, 22))).isEmpty();
    assertThat(broken(first, saved, plain(Op.DELETE, 1, OK), look(0, 0))).isEmpty();
    for (Call wrong : List.of(look(0, 0), tooEarly, look(2, 33))) {
      assertThat(broken(first, saved, unknown, refused, wrong))
          .containsExactly(Promise.OWNER_SEES_EVERYTHING);
    }
    assertThat(broken(first, saved, plain(Op.LOOK, 0, "NOT_FOUND")))
        .containsExactly(Promise.WRITTEN_NEVER_LOST);
  }

  @Test
  void anOlderCopyUndoesOnlyWholeTenanciesThatAnOperatorGaveUpAndBeginsAnEra() {
    long nextEra = 1L << 54;
    List<Call> past =
        List.of(
            grant(1, 0, 0),
            write(1, 1, 11, OK),
            grant(2, 1, 11),
            write(2, 2, 22, OK),
            grant(3, 2, 22),
            write(3, 3, 33, OK),
            write(3, 4, 44, OK));
    Function<Call, List<Promise>> brokenBy =
        answer ->
            broken(
                new Checker(Duration.ZERO, Set.of(), (kept, undone, shown) -> undone.epoch() == 3)
                    .check(Stream.concat(past.stream(), Stream.of(answer)).toList()));

    assertThat(brokenBy.apply(grant(nextEra, 2, 22))).isEmpty();
    assertThat(brokenBy.apply(look(2, 22))).isEmpty();
    for (Call wrong :
        List.of(grant(4, 2, 22), grant(nextEra, 1, 11), grant(nextEra, 3, 33), look(1, 11))) {
      assertThat(brokenBy.apply(wrong)).containsExactly(Promise.OWNER_SEES_EVERYTHING);
    }
    assertThat(brokenBy.apply(grant(nextEra, 0, 0))).containsExactly(Promise.WRITTEN_NEVER_LOST);
    assertThat(brokenBy.apply(grant(nextEra, 2, 99))).containsExactly(Promise.ONLY_WRITES_APPEAR);
  }

  @Test
  void anUpdateFollowsTheLastVersionUnderAnEpochOfItsOwn() {
    Call first = grant(1, 0, 0);
    Call saved = write(1, 1, 11, OK);
    Call made = update(2, 2, 22, OK);
    assertThat(broken(first, saved, made, look(2, 22), grant(3, 2, 22))).isEmpty();
    assertThat(broken(first, saved, update(2, 2, 22, UNKNOWN), grant(3, 2, 22))).isEmpty();
    assertThat(broken(first, saved, update(2, 2, 22, UNKNOWN), grant(2, 1, 11))).isEmpty();

    assertThat(broken(first, saved, made, grant(3, 1, 11)))
        .containsExactly(Promise.OWNER_SEES_EVERYTHING);
    assertThat(broken(first, saved, made, look(1, 11)))
        .containsExactly(Promise.OWNER_SEES_EVERYTHING);
    assertThat(broken(first, saved, update(2, 1, 22, OK)))
        .containsExactly(Promise.WRITTEN_NEVER_LOST);
    assertThat(broken(first, saved, made, update(2, 2, 33, OK)))
        .containsExactly(Promise.ONE_STATE_PER_VERSION);
    assertThat(broken(first, saved, made, write(1, 2, 33, OK)))
        .contains(Promise.STALE_EPOCH_REJECTED);
    assertThat(broken(first, saved, update(2, 2, 22, "CONFLICT"), grant(3, 2, 22)))
        .containsExactly(Promise.ONLY_WRITES_APPEAR);
  }

  private Call update(long epoch, long version, long state, String outcome) {
    now += 10;
    return Call.begin(Op.UPDATE, "item", id, 0, now)
        .under(epoch)
        .with(version, state)
        .ended(now + 5, outcome);
  }

  private Call look(long version, long state) {
    return call(Op.LOOK, 0, version, state, OK);
  }

  @Test
  void aMintsFirstStateIsSavedLikeAWrite() {
    Call minted = grant(1, 1, 11);
    assertThat(broken(minted, write(1, 1, 11, OK), grant(2, 1, 11))).isEmpty();
    assertThat(broken(minted, write(1, 1, 11, OK), grant(2, 0, 0)))
        .containsExactly(Promise.WRITTEN_NEVER_LOST);
    assertThat(broken(minted, write(1, 1, 22, OK))).containsExactly(Promise.ONE_STATE_PER_VERSION);
  }

  @Test
  void theToleranceExcusesOnlyCallsTimedByDifferentClocks() throws IOException {
    Call early = grant(2, 0, 0);
    Call late = grant(1, 0, 0);
    var apart = List.of(file("a", List.of(early)), file("b", List.of(late)));
    var together = List.of(file("c", List.of(early, late)), file("d", List.of(grant(3, 0, 0))));
    var lax = Duration.ofMillis(1);
    assertThat(broken(new Checker(lax, Set.of()).checkFiles(apart))).isEmpty();
    assertThat(broken(new Checker(Duration.ZERO, Set.of()).checkFiles(apart))).hasSize(1);
    assertThat(broken(new Checker(lax, Set.of()).checkFiles(together))).hasSize(1);
  }

  @Test
  void aLongHistoryIsReadInPassesWithTheSameVerdict() throws IOException {
    var calls = new ArrayList<Call>();
    for (int epoch = 1; epoch <= 30_000; epoch++) {
      id = "n" + epoch % 3;
      long version = (epoch - 1L) / 3;
      calls.add(grant(epoch, version, version * 7));
      calls.add(write(epoch, version + 1, version * 7 + 7, OK));
    }
    calls.add(grant(30_001, 0, 0));
    Path file = file("long", calls);
    Report report =
        new Checker(Duration.ZERO, Set.of()).checkFiles(List.of(file), Files.size(file) / 2);
    assertThat(report.calls()).isEqualTo(60_001);
    assertThat(broken(report)).containsExactly(Promise.WRITTEN_NEVER_LOST);
  }

  @Test
  void aFileFromWindowsReadsTheSameAndABadOneNamesItsLine() throws IOException {
    Call call = grant(Long.MAX_VALUE, 3, -5);
    Path file = file("h", List.of(call));
    String text = Files.readString(file);
    assertThat(text).contains("\"epoch\":\"9223372036854775807\"");
    Files.writeString(file, "\uFEFF" + text.replace("\n", "\r\n"));
    var read = new ArrayList<Call>();
    HistoryFormat.read(file, read::add);
    assertThat(read).containsExactly(call);

    Files.writeString(file, text + "{\"op\":\"write\",\"epoc\":1}\n");
    assertThatThrownBy(() -> HistoryFormat.read(file, read::add)).hasMessageContaining("h:3: ");
    Files.writeString(file, "{\"tenureHistory\":2}\n");
    assertThatThrownBy(() -> HistoryFormat.read(file, read::add)).hasMessageContaining("version 2");
  }
}
