package io.tenure.host.lab;

import io.tenure.core.gateway.Gateway;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Network;
import io.tenure.core.port.Peer;
import io.tenure.host.http.Router;
import io.tenure.host.net.Loop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Wraps each thread's ports in what a lab can do to them. Outside a lab it leaves them be. */
public final class LabFaults {
  private record InLab(
      LabConditions conditions, Sickness sickness, LabNetwork.Partitions partitions) {}

  private final Peer self;
  private final @Nullable InLab lab;

  public LabFaults(@Nullable LabConditions conditions, Peer self, List<Loop> loops, Router router) {
    this.self = self;
    lab =
        conditions == null
            ? null
            : new InLab(
                conditions,
                new Sickness(loops, router),
                new LabNetwork.Partitions(conditions, router));
  }

  public Network afflict(Loop loop, Network network) {
    return lab == null
        ? network
        : new LabNetwork(
            lab.sickness().afflict(loop, network), loop, self, lab.conditions(), lab.partitions());
  }

  public Disk afflict(Loop loop, Disk disk) {
    return lab == null ? disk : lab.sickness().afflict(loop, disk);
  }

  public Gateway afflict(Loop loop, Gateway gateway) {
    return lab == null ? gateway : lab.sickness().afflict(loop, gateway);
  }
}
