package io.tenure.host.net;

import io.tenure.core.port.Address;
import io.tenure.core.port.Lane;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Side;
import io.tenure.core.wire.LinkHello;

/** What tells apart the links to one peer: the thread at each end, and the lane. */
record Way(Side near, Side far, int farLoop, Lane lane) {
  static final Way OF_CONTROL = new Way(Side.CONTROL, Side.CONTROL, 0, Lane.CONTROL);
  static final Way OF_STATES = new Way(Side.SHARDS, Side.SHARDS, 0, Lane.DATA);

  static Way to(Address to, Side near, Side far, Lane lane) {
    return new Way(near, far, far == Side.SHARDS ? to.loop() : 0, lane);
  }

  /** For the host that was dialled with that hello. */
  static Way accepted(LinkHello hello) {
    LinkHello.Threads threads = hello.getThreads();
    return new Way(
        threads.getToShards() ? Side.SHARDS : Side.CONTROL,
        threads.getFromShards() ? Side.SHARDS : Side.CONTROL,
        threads.getFromLoop(),
        threads.getDataLane() ? Lane.DATA : Lane.CONTROL);
  }

  LinkHello hello(Peer self, int redials) {
    return LinkHello.newBuilder()
        .setCluster(self.cluster())
        .setName(self.name())
        .setIncarnation(self.incarnation())
        .setAddress(self.address().text())
        .setReadsSignals(true)
        .setRedials(redials)
        .setThreads(
            LinkHello.Threads.newBuilder()
                .setFromShards(near == Side.SHARDS)
                .setToShards(far == Side.SHARDS)
                .setFromLoop(self.address().loop())
                .setToLoop(farLoop)
                .setDataLane(lane == Lane.DATA))
        .build();
  }
}
