package io.tenure.sim.objects;

import static io.tenure.sim.objects.Forgetting.ESCROW;
import static io.tenure.sim.objects.Forgetting.INVENTORY;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.tenure.client.Claim;
import io.tenure.core.catalog.ObjectInfo;
import io.tenure.core.catalog.Pages;
import io.tenure.core.config.change.ClassSpec;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.config.change.Seats;
import io.tenure.core.port.Release;
import io.tenure.core.record.Key;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.PageRequest;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Hold;
import io.tenure.protocol.wire.Request;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import io.tenure.sim.world.World;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Cluster a wrongly keeps an old copy while the object is stranded in d. That takes an older
 * release or a bug, so these stories plant it. Then d returns.
 */
class SetAsideTest {
  private static final String ID = Forgetting.idIn(INVENTORY, 0, "p");
  private static final String PROTECTED = Forgetting.idIn(ESCROW, 0, "p");

  private Stage stage = Stage.of("a", "b", "c", "d");

  /** Each creation raises the stranded record, so that many make it outrank the kept one. */
  @ParameterizedTest
  @ValueSource(ints = {0, 20})
  void theStrandedRecordGivesWayAndItsStateIsKept(int creations) {
    giveWay(creations);

    assertOneObject("inventory", ID);
    assertThat(stage.world.probe("rebuild_record_gave_way")).isPositive();
    assertThat(stage.world.probe("rebuild_record_set_aside")).isPositive();
    assertThat(rivals("inventory", ID)).containsExactlyInAnyOrder("old", "new, set aside");
  }

  @Test
  void anObjectThatMovesBetweenTwoAnswersOfTheSurveyIsNotOverlooked() {
    stage.put("a", "inventory", ID, "old");
    Runnable returns = keepWrongly(ID, 20);
    var moving = new AtomicReference<Async<?>>();
    stage
        .world
        .network()
        .drop(
            flight -> {
              if (!(flight.body() instanceof ClusterRequest request)
                  || !request.getPeek().getCandidates()
                  || !flight.to().cluster().equals("a")) {
                return false;
              }
              if (moving.get() == null) {
                moving.set(moveToCAfterItHasAnswered());
              }
              return !moving.get().isDone();
            });

    returns.run();

    assertThat(moving.get().succeeded()).isTrue();
    assertThat(rivals("inventory", ID)).containsExactlyInAnyOrder("old", "new, set aside");
  }

  private Async<?> moveToCAfterItHasAnswered() {
    var done = new Async<Object>();
    Runnable move =
        () ->
            stage
                .client("c")
                .activate("inventory", ID, Claim.FAIL)
                .then(stage.client("c")::release)
                .always(() -> stage.world.after(Stage.ROUND_TRIP, () -> done.complete(ID)));
    stage.world.after(Stage.ROUND_TRIP, move);
    return done;
  }

  @Test
  void anOperatorIsShownBothObjectsOfAnIdThatIsHeldTwice() {
    stage.put("d", "escrow", PROTECTED, "new");
    assertThat(rivals("escrow", PROTECTED)).isEmpty();

    keepAsAnOlderHeirDid(PROTECTED);

    assertThat(rivals("escrow", PROTECTED)).containsExactlyInAnyOrder("old", "new");
  }

