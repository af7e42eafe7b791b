package io.tenure.core;

import io.tenure.core.config.change.Seats;
import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.PathTable;
import io.tenure.core.controller.Roster;
import io.tenure.core.gossip.Reach;
import io.tenure.core.layout.Gatekeeper;
import io.tenure.core.path.Bypasses;
import io.tenure.core.path.Neighbourhood;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Hop;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.view.ClusterView;
import io.tenure.core.view.Views;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.PaddedProbe;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.Timings;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A shard loop's paths. Work shows the faults of those that it takes. The others that matter are
 * tried in turn: a voter's to the other voters, and a leader's to the other clusters too.
 */
final class ShardPaths implements Neighbourhood {
  private static final int BEATS_PER_TURN = 6;

  private final Address self;
  private final Views views;
  private final Gatekeeper gatekeeper;
  private final PathTable table;
  private final Hop toControl;
  private final Bypasses bypasses;
  private long beats;

  ShardPaths(
      Ports ports,
      Messenger messenger,
      Views views,
      Gatekeeper gatekeeper,
      PathTable table,
      Hop toLoop) {
    self = ports.self().address();
    this.views = views;
    this.gatekeeper = gatekeeper;
    this.table = table;
    toControl = toLoop.back();
    bypasses = new Bypasses(ports, messenger, this);
    messenger.route(bypasses);
    messenger.serve(PaddedProbe.class, Messenger.Scope.GROUP, (_, probe) -> Async.of(probe));
    if (self.loop() == 0) {
      table.examineWith(to -> toLoop.ask(() -> bypasses.examine(to)));
    }
  }

  /** Called every {@link Timings#BEAT_NANOS}. */
  void beat() {
    ClusterView view = views.current();
    if (self.loop() > 0 || ++beats % BEATS_PER_TURN != 0 || !view.hints().voters().contains(self)) {
      return;
    }
    var peers = new ArrayList<>(view.hints().voters());
    peers.remove(self);
    if (self.equals(view.leader())) {
      peers.addAll(contacts().keySet());
    }
    if (!peers.isEmpty()) {
      var _ = bypasses.examine(peers.get((int) (beats / BEATS_PER_TURN % peers.size())));
    }
  }

  @Override
  public Hosts hosts() {
    return views.current().hosts();
  }

  @Override
  public void note(Address to, @Nullable BrokenPath finding) {
    toControl.tell(() -> table.note(Side.SHARDS, to, finding));
  }

  @Override
  public boolean mayCarry(Roster.Host third, List<Roster.Host> ends) {
    return gatekeeper.mayCarry(third, ends);
  }

  @Override
  public boolean isSick(Roster.Host host) {
    return views.current().hints().setAside().contains(host.peer().name());
  }

  @Override
  public boolean mayPad(boolean inCluster) {
    ClusterView view = views.current();
    return view.clusterRuns(Release.V0_5) && (inCluster || view.group().runs(Release.V0_5));
  }

  @Override
  public Map<Address, String> contacts() {
    Reach reach = views.current().group().reach();
    var seats = new ArrayList<>(Seats.joined(views.current().group().configuration()));
    seats.sort(Comparator.comparingLong(reach::roundTripNanos));
    var contacts = new LinkedHashMap<Address, String>();
    for (Seat seat : seats) {
      Address contact = reach.contact(seat);
      if (contact != null && !contact.equals(self) && !reach.seemsDark(seat)) {
        contacts.put(contact, seat.getCluster());
      }
    }
    return contacts;
  }
}
