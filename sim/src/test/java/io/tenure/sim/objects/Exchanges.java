package io.tenure.sim.objects;

import com.google.protobuf.ByteString;
import io.tenure.client.AtomicWrite;
import io.tenure.client.Holding;
import io.tenure.core.rpc.Async;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.TransferStep;
import io.tenure.protocol.Ids;
import io.tenure.protocol.Requests;
import io.tenure.protocol.wire.Outgoing;
import io.tenure.protocol.wire.Part;
import io.tenure.protocol.wire.Write;
import io.tenure.protocol.wire.Written;
import io.tenure.sim.group.SimGroup;
import io.tenure.sim.world.SimNetwork;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** The steps that stories about letters and atomic writes are told in. */
final class Exchanges {
  static final String RACK = SimGroup.INVENTORY.name();
  static final String CLUSTER = SimGroup.ESCROW.name();

  final Stage stage;

  Exchanges(Stage stage) {
    this.stage = stage;
  }

  static Part.Builder state(String text) {
    return Part.newBuilder().setWrite(Write.newBuilder().setState(ByteString.copyFromUtf8(text)));
  }

  static Outgoing.Builder letter(String className, String id, String body) {
    return Outgoing.newBuilder()
        .setTo(Requests.name(className, id))
        .setBody(ByteString.copyFromUtf8(body));
  }

  Holding holding(String cluster, String className, String id, String text) {
    Holding holding = stage.hold(cluster, className, id);
    stage.await(stage.client(cluster).write(holding, text));
    return holding;
  }

  /** Saves an empty state, and sends what was in it. */
  Async<Written> give(String cluster, Holding from, String to) {
    Outgoing.Builder all = letter(from.className(), to, Stage.text(from));
    return stage.client(cluster).write(from, state("").addSend(all).build());
  }

  /** Each object gets the state of the next. The longest state decides, and else the first. */
  Async<Written> rotate(String cluster, Holding... all) {
    return stage
        .client(cluster)
        .writeAll(
            IntStream.range(0, all.length)
                .mapToObj(
                    i ->
                        new AtomicWrite.Entry(
                            all[i], state(Stage.text(all[(i + 1) % all.length])).build()))
                .toList());
  }

  /** The bodies of its letters, each after the reason if it has returned. */
  List<String> inbox(String cluster, Holding holding) {
    return stage.await(stage.client(cluster).inbox(holding)).getLettersList().stream()
        .map(
            each ->
                (each.hasReturned() ? each.getReturned() + " " : "")
                    + each.getBody().toStringUtf8())
        .toList();
  }

  void consumeAll(String cluster, Holding holding, String text) {
    Part.Builder draft = state(text);
    stage
        .await(stage.client(cluster).inbox(holding))
        .getLettersList()
        .forEach(each -> draft.addConsume(each.getId()));
    stage.await(stage.client(cluster).write(holding, draft.build()));
  }

  /** The state, or the name of the refusal's code. */
  String look(String cluster, String className, String id) {
    return outcome(
        stage.client(cluster).look(className, id).map(seen -> seen.getState().toStringUtf8()));
  }

  /** "new", "repeat", or the name of the refusal's code. */
  String post(String cluster, String className, String id, String key, long issuedAtMs) {
    return outcome(
        stage
            .client(cluster)
            .post(className, id, key, issuedAtMs, ByteString.copyFromUtf8(key))
            .map(posted -> posted.getRepeat() ? "repeat" : "new"));
  }

  private String outcome(Async<String> call) {
    return stage.await(call.recover(refusal -> Async.of(refusal.code().name())));
  }

  static Predicate<SimNetwork.Flight> step(TransferStep.KindCase kind) {
    return flight ->
        flight.body() instanceof ClusterRequest request && request.getStep().getKindCase() == kind;
  }

  static Predicate<SimNetwork.Flight> about(String id) {
    return flight -> flight.body() instanceof ClusterRequest request && request.getId().equals(id);
  }

  static Predicate<SimNetwork.Flight> stepAnswerTo(String cluster) {
    return flight ->
        flight.body() instanceof ClusterAnswer answer
            && answer.hasStep()
            && flight.to().cluster().equals(cluster);
  }

  SimNetwork.Fault drop(Predicate<SimNetwork.Flight> which) {
    return stage.world.network().drop(which);
  }

  /** Holds back the first such message, until the fault is healed. */
  SimNetwork.Fault holdFirst(Predicate<SimNetwork.Flight> which) {
    var met = new AtomicBoolean();
    return stage.world.network().hold(flight -> which.test(flight) && !met.getAndSet(true));
  }

  /** An id in one of a stage's two shards. Only steps between those cross the network. */
  static String inShard(int shard, String name) {
    return IntStream.range(0, 100)
        .mapToObj(i -> name + i)
        .filter(id -> Ids.shard(Ids.hash(id), 2) == shard)
        .findFirst()
        .orElseThrow();
  }
}
