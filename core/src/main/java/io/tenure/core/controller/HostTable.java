package io.tenure.core.controller;

import static java.util.Comparator.comparing;

import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.wire.RosterHost;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The roster's hosts at one position. Immutable. */
final class HostTable implements Hosts {
  /** A host as the log has it. */
  record Entry(Roster.Host host, long disk, long lock, Release release) {
    String name() {
      return host.peer().name();
    }

    RosterHost.Builder stored() {
      Peer peer = host.peer();
      return RosterHost.newBuilder()
          .setName(peer.name())
          .setIncarnation(peer.incarnation())
          .setAddress(peer.address().text())
          .putAllTags(host.tags())
          .setDisk(disk)
          .setLock(lock)
          .setRelease(release.number())
          .setUp(host.up());
    }
  }

  private final LongMap<List<Entry>> byHash;

  /** Made when first asked for. Threads that race to do so make equal immutable lists. */
  private @Nullable List<Roster.Host> sorted;

  HostTable(LongMap<List<Entry>> byHash) {
    this.byHash = byHash;
  }

  HostTable with(Entry entry) {
    return replace(entry.name(), Stream.of(entry));
  }

  HostTable without(String name) {
    return replace(name, Stream.empty());
  }

  @Nullable Entry entry(String name) {
    for (Entry entry : hashedLike(name)) {
      if (entry.name().equals(name)) {
        return entry;
      }
    }
    return null;
  }

  /** In no useful order. */
  Stream<Entry> entries() {
    return byHash.values().stream().flatMap(List::stream);
  }

  Stream<Entry> byName() {
    return entries().sorted(comparing(Entry::name));
  }

  @Override
  public List<Roster.Host> hosts() {
    List<Roster.Host> known = sorted;
    if (known == null) {
      known = byName().map(Entry::host).toList();
      sorted = known;
    }
    return known;
  }

  @Override
  public Roster.@Nullable Host host(String name) {
    Entry entry = entry(name);
    return entry == null ? null : entry.host();
  }

  @Override
  public Release release(String name) {
    Entry entry = entry(name);
    return entry == null ? Release.V0_2 : entry.release();
  }

  private HostTable replace(String name, Stream<Entry> by) {
    var others = hashedLike(name).stream().filter(entry -> !entry.name().equals(name));
    return new HostTable(byHash.with(hash(name), Stream.concat(others, by).toList()));
  }

  private List<Entry> hashedLike(String name) {
    List<Entry> entries = byHash.get(hash(name));
    return entries == null ? List.of() : entries;
  }

  private static long hash(String name) {
    return Integer.toUnsignedLong(name.hashCode());
  }
}
