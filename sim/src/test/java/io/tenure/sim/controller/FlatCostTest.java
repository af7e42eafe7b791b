package io.tenure.sim.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tenure.sim.scale.BusyCluster;
import io.tenure.sim.world.World;
import org.junit.jupiter.api.Test;

class FlatCostTest {
  @Test
  void callsWaitAsLongAmongNinetySixHostsAsAmongFifteen() {
    BusyCluster.Cost few = new BusyCluster(new World(1)).run(15, 32, 3_000, 100);
    BusyCluster.Cost many = new BusyCluster(new World(1)).run(96, 192, 3_000, 100);

    assertThat(few.refused() + many.refused()).isZero();
    assertThat(many.write().calls()).isGreaterThan(9_000);
    assertThat(many.write().p99Ms()).isLessThan(1.25 * few.write().p99Ms());
    assertThat(many.renewal().p99Ms()).isLessThan(1.5 * few.renewal().p99Ms());
    assertThat((double) many.busiestHost()).isLessThan(Math.sqrt(96 / 15.0) * few.busiestHost());
  }
}
