package io.tenure.cli.load;

import com.google.protobuf.ByteString;
import io.tenure.client.Callback;
import io.tenure.client.Holding;
import io.tenure.client.Loss;
import io.tenure.client.net.EventLoop;
import io.tenure.protocol.wire.Empty;
import io.tenure.protocol.wire.Written;
import java.util.Arrays;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One driver's game servers in one cluster. Everything here runs on the driver's thread. */
final class Site {
  final EventLoop loop;
  final Region region;
  final Stripe stripe;
  final Draws draws;
  final Workload workload;
  final Servers servers;
  final Meter meter = new Meter();

  /**
   * The last acknowledged version of each home object in the stripe; preloading wrote the first.
   */
  final int[] versions;

  Site(EventLoop loop, Region region, Stripe stripe, Draws draws, Servers servers) {
    this.loop = loop;
    this.region = region;
    this.stripe = stripe;
    this.draws = draws;
    this.servers = servers;
    workload = draws.workload();
    versions = new int[count(Region.Pool.HOME)];
    Arrays.fill(versions, 1);
  }

  int count(Region.Pool pool) {
    return stripe.size(region.size(pool, workload));
  }

  int count(Region.Pool pool, long total) {
    return stripe.size(region.size(pool, workload, total));
  }

  String id(Region.Pool pool, int position) {
    return region.id(pool, stripe.index(position));
  }

  /** Counts each object that is lost rather than released. */
  void watch(Holding holding) {
    holding.onLost(
        loss -> {
          if (loss != Loss.CLIENT_CLOSED) {
            meter.lost(loss);
          }
        });
  }

  /** Saves the object now and then, for as long as it is owned. */
  void keep(Holding holding) {
    watch(holding);
    saveLater(holding, draws.random().nextLong(workload.residentSave.toNanos()));
  }

  /** Writes the next version, and says whether that was acknowledged. */
  void write(Holding holding, int bytes, Consumer<Boolean> then) {
    save(holding, bytes, holding::write, then);
  }

  /** Timed as a write. */
  void writeAndRelease(Holding holding, int bytes, Consumer<Boolean> then) {
    save(holding, bytes, holding::writeAndRelease, then);
  }

  private void save(
      Holding holding,
      int bytes,
      BiConsumer<ByteString, Callback<Written>> call,
      Consumer<Boolean> then) {
    long version = holding.contents().getVersion() + 1;
    long due = loop.nowNanos();
    call.accept(
        States.make(holding.id(), version, bytes, draws.random()),
        Callback.of(
            written -> {
              meter.done(Measure.WRITE, due);
              if (written.getVersion() != version) {
                meter.wrong(holding, "saved " + version + " as version " + written.getVersion());
              }
              then.accept(true);
            },
            failure -> {
              meter.refused(Measure.WRITE, due, failure);
              then.accept(false);
            }));
  }

  void release(Holding holding, Consumer<Boolean> then) {
    holding.release(timedParting(then));
  }

  void delete(Holding holding, Consumer<Boolean> then) {
    holding.delete(timedParting(then));
  }

  private void saveLater(Holding holding, long delayNanos) {
    loop.after(
        delayNanos,
        () -> {
          if (holding.isOwned()) {
            write(holding, draws.inventoryBytes(), saved -> afterSave(holding, saved));
          }
        });
  }

  /**
   * A state names its version, which is not known after a write that may have been saved. A read
   * settles that write, so the next save waits for one to succeed.
   */
  private void afterSave(Holding holding, boolean versionKnown) {
    long gap = workload.residentSave.toNanos();
    if (versionKnown) {
      saveLater(holding, gap);
    } else if (holding.isOwned()) {
      holding.read(
          Callback.of(
              _ -> afterSave(holding, true),
              _ -> loop.after(gap, () -> afterSave(holding, false))));
    }
  }

  /** Says whether a release or delete was acknowledged. Both count as releases. */
  private Callback<Empty> timedParting(Consumer<Boolean> then) {
    long due = loop.nowNanos();
    return Callback.of(
        done -> {
          meter.done(Measure.RELEASE, due);
          then.accept(true);
        },
        failure -> {
          meter.refused(Measure.RELEASE, due, failure);
          then.accept(false);
        });
  }
}
