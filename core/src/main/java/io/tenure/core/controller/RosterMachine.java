package io.tenure.core.controller;

import static java.util.Comparator.naturalOrder;

import io.tenure.core.controller.HostTable.Entry;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Release;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.ControlEntry;
import io.tenure.core.wire.ControlImage;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterHost;
import io.tenure.core.wire.RosterResult;
import io.tenure.core.wire.RosterSnapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The roster, as a state machine. The leader's {@link HostWatch} decides what goes into it. */
final class RosterMachine
    implements Roster, StateMachine<RosterCommand, RosterResult, RosterSnapshot> {
  static final String NAME = "roster";

  private final Peer self;
  private final Set<Long> lostDisks = new TreeSet<>();
  private final Set<String> lostNames = new TreeSet<>();
  private final Set<String> lostAddresses = new TreeSet<>();
  private final Map<String, DiskReading> readings = new HashMap<>();
  private final List<Runnable> listeners = new ArrayList<>();
  private final FailureDomains domains = new FailureDomains();
  private HostTable table = new HostTable(LongMap.empty());
  private List<String> voters = List.of();

  private @Nullable String refusal;
  private boolean changed;

  RosterMachine(Peer self) {
    this.self = self;
  }

  static ControlCommand command(RosterCommand.Builder change) {
    return StateMachines.command(NAME, change);
  }

  /** The roster that an image leads to, with no other state machine touched. */
  static RosterMachine replay(Peer self, ControlImage image) {
    var roster = new RosterMachine(self);
    for (ControlCommand part : image.getSnapshotsList()) {
      if (part.getMachine().equals(NAME)) {
        roster.restore(Formats.parse(RosterSnapshot.parser(), part.getBody()));
      }
    }
    long index = image.getMark().getIndex();
    for (ControlEntry entry : image.getTailList()) {
      if (entry.getIndex() > index) {
        index = entry.getIndex();
        entry.getBatch().getCommandsList().stream()
            .filter(command -> command.getMachine().equals(NAME))
            .forEach(one -> roster.apply(0, Formats.parse(RosterCommand.parser(), one.getBody())));
      }
    }
    return roster;
  }

  @Override
  public RosterResult apply(long position, RosterCommand command) {
    switch (command.getChangeCase()) {
      case ADMIT -> admit(command.getAdmit());
      case DOWN -> {
        Entry entry = table.entry(command.getDown().getName());
        if (entry != null
            && entry.host().peer().incarnation() == command.getDown().getIncarnation()) {
          put(entry.stored().setUp(false).build());
        }
      }
      case LOSE -> command.getLose().getNamesList().forEach(this::lose);
      case VOTERS -> voters = List.copyOf(command.getVoters().getNamesList());
      case CHANGE_NOT_SET -> throw new IllegalStateException("an unknown change of the roster");
    }
    return RosterResult.getDefaultInstance();
  }

  private void admit(RosterHost host) {
    if (!lostDisks.contains(host.getDisk())) {
      lostNames.remove(host.getName());
      put(host);
    }
  }

  private void lose(String name) {
    Entry entry = table.entry(name);
    if (entry != null) {
      table = table.without(name);
      lostDisks.add(entry.disk());
      lostNames.add(name);
      lostAddresses.add(entry.host().peer().address().text());
      readings.remove(name);
      changed = true;
    }
  }

  private void put(RosterHost host) {
    var peer =
        new Peer(
            self.cluster(), host.getName(), host.getIncarnation(), new Address(host.getAddress()));
    var tags = Collections.unmodifiableMap(new TreeMap<>(host.getTagsMap()));
    table =
        table.with(
            new Entry(
                new Host(peer, tags, host.getUp()),
                host.getDisk(),
                host.getLock(),
                new Release(host.getRelease())));
    changed = true;
  }

  /**
   * Listeners hear once for a whole entry or image, when every state machine has caught up with it.
   */
  void announce() {
    if (changed) {
      changed = false;
      listeners.forEach(Runnable::run);
    }
  }

  @Override
  public RosterSnapshot snapshot() {
    var snapshot =
        RosterSnapshot.newBuilder()
            .addAllLostDisks(lostDisks)
            .addAllLostNames(lostNames)
            .addAllLostAddresses(lostAddresses)
            .addAllVoters(voters);
    table.byName().forEach(entry -> snapshot.addHosts(entry.stored()));
    return snapshot.build();
  }

  @Override
  public void restore(RosterSnapshot snapshot) {
    table = new HostTable(LongMap.empty());
    changed = true;
    snapshot.getHostsList().forEach(this::put);
    lostNames.clear();
    lostNames.addAll(snapshot.getLostNamesList());
    lostAddresses.clear();
    lostAddresses.addAll(snapshot.getLostAddressesList());
    lostDisks.clear();
    lostDisks.addAll(snapshot.getLostDisksList());
    voters = List.copyOf(snapshot.getVotersList());
  }

  @Override
  public void recovered(long position) {
    voters = List.of();
    changed = true;
  }

  @Override
  public List<Host> hosts() {
    return table.hosts();
  }

  @Override
  public Hosts frozen() {
    return table;
  }

  @Override
  public @Nullable Host host(String name) {
    return table.host(name);
  }

  @Override
  public Release release(String name) {
    return table.release(name);
  }

  /** Zero if it is not known. */
  long lock(String name) {
    Entry entry = table.entry(name);
    return entry == null ? 0 : entry.lock();
  }

  /** As the roster has it; only the name, if it does not. */
  RosterHost stored(String name) {
    Entry entry = table.entry(name);
    return (entry == null ? RosterHost.newBuilder().setName(name) : entry.stored()).build();
  }

  /** The oldest release of any host, up or down. */
  Release oldestRelease() {
    return table.entries().map(Entry::release).min(naturalOrder()).orElse(Release.V0_2);
  }

  /** Whether the roster has this very process. */
  boolean has(Peer peer) {
    Host host = host(peer.name());
    return host != null && host.peer().equals(peer);
  }

  @Override
  public boolean admitted() {
    return refusal == null && has(self);
  }

  /** Why the leader will not have this host, which then hears no more of the log; or null. */
  @Nullable String refusal() {
    return refusal;
  }

  void refusal(@Nullable String reason) {
    boolean wasAdmitted = admitted();
    refusal = reason;
    if (admitted() != wasAdmitted) {
      listeners.forEach(Runnable::run);
    }
  }

  @Override
  public boolean lost(String name) {
    return lostNames.contains(name);
  }

  @Override
  public List<String> voters() {
    return voters;
  }

  boolean isLost(long disk) {
    return lostDisks.contains(disk);
  }

  @Override
  public boolean lostAt(String address) {
    return lostAddresses.contains(address);
  }

  boolean hasDisk(String name, long disk) {
    Entry entry = table.entry(name);
    return entry != null && entry.disk() == disk;
  }

  @Override
  public @Nullable DiskReading disk(String name) {
    return readings.get(name);
  }

  void record(String name, DiskReading reading) {
    readings.put(name, reading);
  }

  @Override
  public FailureDomains domains() {
    return domains;
  }

  @Override
  public void onChange(Runnable listener) {
    listeners.add(listener);
  }
}