  @Test
  void aLaterRebuildSetsAsideOneOfTwoObjectsThatAnOlderHeirLeft() {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(Release.V0_5)),
            List.of("a", "b", "c", "d"));
    stage.put("d", "escrow", PROTECTED, "new");
    stage.rebuild("a");
    keepAsAnOlderHeirDid(PROTECTED);
    stage.upgrade("a", "b", "c", "d");

    stage.rebuild("d");
    stage.awaitHandover("b");

    assertThat(rivals("escrow", PROTECTED)).containsExactlyInAnyOrder("old", "new, set aside");
  }

  @Test
  void aStateThatWasSetAsideOutlastsARebuildAndARetirement() {
    giveWay(0);

    stage.get("c", "inventory", ID);
    stage.rebuild("b");
    stage.awaitHandover("c");
    stage.retire("c", "b", "c");
    stage.awaitHandover("c");

    assertThat(statesAside("c", INVENTORY)).containsExactly("new");
  }

  @Test
  void aStateThatWasSetAsideGoesOnceItsObjectIsErased() {
    giveWay(0);
    stage.run(150);
    assertThat(statesAside("b", INVENTORY)).containsExactly("new");

    Hold hold = stage.holdPastTheLibrary("a", "inventory", ID);
    var erasure = Request.newBuilder().setDelete(hold.toBuilder().setErase(true));
    assertThat(stage.raw("a", erasure).hasFailure()).isFalse();
    stage.run(70);

    assertThat(statesAside("b", INVENTORY)).isEmpty();
  }

  @Test
  void aMintedIdThatGaveWayStaysDeletedAndKeepsItsStateAside() {
    String id = mintInTheFirstShard();
    Runnable returns = keepWrongly(id, 0);
    stage.await(stage.client("a").delete(stage.hold("a", "inventory", id)));

    returns.run();
    stage.run(120);

    assertThat(stage.shown("b", "inventory", id)).isEqualTo("NOT_FOUND");
    var inspector = stage.group.node("c").objects().inspector();
    assertThat(stage.refusal(inspector.show("inventory", id, false, false)))
        .isEqualTo(ErrorCode.NOT_FOUND);
    assertThat(statesAside("b", INVENTORY)).containsExactly("new");
  }

  @Test
  void aProtectedRecordThatAnOlderHeirIgnoredGivesWayAfterTheUpgrade() {
    returnOnceUpgraded("a", "b", "c");
    stage.awaitHandover("b");

    assertThat(statesAside("b", ESCROW)).containsExactly("new");
    assertOneObject("escrow", PROTECTED);
  }

  @Test
  void nothingIsSetAsideWhileAnOlderClusterCouldInheritIt() {
    returnOnceUpgraded("a", "b");
    stage.run(60);

    assertThat(statesAside("b", ESCROW)).isEmpty();
    assertThatThrownBy(() -> rivals("escrow", PROTECTED))
        .hasMessageContaining("finish the upgrade");
    assertThat(new Forgetting(stage).notesOn("c"))
        .anyMatch(note -> note.contains("Until it is upgraded"));
    assertThat(stage.get("a", "escrow", PROTECTED)).isEqualTo("old");

    stage.upgrade("c");
    stage.awaitHandover("b");

    assertThat(statesAside("b", ESCROW)).containsExactly("new");
    assertOneObject("escrow", PROTECTED);
  }

  @Test
  void aStateThatWasSetAsideGoesOnceItsForgottenMintIsErased() {
    String id = mintInTheFirstShard();
    keepWrongly(id, 0).run();
    stage.await(stage.client("a").delete(stage.hold("a", "inventory", id)));
    stage.run(120);

    var erasure =
        Activate.newBuilder()
            .setClassName("inventory")
            .setId(id)
            .setSession(stage.await(stage.client("a").session()))
            .setRequest(1_000);
    stage.raw("a", Request.newBuilder().setActivate(erasure.setErase(true)));
    stage.run(70);

    assertThat(statesAside("b", INVENTORY)).isEmpty();
  }

  @Test
  void aMintedIdsStateThatWasSetAsideIsListedForARestoreButANamesIsNot() {
    giveWay(0);
    assertThat(listedAside()).isEmpty();

    stage = Stage.of("a", "b", "c", "d");
    mintInTheFirstShard();
    String id = mintInTheFirstShard();
    keepWrongly(id, 0).run();
    assertThat(listedAside()).containsExactly(id);
  }

  private List<String> listedAside() {
    Pages pages = stage.group.node("c").objects().pages();
    var all =
        PageRequest.newBuilder().setEndHash(Pages.HASH_END).setErasures(true).setSetAside(true);
    return pages.sourcesOfErasures("inventory").objects().stream()
        .map(source -> stage.await(pages.read("inventory", source.seat(), false, all.build())))
        .flatMap(page -> page.objects().stream())
        .map(ObjectInfo::id)
        .toList();
  }

  private void returnOnceUpgraded(String... upgraded) {
    stage =
        new Stage(
            new World(1),
            3,
            group -> group.hosts().forEach(host -> host.install(Release.V0_5)),
            List.of("a", "b", "c", "d", "e"));
    var standbys =
        Map.of(
            "a",
            List.of("b", "c"),
            "b",
            List.of("a", "c"),
            "c",
            List.of("a", "b"),
            "d",
            List.of("e", "c"),
            "e",
            List.of("b", "c"));
    var escrow = new ClassSpec("escrow", 3, true, SimGroup.ESCROW.rules(), standbys, false);
    stage.group.change("a", new ConfigChange.ApplyClasses(List.of(escrow)));
    stage.awaitHandover("a");
    stage.put("d", "escrow", PROTECTED, "new");
    stage.run(3);
    SimNetwork.Fault dark = stage.darken("d", "e");
    stage.group.change("b", new ConfigChange.Retire(List.of("d", "e"), true, "b"));
    stage.run(30);
    stage.rebuild("a");
    keepAsAnOlderHeirDid(PROTECTED);
    stage.upgrade(upgraded);

    dark.heal();
  }

  private void giveWay(int creations) {
    stage.put("a", "inventory", ID, "old");
    keepWrongly(ID, creations).run();
  }

  /** Gives what lets d return. */
  private Runnable keepWrongly(String id, int creations) {
    Runnable forget = new Rewinding(stage, "a", INVENTORY).toNowButForMarks();
    for (int each = 0; each < creations; each++) {
      stage.await(stage.client("d").delete(stage.hold("d", "inventory", id)));
    }
    stage.put("d", "inventory", id, "new");
    SimNetwork.Fault dark = stage.darken("d");
    stage.retire("b", "d", "b");
    stage.run(30);
    forget.run();
    stage.rebuild("a");
    assertThat(stage.get("a", "inventory", id)).isEqualTo("old");
    return () -> {
      dark.heal();
      stage.awaitHandover("b");
    };
  }

  private String mintInTheFirstShard() {
    while (true) {
      var minted = stage.await(stage.client("a").mint("inventory", ByteString.copyFromUtf8("old")));
      stage.await(stage.client("a").release(minted));
      if (Forgetting.shardOf(minted.id()) == 0) {
        return minted.id();
      }
    }
  }

  private void keepAsAnOlderHeirDid(String id) {
    long cluster = stage.group.node("a").controller().clusterId();
    int seat = Seats.of(stage.group.configurations().latest(), cluster).getId();
    Head kept = Head.newBuilder().setKind(Head.Kind.HELD).setGeneration(9).setVersion(1).build();
    var record =
        new Change.Save(
            new Key(Key.Kind.HOME, seat, 0, id).bytes(),
            kept.toByteString(),
            ByteString.copyFromUtf8("old"));
    stage.await(new Forgetting(stage).primary("a", new ShardId(ESCROW, 0)).commit(record));
  }

  private void assertOneObject(String className, String id) {
    var held = stage.hold("a", className, id);
    assertThat(Stage.text(held)).isEqualTo("old");
    assertThat(List.of("b", "c"))
        .map(each -> stage.shown(each, className, id))
        .containsOnly("OWNED");
    stage.await(stage.client("a").release(held));
    assertThat(stage.get("b", className, id)).isEqualTo("old");
  }

  private List<String> rivals(String className, String id) {
    return stage
        .await(stage.group.node("c").objects().rivals().of(className, id, true))
        .rivals()
        .stream()
        .map(
            rival ->
                new String(Base64.getDecoder().decode(rival.object().state()), UTF_8)
                    + (rival.setAside() ? ", set aside" : ""))
        .toList();
  }

  private List<String> statesAside(String cluster, int table) {
    return new Forgetting(stage).statesAside(cluster, table);
  }
}
