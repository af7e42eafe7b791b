package io.tenure.cli.conformance;

import static io.tenure.cli.Waiting.until;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.protocol.Limits;
import io.tenure.protocol.Patches;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Due;
import io.tenure.protocol.wire.DueList;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Update;
import java.io.IOException;
import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;
import java.time.Instant;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.DisabledIfSystemProperty;

/** The further duties of a client that has letters, posts, atomic writes and the like. */
abstract class TransferConformance extends Conformance {
  /** An adapter of one's own may know none of these lines. */
  @Target(ElementType.METHOD)
  @Retention(RetentionPolicy.RUNTIME)
  @Test
  @DisabledIfSystemProperty(named = "transfers", matches = "false")
  private @interface Case {}

  @Case
  void sendsOneLetterThoughItsAnswerIsLost() {
    create();
    try (Owned other = rival.activate("inventory", other(), Claim.FAIL.orCreate())) {
      assertRepeatedUnchanged(
          Response::hasWritten, "send " + id + " rest inventory " + other() + " sword");
      until(() -> assertThat(other.inbox()).hasSize(1));
      assertThat(client.ask("delete", id)).isEqualTo("ok");
      assertThat(other.inbox())
          .extracting(letter -> letter.getBody().toStringUtf8())
          .containsExactly("sword");
    }
  }

  @Case
  void hearsOfALetterAndConsumesItWithAWrite() {
    create();
    rival.post("inventory", id, "order", Instant.now(), "coins".getBytes(UTF_8));
    until(() -> assertThat(client.ask("mail", id)).isEqualTo("ok true"));
    assertThat(status()).isEqualTo("ok owned");
    assertThat(client.ask("inbox", id)).isEqualTo("ok coins");
    assertRepeatedUnchanged(Response::hasWritten, "consume " + id + " rich");
    assertThat(client.ask("inbox", id)).isEqualTo("ok");
    assertThat(client.ask("read", id)).isEqualTo("ok rich");
  }

  @Case
  void sendsOneLetterThoughAnotherCallSettledItBeforeTheRepeat() {
    create();
    String send = "send " + id + " rest inventory " + id + " sword";
    saveUnknown(send);
    until(() -> assertThat(client.ask("inbox", id)).isEqualTo("ok sword"));
    assertThat(client.ask(send)).isEqualTo("ok 1");
    assertThat(client.ask("look inventory", id)).isEqualTo("ok 1 rest");
    assertThat(client.ask(send)).as("a new send").isEqualTo("ok 2");
    until(() -> assertThat(client.ask("inbox", id)).isEqualTo("ok sword sword"));
  }

