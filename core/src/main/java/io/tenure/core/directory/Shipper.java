package io.tenure.core.directory;

import io.tenure.core.config.change.Gone;
import io.tenure.core.config.change.Gone.Part;
import io.tenure.core.config.change.Places;
import io.tenure.core.port.Probe;
import io.tenure.core.port.Release;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Parcels;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.ClusterRequest.Priority;
import io.tenure.core.wire.DirectoryCall.Step;
import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.ListChain;
import io.tenure.core.wire.Parcel;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Passes the entries of a superseded list on to the keepers that take its {@link Places}. After a
 * change that release 0.2 began, which was not made in place, those are a majority of the new list.
 */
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

  /** For a row that {@link #shipAll} has left. It may have been folded since. */
  public Async<Done> ship(ServedShard served, Key row, int list) {
    var entries = new Entries(configView, served, row.subject(), row.list());
    return ship(row.id(), entries.read(row.id()), places(row, list));
  }

  /**
   * Completes once the later list needs this keeper no more for the name. A vote or a promise is
   * not copied, but overtaken by a ballot in both lists, after which it cannot count.
   */
  private Async<Done> ship(String name, DirectoryEntry entry, @Nullable Places places) {
    if (Entries.isChosen(entry)) {
      return deliver(name, Entries.decision(entry), places);
    }
    if (entry.getPromised() == 0) {
      return entry.getErasedMs() + entry.getHintGeneration() == 0
          ? Async.DONE
          : deliver(name, entry, places);
    }
    // A list with entries of its own is sealed by any ballot that reads it.
    return (places == null
            ? directory.resolve(name, 0)
            : directory.settle(name, entry.getPromised()))
        .then(
            chosen ->
                chosen.getFirstHome() == 0
                    ? Async.DONE
                    : deliver(name, Entries.decision(chosen), places));
  }

  /**
   * Ships the entries of rows and pages that were chosen when an {@link EntryScan} met them, since
   * a choice never changes. Gives the rows that are left. No page is left, as it may have split.
   */
  public Async<Set<String>> shipAll(List<Scanned> lot, int list) {
    Places places = places(lot.getFirst().key(), list);
    List<Scanned> rows = lot.stream().filter(record -> !PageTree.owns(record.key())).toList();
    List<PackedNames> pages =
        lot.stream()
            .filter(record -> PageTree.owns(record.key()) && !record.front().head().isEmpty())
            .map(page -> new PackedNames(page.front().head()))
            .toList();
    if (pages.isEmpty() || !configView.groupRuns(Release.V0_5_1)) {
      return shipInParcel(lot, places);
    }
    var slot = new Slot(configView, rpc, pages.getFirst().firstName());
    return tellEnough(
            slot,
            places,
            members -> members.stream().map(to -> slot.sendPacked(to, pages)).toList())
        .then(
            taken -> {
              if (taken.contains(false)) {
                return shipInParcel(lot, places);
              }
              probe.count("directory_pages_shipped_packed");
              for (int left = pages.stream().mapToInt(PackedNames::count).sum(); left > 0; left--) {
                probe.count("directory_entry_shipped");
              }
              return shipInParcel(rows, places);
            });
  }

  private Async<Set<String>> shipInParcel(List<Scanned> lot, @Nullable Places places) {
    var leftRows = new HashSet<String>();
    var packed = new HashMap<String, DirectoryEntry>();
    var decisions = Parcel.newBuilder();
    for (Scanned record : lot) {
      Map<String, DirectoryEntry> entries = EntryScan.entriesIn(record);
      if (PageTree.owns(record.key())) {
        packed.putAll(entries);
      }
      entries.forEach(
          (name, entry) -> {
            if (Entries.isChosen(entry)) {
              probe.count("directory_entry_shipped");
              decisions.addItems(
                  Parcel.Item.newBuilder().setId(name).setEntry(Entries.decision(entry)));
            } else {
              leftRows.add(name);
            }
          });
    }
    if (decisions.getItemsCount() == 0) {
      return Async.of(leftRows);
    }
    var slot = new Slot(configView, rpc, decisions.getItems(0).getId());
    Parcel parcel = decisions.build();
    return tellEnough(
            slot, places, members -> slot.sendAll(members, Step.LEARN, parcel, Priority.SWEEP))
        .then(
            receipts -> {
              Set<String> left = Parcels.union(receipts);
              leftRows.addAll(left);
              packed.keySet().retainAll(left);
              return shipEach(packed, places).map(_ -> leftRows);
            });
  }

  private Async<?> shipEach(Map<String, DirectoryEntry> entries, @Nullable Places places) {
    var shipped = new ArrayList<Async<Done>>();
    entries.forEach(
        (name, entry) -> shipped.add(ship(name, Entries.inForce(configView, name, entry), places)));
    return Async.all(shipped);
  }

  /** Null if the change is not made in place. */
  private @Nullable Places places(Key key, int list) {
    ListChain chain = configView.chain(ShardId.DIRECTORY, key.subject());
    Places places = Places.after(chain, list);
    if (places == null && Places.isInPlace(ConfigView.current(chain))) {
      throw Refusals.superseded();
    }
    return places;
  }

  private Async<Done> deliver(String name, DirectoryEntry news, @Nullable Places places) {
    probe.count("directory_entry_shipped");
    var slot = new Slot(configView, rpc, name);
    return tellEnough(slot, places, members -> slot.tellInBackground(members, news.toBuilder()))
        .map(told -> Done.DONE);
  }

  /**
   * The answers of all the newcomers, or else of a majority of the current list. That votes in
   * every ballot, and unlike a list in between it has no member that is gone.
   */
  private <T> Async<List<T>> tellEnough(
      Slot slot, @Nullable Places places, Function<List<Integer>, List<Async<T>>> tell) {
    Supplier<Async<List<T>>> majority =
        () -> Async.first(Places.majority(slot.current), tell.apply(slot.current.getMembersList()));
    if (places == null || !places.newcomersSuffice()) {
      return majority.get();
    }
    List<Integer> newcomers = places.newcomers();
    Gone gone = configView.losses().gone();
    if (newcomers.stream()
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
