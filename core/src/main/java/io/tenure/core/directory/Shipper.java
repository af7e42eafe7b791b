package io.tenure.core.directory;

import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Places;
import io.tenure.core.port.Probe;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Parcels;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Scanned;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest.Priority;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.wire.ErrorCode;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;

/** Passes the entries of a superseded list on to the keepers that take its {@link Places}. */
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
    Places places = places(key, list);
    if (Carrier.isChosen(entry)) {
      return deliver(name, decision(entry), places);
    }
    if (entry.getPromised() == 0) {
      return entry.getErasedMs() == 0 ? Async.DONE : deliver(name, entry.toBuilder(), places);
    }
    return directory
        .settle(name, entry.getPromised())
        .then(
            chosen ->
                chosen.getFirstHome() == 0 ? Async.DONE : deliver(name, decision(chosen), places));
  }

  /**
   * Ships those of a slot's entries that were chosen when they were scanned, since a choice never
   * changes. Gives the names that are left.
   */
  public Async<Set<String>> shipAll(List<Scanned> entries, int list) {
    Key first = entries.getFirst().key();
    Places places = places(first, list);
    var undecided = new HashSet<String>();
    var decisions = Parcel.newBuilder();
    for (Scanned scanned : entries) {
      DirectoryEntry entry = scanned.head(DirectoryEntry.getDefaultInstance());
      if (Carrier.isChosen(entry)) {
        probe.count("directory_entry_shipped");
        decisions.addItems(
            Parcel.Item.newBuilder().setId(scanned.key().id()).setEntry(decision(entry)));
      } else {
        undecided.add(scanned.key().id());
      }
    }
    if (decisions.getItemsCount() == 0) {
      return Async.of(undecided);
    }
    var slot = new Slot(configView, rpc, first.id());
    Parcel parcel = decisions.build();
    return tellEnough(
            slot, places, members -> slot.sendAll(members, Step.LEARN, parcel, Priority.SWEEP))
        .map(receipts -> Parcels.union(List.of(undecided, Parcels.union(receipts))));
  }

  private Places places(Key key, int list) {
    Places places = Places.after(configView.chain(ShardId.DIRECTORY, key.subject()), list);
    if (places == null) {
      throw Refusals.superseded();
    }
    return places;
  }

  private static DirectoryEntry.Builder decision(DirectoryEntry chosen) {
    return chosen.toBuilder().clearPromised().clearBallot().setDecided(true);
  }

  private Async<Done> deliver(String name, DirectoryEntry.Builder news, Places places) {
    probe.count("directory_entry_shipped");
    var slot = new Slot(configView, rpc, name);
    return tellEnough(slot, places, members -> slot.tellInBackground(members, news))
        .map(told -> Done.DONE);
  }

  /**
   * The answers of all the newcomers, or else of a majority of the current list. That votes in
   * every ballot, and unlike a list in between it has no member that is gone.
   */
  private <T> Async<List<T>> tellEnough(
      Slot slot, Places places, Function<List<Integer>, List<Async<T>>> tell) {
    Supplier<Async<List<T>>> majority =
        () -> Async.first(Places.majority(slot.current), tell.apply(slot.current.getMembersList()));
    List<Integer> newcomers = places.newcomers();
    Gone gone = configView.losses().gone();
    if (!places.newcomersSuffice()
        || newcomers.stream()
            .anyMatch(
                each ->
                    rpc.seemsDark(each)
                        || gone.lost(each, ShardId.DIRECTORY, Part.ANY).isWrittenOff())) {
      return majority.get();
    }
    return Async.all(tell.apply(newcomers))
        .recover(
            refusal ->
                refusal.code() == ErrorCode.OVERLOADED ? Async.refused(refusal) : majority.get());
  }
}