  @Case
  void neverDeniesAPostThatAnotherProcessDeliveredForTroubleThatPasses() {
    create();
    Instant now = Instant.now();
    rival.post("inventory", id, "order", now, "coins".getBytes(UTF_8));
    String post = "post inventory " + id + " order " + now.toEpochMilli() + " coins";
    for (var code : List.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.RULES_UNMET)) {
      tap.filter(call -> call.request().hasPost() ? refuseForAMinute(call, code) : call.response());
      assertThat(client.ask(post)).as("after %s", code).isEqualTo("error UNKNOWN");
    }
    tap.filter(Tap.Exchange::response);
    assertThat(client.ask(post)).isEqualTo("ok repeat");
  }

  @Case
  void sendsNothingNewToAClusterWithOlderHosts() throws IOException {
    var sent = new CopyOnWriteArrayList<Request>();
    client.close();
    tap.filter(
        call -> {
          sent.add(call.request());
          var answer = call.response().toBuilder();
          if (answer.hasLease()) {
            answer.getLeaseBuilder().setApiLevel(2);
          }
          return answer.build();
        });
    client = new Candidate(command, tap.addresses());
    create();
    assertThat(client.ask("look inventory", id)).isEqualTo("error UNAVAILABLE");
    assertThat(client.ask("send", id, "rest inventory", id, "sword"))
        .isEqualTo("error UNAVAILABLE");
    assertThat(client.ask("inbox", id)).isEqualTo("error UNAVAILABLE");
    assertThat(client.ask("post inventory", id, "order " + System.currentTimeMillis(), "coins"))
        .isEqualTo("error UNKNOWN");
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 1");
    assertThat(sent).noneMatch(Requests::needsTransfersLevel);
  }

  @Case
  void keepsItsObjectsAtHostsOfLevelTwoAndBelievesNoTransferThere() {
    create();
    tap.filter(
        call -> {
          var answer = call.response().toBuilder();
          if (answer.hasLease()) {
            answer.getLeaseBuilder().setApiLevel(2);
          }
          // To such a host, a call of level 3 looks like a ping.
          return call.request().hasInbox() || call.request().hasPost()
              ? answer.setDone(Empty.getDefaultInstance()).build()
              : answer.build();
        });
    assertThat(client.ask("inbox", id)).isEqualTo("error UNAVAILABLE");
    assertThat(client.ask("post inventory", id, "order " + System.currentTimeMillis(), "coins"))
        .isEqualTo("error UNKNOWN");
    assertThat(client.ask("write", id, "sword")).isEqualTo("ok 1");
  }

  @Case
  void settlesAnUnknownWriteWithItsLetterBeforeTheNext() {
    create();
    saveUnknown("send " + id + " rest inventory " + id + " sword");
    assertThat(client.ask("write", id, "rest")).isEqualTo("ok 2");
    saveUnknown("write " + id + " rest");
    assertThat(client.ask("read", id)).isEqualTo("ok rest");
    assertThat(client.ask("send", id, "rest inventory", id, "sword"))
        .as("the repeat")
        .isEqualTo("ok 1");
    until(() -> assertThat(client.ask("inbox", id)).isEqualTo("ok sword"));
  }

  @Case
  void writesTwoObjectsOnceThoughTheAnswerIsLost() {
    createBoth();
    assertRepeatedUnchanged(
        Response::hasWritten, "write-all " + id + " sword " + other() + " shield");
    assertThat(client.ask("look inventory", other())).isEqualTo("ok 1 shield");
    assertThat(client.ask("write", other(), "more")).isEqualTo("ok 2");
    assertThat(client.ask("delete", id)).isEqualTo("ok");
  }

  @Case
  void deletesAfterAnAtomicWriteThoughALaterWriteIsUnknown() {
    createBoth();
    assertThat(client.ask("write-all", id, "sword", other(), "shield")).isEqualTo("ok");
    saveUnknown("write " + id + " axe");
    assertThat(client.ask("delete", id)).isEqualTo("ok");

    saveUnknown("write " + other() + " axe");
    tap.filter(
        call ->
            call.request().hasWrite()
                ? refuseForAMinute(call, ErrorCode.RULES_UNMET)
                : call.response());
    assertThat(client.ask("delete", other())).isEqualTo("error RULES_UNMET");
    rival.activate("inventory", other(), Claim.WAIT).close();
  }

  @Case
  void givesUpEveryObjectOfAnAtomicWriteThatStaysUnknown() {
    createBoth();
    tap.filter(
        call -> call.request().hasTransact() ? refuse(call, ErrorCode.UNKNOWN) : call.response());
    assertThat(client.ask("write-all", id, "sword", other(), "shield")).isEqualTo("error UNKNOWN");
    assertThat(status()).isEqualTo("ok gone");
    assertThat(client.ask("status", other())).isEqualTo("ok gone");
    assertThat(activate("wait")).isEqualTo("ok 1 sword");
    assertThat(client.ask("activate inventory", other(), "wait")).isEqualTo("ok 1 shield");
  }

  @Case
  void blamesARefusedAtomicWriteOnTheObjectAtItsPlaceInTheCall() {
    createBoth();
    tap.filter(
        call -> {
          List<Part> parts = call.request().getTransact().getPartsList();
          List<String> ids = parts.stream().map(part -> part.getWrite().getHold().getId()).toList();
          var refusal = Failure.newBuilder().setCode(ErrorCode.CONFLICT).setPart(ids.indexOf(id));
          return ids.isEmpty()
              ? call.response()
              : call.response().toBuilder().setFailure(refusal).build();
        });
    assertThat(client.ask("write-all", id, "small", other(), "the-larger"))
        .isEqualTo("error CONFLICT");
    assertThat(client.ask("blamed last")).isEqualTo("ok 0");

    assertThat(client.ask("release", other())).isEqualTo("ok");
    assertThat(client.ask("write-all", id, "sword", other(), "shield"))
        .isEqualTo("error STALE_EPOCH");
    assertThat(client.ask("blamed last")).isEqualTo("ok 1");
  }

  @Case
  void postsOnceAndLooksWithoutOwning() {
    try (Owned other = rival.activate("inventory", id, Claim.FAIL.orCreate())) {
      other.write("sword".getBytes(UTF_8));
      long now = System.currentTimeMillis();
      assertRepeatedUnchanged(
          Response::hasPosted, "post inventory " + id + " order " + now + " coins");
      assertThat(client.ask("post inventory", id, "order", "" + now, "coins"))
          .isEqualTo("ok repeat");
      assertThat(client.ask("look inventory", id)).isEqualTo("ok 1 sword");
      assertThat(client.ask("look inventory nobody")).isEqualTo("error NOT_FOUND");
      assertThat(other.inbox()).hasSize(1);
    }
  }

  @Case
  void activatesTogetherInTheOrderAskedThoughAnAnswerIsLost() {
    createBoth();
    assertThat(client.ask("write-and-release", other(), "sword")).isEqualTo("ok 1");
    assertThat(client.ask("release", id)).isEqualTo("ok");
    var lost = new AtomicBoolean();
    tap.filter(
        call ->
            call.response().hasGrant() && !lost.getAndSet(true)
                ? refuse(call, ErrorCode.UNKNOWN)
                : call.response());
    assertThat(client.ask(together("fail", other(), id))).isEqualTo("ok 1 0");
    assertThat(status()).isEqualTo("ok owned");
    assertThat(client.ask("write", other(), "shield")).isEqualTo("ok 2");
  }

  @Case
  void goesOnWithAJointClaimWhoseRepeatMeetsAnOwner() {
    own(id).release();
    Owned owner = own(other());
    owner.onWanted(() -> owner.writeAndRelease("last".getBytes(UTF_8)));
    var lost = new AtomicBoolean();
    tap.filter(call -> unknownAndThen(ErrorCode.OWNED, call, lost));
    assertThat(client.ask(together("take", id, other()))).isEqualTo("ok 0 1");
  }

  @Case
  void passesOverADueObjectWhoseRepeatedClaimMeetsAnOwnerOrFindsItStranded() {
    try (Owned _ = own(id)) {
      for (ErrorCode code : List.of(ErrorCode.OWNED, ErrorCode.STRANDED)) {
        var offered = new AtomicBoolean();
        var lost = new AtomicBoolean();
        tap.filter(
            call -> {
              if (call.response().hasDue() && !offered.getAndSet(true)) {
                var offer = DueList.newBuilder().addDue(Due.newBuilder().setId(id).setDueAtMs(1));
                return call.response().toBuilder().setDue(offer).build();
              }
              return unknownAndThen(code, call, lost);
            });
        assertThat(client.ask("claim-due inventory 0")).as("after %s", code).isEqualTo("ok");
        assertThat(lost).isTrue();
      }
    }
  }

  @Case
  void failsAJointClaimThatLosesAMemberWhileItWaits() {
    own(id).release();
    var waits = new AtomicBoolean();
    var ended = new AtomicBoolean();
    tap.filter(
        call ->
            call.request().hasRenew() && waits.get() && !ended.getAndSet(true)
                ? refuse(call, ErrorCode.SESSION_EXPIRED)
                : call.response());
    try (Owned owner = own(other())) {
      owner.onWanted(() -> waits.set(true));
      assertThat(client.ask(together("wait", other(), id))).isEqualTo("error SESSION_EXPIRED");
      assertThat(client.ask("blamed last")).isEqualTo("ok 1");
    }
    assertThat(client.ask("activate inventory", id, "wait")).isEqualTo("ok 0");
  }

  @Case
  void keepsNothingOfAJointClaimThatIsRefused() {
    own(id).release();
    assertThat(client.ask(together("wait", id, other()))).isEqualTo("error NOT_FOUND");
    until(() -> assertThatCode(() -> own(id).release()).doesNotThrowAnyException());
    try (Owned _ = own(other())) {
      assertThat(client.ask(together("fail", id, other()))).isEqualTo("error OWNED");
      until(() -> assertThatCode(() -> own(id).release()).doesNotThrowAnyException());
    }
    assertThat(client.ask(together("fail", id, id))).isEqualTo("error INVALID");
  }

  /** In UTF-16 the last two ids have the other order, and as signed bytes both come first. */
  @Case
  void holdsOnlyEarlierObjectsWhileItWaitsAndTellsOfTheirClaimantsAfterwards() {
    String first = id + "z";
    String busy = id + "\uFFFD";
    String last = id + "\uD83D\uDE00";
    own(first).release();
    own(last).release();
    var wanted = new CompletableFuture<Boolean>();
    Owned owner = own(busy).onWanted(() -> wanted.complete(true));
    var answer =
        CompletableFuture.supplyAsync(() -> client.ask(together("wait", last, busy, first)));
    wanted.join();

    rival.activate("inventory", last, Claim.WAIT).writeAndRelease("gem".getBytes(UTF_8));
    assertThatThrownBy(() -> own(first)).hasMessageStartingWith("OWNED");
    CompletableFuture<Owned> next = rival.activateAsync("inventory", first, Claim.WAIT);
    owner.release();

    assertThat(answer.join()).isEqualTo("ok 1 0 0");
    until(() -> assertThat(client.ask("status", first)).isEqualTo("ok wanted"));
    assertThat(client.ask("release", first)).isEqualTo("ok");
    next.join().release();
  }

  @Case
  void takesAllObjectsOfADeafOwnerSideBySide() {
    var taken = new CountDownLatch(2);
    List<Owned> owners = List.of(own(id), own(other()));
    owners.forEach(owner -> owner.onWanted(taken::countDown));
    var answer = CompletableFuture.supplyAsync(() -> client.ask(together("take", id, other())));
    until(() -> assertThat(taken.getCount()).isZero());
    assertThat(owners).allMatch(Owned::isOwned);
    owners.reversed().forEach(owner -> owner.writeAndRelease("last".getBytes(UTF_8)));
    assertThat(answer.join()).isEqualTo("ok 1 1");
  }

  @Case
  void updatesOnceThoughItsAnswerIsLostAndChainsOnTheNewTag() {
    String tag = tagOfSaved("1");
    assertRepeatedUnchanged(Response::hasUpdated, update(tag, "2"));
    assertThat(client.ask(update(tag, "2"))).as("a rival's").isEqualTo("error CONFLICT");
    String made = client.ask("add inventory", id, "5");
    assertThat(made).startsWith("ok 3 ");
    assertThat(client.ask(update(made.substring("ok 3 ".length()), "8"))).startsWith("ok 4 ");
    assertThat(activate("fail")).isEqualTo("ok 4 8");
  }

  @Case
  void updatesNothingThatIsOwnedAbsentOrActivatedSinceTheLook() {
    String tag = tagOfSaved("1");
    try (Owned owner = own(id)) {
      owner.write("2".getBytes(UTF_8));
      assertThat(client.ask("add inventory", id, "5")).isEqualTo("error OWNED");
      assertThat(owner.read()).asString(UTF_8).isEqualTo("2");
    }
    assertThat(client.ask(update(tag, "3"))).isEqualTo("error CONFLICT");
    assertThat(client.ask(update("no-tag", "3"))).isEqualTo("error INVALID");
    assertThat(client.ask("update inventory nobody", tag, "3")).isEqualTo("error NOT_FOUND");
    assertThat(client.ask("look inventory", id)).isEqualTo("ok 2 2");
  }

  @Case
  void beginsAgainAfterAnUnknownUpdateOnlyIfAConflictSettlesIt() {
    tagOfSaved("1");
    var looks = new AtomicInteger();
    var updates = new CopyOnWriteArrayList<Update>();
    tap.filter(
        call -> {
          if (call.response().hasContents() && looks.incrementAndGet() == 1) {
            rival.update("inventory", id, _ -> "10".getBytes(UTF_8));
          }
          return call.request().hasUpdate()
                  && updates.add(call.request().getUpdate())
                  && updates.size() == 1
              ? refuse(call, ErrorCode.UNKNOWN)
              : call.response();
        });
    assertThat(client.ask("add inventory", id, "5")).startsWith("ok 3 ");
    assertThat(updates.getLast().getKey()).isNotEqualTo(updates.getFirst().getKey());

    var attempts = new AtomicInteger();
    tap.filter(
        call ->
            call.request().hasUpdate()
                ? refuse(
                    call,
                    attempts.incrementAndGet() == 1 ? ErrorCode.UNKNOWN : ErrorCode.WRONG_VERSION)
                : call.response());
    assertThat(client.ask("add inventory", id, "5")).isEqualTo("error UNKNOWN");
    assertThat(client.ask("look inventory", id)).isEqualTo("ok 4 20");
  }

  /** A host of 0.4.1 that has been removed may still run among the seeds. These are its words. */
  @Case
  void asksAgainWhenAHostDoesNotKnowACallThatItsClusterDoes() {
    String tag = tagOfSaved("1");
    var old =
        Failure.newBuilder()
            .setCode(ErrorCode.INVALID)
            .setMessage("this host does not know the call in field [24]");
    Set<Request.CallCase> met = ConcurrentHashMap.newKeySet();
    tap.filter(
        call ->
            Requests.needsLevelOf05(call.request()) && met.add(call.request().getCallCase())
                ? call.response().toBuilder().setFailure(old).build()
                : call.response());
    assertThat(client.ask(update(tag, "2"))).startsWith("ok 2 ");
    assertThat(client.ask("claim-due inventory 0")).isEqualTo("ok");
    assertThat(met).hasSize(2);
  }

  @Case
  void sendsNoUpdateToAClusterWithOlderHosts() throws IOException {
    String tag = tagOfSaved("1");
    reconnectAtLevel3(new CopyOnWriteArrayList<>());
    assertThat(client.ask(update(tag, "2"))).isEqualTo("error UNAVAILABLE");
    assertThat(client.ask("look inventory", id)).isEqualTo("ok 1 1");
  }

  @Case
  void patchesALargeStateInItsFirstAttemptOnly() {
    create();
    String large = IntStream.range(0, 5000).mapToObj(Integer::toString).collect(joining("-"));
    assertThat(client.ask("write", id, large)).isEqualTo("ok 1");
    var sent = new CopyOnWriteArrayList<Request>();
    tap.filter(
        call ->
            call.response().hasWritten() && sent.add(call.request()) && sent.size() == 2
                ? refuse(call, ErrorCode.UNKNOWN)
                : call.response());
    assertThat(client.ask("write", id, "new" + large.replace("-777-", "!"))).isEqualTo("ok 2");
    assertThat(client.ask("write", id, large)).isEqualTo("ok 3");
    assertThat(client.ask("send", id, large + "!", "inventory", id, "x")).isEqualTo("ok 4");
    assertThat(client.ask("write-and-release", id, "!" + large)).isEqualTo("ok 5");

    assertThat(sent)
        .extracting(request -> request.getSerializedSize() < 1000)
        .containsExactly(true, true, false, true, true);
    assertThat(activate("fail")).isEqualTo("ok 5 !" + large);
  }

  @Case
  void sendsNoPatchToAClusterWithOlderHosts() throws IOException {
    var sent = new CopyOnWriteArrayList<Request>();
    reconnectAtLevel3(sent);
    create();
    String large = "x".repeat(10_000);
    assertThat(client.ask("write", id, large)).isEqualTo("ok 1");
    assertThat(client.ask("write", id, large + "!")).isEqualTo("ok 2");
    assertThat(sent).noneMatch(Patches::isIn);
  }

  @Case
  void setsKeepsAndClearsADueTimeInEveryKindOfWrite() {
    long later = Instant.now().plusSeconds(3600).toEpochMilli();
    String minted = client.ask("mint inventory first", "" + later).substring("ok ".length());
    assertThat(client.ask("due", minted)).isEqualTo("ok " + later);
    assertRepeatedUnchanged(Response::hasWritten, "write-due " + minted + " second " + (later + 1));
    assertThat(client.ask("write", minted, "third")).isEqualTo("ok 3");
    assertThat(client.ask("due", minted)).isEqualTo("ok " + (later + 1));
    assertThat(client.ask("write-due", minted, "x " + (Limits.LAST_DUE_MS + 1)))
        .isEqualTo("error INVALID");
    assertThat(client.ask("write-due", minted, "fourth 0")).isEqualTo("ok 4");
    assertThat(client.ask("look-due inventory", minted)).isEqualTo("ok 0");

    create();
    assertThat(client.ask("write-all", minted, "fifth", id, "x " + later)).isEqualTo("ok");
    assertThat(client.ask("due", id)).isEqualTo("ok " + later);
    assertThat(client.ask("due", minted)).isEqualTo("ok 0");
    assertThat(client.ask("release", id)).isEqualTo("ok");
    assertThat(client.ask(update(rival.look("inventory", id).getTag(), "1 " + (later + 2))))
        .startsWith("ok 2 ");
    assertThat(client.ask("add inventory", id, "1")).startsWith("ok 3 ");
    assertThat(client.ask("look-due inventory", id)).isEqualTo("ok " + (later + 2));
  }

  @Case
  void takesAWriteWithAnotherDueTimeForANewOne() {
    create();
    long later = Instant.now().plusSeconds(3600).toEpochMilli();
    saveUnknown("write-due " + id + " same " + later);
    assertThat(client.ask("write-due", id, "same " + (later + 1))).isEqualTo("ok 2");
    assertThat(rival.look("inventory", id).getDueAtMs()).isEqualTo(later + 1);
  }

  @Case
  void claimsWhatIsDueAndPassesOverOffersThatAreOutOfDate() {
    assertThat(client.ask("claim-due inventory 50")).isEqualTo("ok");
    tagOfSaved("not due");
    Queue<String> stale = new ConcurrentLinkedQueue<>(List.of(id, "nobody"));
    tap.filter(
        call ->
            call.response().hasDue()
                    && !stale.isEmpty()
                    && call.response().getDue().getDueCount() == 0
                ? call.response().toBuilder()
                    .setDue(
                        DueList.newBuilder()
                            .addDue(Due.newBuilder().setId(stale.remove()).setDueAtMs(1)))
                    .build()
                : call.response());
    assertThat(client.ask("claim-due inventory 0")).isEqualTo("ok");
    assertThat(stale).isEmpty();
    rival.activate("inventory", id, Claim.WAIT).close();

    Instant soon = Instant.now().plusMillis(500);
    Owned escrow = rival.mint("inventory", "sword".getBytes(UTF_8), soon);
    escrow.close();
    assertThat(client.ask("claim-due inventory 20000")).isEqualTo("ok " + escrow.id());
    assertThat(Instant.now().toEpochMilli()).isGreaterThanOrEqualTo(soon.toEpochMilli());
    assertThat(client.ask("delete", escrow.id())).isEqualTo("ok");
  }

  @Case
  void sendsNoDueTimeToAClusterWithOlderHosts() throws IOException {
    var sent = new CopyOnWriteArrayList<Request>();
    reconnectAtLevel3(sent);
    create();
    assertThat(client.ask("write-due", id, "x 5")).isEqualTo("error UNAVAILABLE");
    assertThat(sent).noneMatch(Requests::needsLevelOf05);
  }

  /** As when a primary fails with the claim, and its successor refuses the repeat. */
  private static Response unknownAndThen(ErrorCode code, Tap.Exchange call, AtomicBoolean lost) {
    return call.response().getFailure().getCode() == ErrorCode.OWNED
        ? refuse(call, lost.getAndSet(true) ? code : ErrorCode.UNKNOWN)
        : call.response();
  }

  private void reconnectAtLevel3(List<Request> sent) throws IOException {
    client.close();
    tap.filter(
        call -> {
          sent.add(call.request());
          var answer = call.response().toBuilder();
          if (answer.hasLease()) {
            answer.getLeaseBuilder().setApiLevel(3);
          }
          return answer.build();
        });
    client = new Candidate(command, tap.addresses());
  }

  private String tagOfSaved(String state) {
    own(id).writeAndRelease(state.getBytes(UTF_8));
    return client.ask("tag inventory", id).substring("ok ".length());
  }

  private String update(String tag, String state) {
    return "update inventory " + id + " " + tag + " " + state;
  }

  private Owned own(String name) {
    return rival.activate("inventory", name, Claim.FAIL.orCreate());
  }

  private static String together(String how, String... ids) {
    return "activate-together " + how + " inventory " + String.join(" inventory ", ids);
  }

  private String other() {
    return id + "2";
  }

  private void createBoth() {
    create();
    assertThat(client.ask("activate inventory", other(), "fail create")).isEqualTo("ok 0");
  }
}
