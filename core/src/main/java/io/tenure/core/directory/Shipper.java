package io.tenure.core.directory;

import io.tenure.core.gossip.Places;
import io.tenure.core.port.Probe;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;

/** Passes one entry of a superseded list on to the keepers that take its {@link Places}. */
public final class Shipper {
  private final Probe probe;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Directory directory;

  public Shipper(Probe probe, ConfigView configView, ClusterRpc rpc, Directory directory) {
    this.probe = probe;
    this.configView = configView;
    this.rpc = rpc;
    this.directory = directory;
  }

  /**
   * Completes once the later list needs this keeper no more for the name. A vote or a promise is
   * not copied, but overtaken by a ballot in both lists, after which it cannot count.
   */
  public Async<Done> ship(Key key, DirectoryEntry entry, int list) {
    String name = key.id();
    Places places = Places.after(configView.chain(ShardId.DIRECTORY, key.subject()), list);
    if (places == null) {
      throw Refusals.superseded();
    }
    if (Carrier.isChosen(entry)) {
      return deliver(name, entry, places);
    }
    if (entry.getPromised() == 0) {
      return Async.DONE;
    }
    return directory
        .settle(name, entry.getPromised())
        .then(chosen -> chosen.getFirstHome() == 0 ? Async.DONE : deliver(name, chosen, places));
  }

  private Async<Done> deliver(String name, DirectoryEntry chosen, Places places) {
    probe.count("directory_entry_shipped");
    var slot = new Slot(configView, rpc, name);
    var decision = chosen.toBuilder().clearPromised().clearBallot().setDecided(true);
    List<Integer> newcomers = places.newcomers();
    if (!places.newcomersSuffice() || newcomers.stream().anyMatch(rpc::seemsDark)) {
      return deliverToMajority(slot, decision, places);
    }
    return Async.all(slot.tellInBackground(newcomers, decision))
        .handle(
            told -> Async.DONE,
            refusal ->
                refusal.code() == ErrorCode.OVERLOADED
                    ? Async.refused(refusal)
                    : deliverToMajority(slot, decision, places));
  }

  private static Async<Done> deliverToMajority(
      Slot slot, DirectoryEntry.Builder decision, Places places) {
    return Async.first(
            Places.majority(places.to()),
            slot.tellInBackground(places.to().getMembersList(), decision))
        .map(told -> Done.DONE);
  }
}
