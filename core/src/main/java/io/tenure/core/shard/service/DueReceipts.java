package io.tenure.core.shard.service;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Paced;
import io.tenure.core.view.Views;
import io.tenure.core.wire.CommitReceipt;
import io.tenure.core.wire.CommitReceipts;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Gathers the receipts of the shards that have committed, for the voters. */
final class DueReceipts {
  /** After sending, a host rests for the longer of these, so a voter hears 100 a second at most. */
  private static final long LEAST_REST_NANOS = Duration.ofMillis(250).toNanos();

  private static final long REST_PER_HOST_NANOS = Duration.ofMillis(10).toNanos();
  private final Views views;
  private final Consumer<CommitReceipts> spread;
  private final Paced sending;
  private final List<Supplier<CommitReceipt>> due = new ArrayList<>();

  DueReceipts(Scheduler scheduler, Views views, Consumer<CommitReceipts> spread) {
    this.views = views;
    this.spread = spread;
    sending = new Paced(scheduler, this::send);
  }

  /** The primary is asked for its receipt only as that is sent. */
  void add(Supplier<CommitReceipt> shard) {
    due.add(shard);
    sending.request();
  }

  private void send() {
    var receipts = CommitReceipts.newBuilder();
    due.forEach(shard -> receipts.addReceipts(shard.get()));
    due.clear();
    spread.accept(receipts.build());
    int hosts = views.current().hosts().hosts().size();
    sending.rest(Math.max(LEAST_REST_NANOS, REST_PER_HOST_NANOS * hosts));
  }
}
