package io.tenure.cli.load;

import io.tenure.client.Callback;
import io.tenure.client.ClientCore;
import io.tenure.client.Holding;
import io.tenure.client.Loss;
import io.tenure.client.Options;
import io.tenure.client.net.EventLoop;
import io.tenure.protocol.wire.Empty;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** One driver's game servers in one cluster. Everything here runs on the driver's thread. */
final class Site {
  /**
   * More than one, so that claims on a shared object meet at the hosts and not only in a client.
   */
  private static final int SERVERS = 2;

  final EventLoop loop;
  final Region region;
  final Stripe stripe;
  final Draws draws;
  final Workload workload;
  final Meter meter = new Meter();

  /**
   * The last acknowledged version of each home object in the stripe; preloading wrote the first.
   */
  final int[] versions;

  private final Options options;
  private final List<ClientCore> servers;

  Site(EventLoop loop, Region region, Stripe stripe, Draws draws, Options options) {
    this.loop = loop;
    this.region = region;
    this.stripe = stripe;
    this.draws = draws;
    this.options = options;
    workload = draws.workload();
    versions = new int[count(Region.Pool.HOME)];
    Arrays.fill(versions, 1);
    servers = Stream.generate(this::newServer).limit(SERVERS).toList();
  }

  ClientCore newServer() {
    return new ClientCore(loop, options);
  }

  List<ClientCore> servers() {
    return servers;
  }

  ClientCore anyServer() {
    return servers.get(draws.random().nextInt(SERVERS));
  }

  int count(Region.Pool pool) {
    return stripe.size(region.size(pool, workload));
  }

  String id(Region.Pool pool, int position) {
    return region.id(pool, stripe.index(position));
  }

  /** Counts each object that is lost rather than released. */
  void watch(Holding holding) {
    holding.onLost(
        loss -> {
          if (loss != Loss.CLIENT_CLOSED) {
            meter.tally().incident("lost " + loss);
          }
        });
  }

  /** Writes the next version, and says whether that was acknowledged. */
  void write(Holding holding, int bytes, Consumer<Boolean> then) {
    long version = holding.contents().getVersion() + 1;
    long due = loop.nowNanos();
    holding.write(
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

  /** Releases or deletes, and says whether that was acknowledged. */
  void letGo(Holding holding, boolean delete, Consumer<Boolean> then) {
    long due = loop.nowNanos();
    Callback<Empty> callback =
        Callback.of(
            done -> {
              meter.done(Measure.RELEASE, due);
              then.accept(true);
            },
            failure -> {
              meter.refused(Measure.RELEASE, due, failure);
              then.accept(false);
            });
    if (delete) {
      holding.delete(callback);
    } else {
      holding.release(callback);
    }
  }
}
