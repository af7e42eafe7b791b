package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Address;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Paced;
import io.tenure.core.wire.ControlFetch;
import io.tenure.core.wire.ControlFetched;
import io.tenure.core.wire.ControlPush;
import io.tenure.core.wire.RelayedPush;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of following: pushes the commits to every host, and serves those behind. In a
 * large cluster, those that {@linkplain StateMachine#canWait can wait} go a few times a second.
 */
final class LogPublisher {
  /** The rest after a push, for each host that it went to. Commits gather meanwhile. */
  private static final long PACE_NANOS = 200_000;

  private static final long LAZY_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

  private static final int CHUNK_BYTES = 1 << 20;

  /** Shared by all who fetch while the recent entries still lead on from it. */
  private record Image(long id, long index, ByteString bytes) {}

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final Consensus consensus;
  private final StateMachines machines;
  private final RosterMachine roster;
  private final Paced pushes;
  private final Coalesced lazyPushes;
  private final RelayGroups relayGroups;
  private long pushed;
  private boolean announced;
  private @Nullable Image image;

  LogPublisher(
      Ports ports,
      Messenger messenger,
      Identity identity,
      Consensus consensus,
      StateMachines machines,
      RosterMachine roster,
      RelayGroups relayGroups) {
    this.relayGroups = relayGroups;
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.consensus = consensus;
    this.machines = machines;
    this.roster = roster;
    pushes = new Paced(ports.scheduler(), this::push);
    lazyPushes = new Coalesced(ports.scheduler(), LAZY_NANOS, this::hurry);
    messenger.serve(ControlFetch.class, Scope.CLUSTER, this::serve);
    machines.onApplied(this::schedule);
    consensus.onLeadership(this::leadershipChanged);
  }

  /**
   * What every host should have by now. Told of more, each would fetch what the next push brings.
   */
  long pushed() {
    return pushed;
  }

  private void leadershipChanged() {
    image = null;
    // A new leader's first push says who leads, and carries at least its own first entry.
    pushed = machines.recent().beforeLast();
    announced = false;
    pushes.rest(0);
    pushes.request();
  }

  /** Some host waits for more than an answer can carry. */
  void hurry() {
    if (pushed < machines.index()) {
      pushes.request();
    }
  }

  private void schedule() {
    if (consensus.leadingTerm() == 0) {
      return;
    }
    if (machines.urgentIndex() > pushed || !relayGroups.carryTheLog()) {
      pushes.request();
    } else {
      lazyPushes.request();
    }
  }

  private void push() {
    if (consensus.leadingTerm() == 0) {
      return;
    }
    ControlPush push = since(machines.recent().reachBackTo(pushed) ? pushed : machines.index());
    pushed = machines.index();
    List<List<Address>> groups = relayGroups.all();
    boolean large = relayGroups.carryTheLog();
    pushes.rest((large ? 2 * groups.size() : roster.hosts().size()) * PACE_NANOS);
    if (large && announced) {
      groups.forEach(group -> relay(push, group));
      return;
    }
    announced = true;
    for (Roster.Host host : roster.hosts()) {
      if (host.up() && !host.peer().address().equals(ports.self().address())) {
        messenger.send(host.peer().address(), push);
      }
    }
  }

  /** Two relays pass it on, since the push that matters most tells of dead hosts. */
  private void relay(ControlPush push, List<Address> group) {
    var relayed = RelayedPush.newBuilder().setPush(push).setLeader(ports.self().address().text());
    group.stream().skip(2).forEach(other -> relayed.addOnward(other.text()));
    RelayedPush message = relayed.build();
    group.stream().limit(2).forEach(relay -> messenger.send(relay, message));
  }

  private ControlPush since(long index) {
    return ControlPush.newBuilder()
        .setEra(identity.era())
        .setTerm(consensus.leadingTerm())
        .setAfter(index)
        .addAllEntries(machines.recent().after(index))
        .setLatest(machines.index())
        .build();
  }

  private Async<ControlFetched> serve(Peer from, ControlFetch fetch) {
    if (consensus.leadingTerm() == 0 || fetch.getEra() != identity.era()) {
      throw consensus.notLeading();
    }
    var fetched = ControlFetched.newBuilder();
    // A new host is spared the history.
    if (fetch.getAfter() != 0 && machines.recent().reachBackTo(fetch.getAfter())) {
      return Async.of(fetched.setPush(since(fetch.getAfter())).build());
    }
    boolean resumes = image != null && image.id() == fetch.getImage() && fetch.getOffset() > 0;
    if (image == null || !(resumes || machines.recent().reachBackTo(image.index()))) {
      image =
          new Image(ports.random().nextLong(), machines.index(), machines.image().toByteString());
    }
    int offset = resumes ? fetch.getOffset() : 0;
    int end = Math.min(image.bytes().size(), offset + CHUNK_BYTES);
    var chunk =
        ControlFetched.Chunk.newBuilder()
            .setImage(image.id())
            .setOffset(offset)
            .setData(image.bytes().substring(offset, end))
            .setLast(end == image.bytes().size());
    return Async.of(fetched.setChunk(chunk).build());
  }
}
