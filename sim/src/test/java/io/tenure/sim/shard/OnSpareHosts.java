package io.tenure.sim.shard;

import java.util.List;

/** A shard on hosts {@code a}, {@code b} and {@code c}, none of which the controller needs. */
abstract class OnSpareHosts {
  final ShardCluster cluster = new ShardCluster(1, 10);
  private final List<String> spare = cluster.spare();
  final String a = spare.get(0);
  final String b = spare.get(1);
  final String c = spare.get(2);
  final String d = spare.get(3);
  final String e = spare.get(4);

  OnSpareHosts() {
    cluster.place(a, b, c);
    cluster.settle();
  }
}
