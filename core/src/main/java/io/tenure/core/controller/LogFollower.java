package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.ControlFetch;
import io.tenure.core.wire.ControlFetched;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.ControlPush;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Applies what the leader pushes, and fetches from it whatever was missed. */
final class LogFollower {
  private static final long FETCH_NANOS = Duration.ofSeconds(1).toNanos();

  /** A busy leader's answers come late, and asking again at once would only keep it busy. */
  private static final long LONGEST_FETCH_NANOS = Duration.ofSeconds(4).toNanos();

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final StateMachines machines;
  private long latest;
  private long patienceNanos = FETCH_NANOS;
  private @Nullable Address fetchingFrom;
  private long image;
  private ByteString imageSoFar = ByteString.EMPTY;

  LogFollower(Ports ports, Messenger messenger, Identity identity, StateMachines machines) {
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.machines = machines;
  }

  void take(Address leader, ControlPush push) {
    if (push.getAfter() <= machines.index()) {
      push.getEntriesList().forEach(machines::apply);
    }
    leaderHas(leader, push.getLatest());
  }

  void leaderHas(Address leader, long index) {
    latest = Math.max(latest, index);
    if (index > machines.index() && !leader.equals(fetchingFrom)) {
      fetch(leader);
    }
  }

  private void fetch(Address leader) {
    fetchingFrom = leader;
    long era = identity.era();
    long before = machines.index();
    var request =
        ControlFetch.newBuilder()
            .setEra(era)
            .setAfter(before)
            .setImage(image)
            .setOffset(imageSoFar.size());
    messenger
        .call(leader, request.build(), ControlFetched.class, patienceNanos)
        .whenDone(
            fetched -> {
              patienceNanos = FETCH_NANOS;
              if (finish(leader) && identity.era() == era) {
                fetched(leader, fetched);
                // Without progress, the next heartbeat's answer starts another try.
                if (fetched.hasChunk() || machines.index() > before) {
                  leaderHas(leader, latest);
                }
              }
            },
            refusal -> {
              patienceNanos = Math.min(2 * patienceNanos, LONGEST_FETCH_NANOS);
              finish(leader);
            });
  }

  private boolean finish(Address leader) {
    boolean current = leader.equals(fetchingFrom);
    if (current) {
      fetchingFrom = null;
    }
    return current;
  }

  private void fetched(Address leader, ControlFetched fetched) {
    if (fetched.hasPush()) {
      imageSoFar = ByteString.EMPTY;
      take(leader, fetched.getPush());
      return;
    }
    ControlFetched.Chunk chunk = fetched.getChunk();
    if (chunk.getOffset() == 0) {
      image = chunk.getImage();
      imageSoFar = ByteString.EMPTY;
    }
    if (chunk.getImage() == image && chunk.getOffset() == imageSoFar.size()) {
      imageSoFar = imageSoFar.concat(chunk.getData());
      if (chunk.getLast()) {
        ControlImage whole = Formats.parse(ControlImage.parser(), imageSoFar);
        imageSoFar = ByteString.EMPTY;
        ports.probe().count("controller_image_fetched");
        machines.install(whole);
      }
    }
  }
}
