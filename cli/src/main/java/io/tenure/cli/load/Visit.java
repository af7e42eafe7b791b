package io.tenure.cli.load;

import io.tenure.client.Callback;
import io.tenure.client.Holding;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Failure;
import java.util.function.Consumer;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/** One activation, its hold with writes spread through it, and its end. */
final class Visit implements Callback<Holding> {
  enum Ending {
    RELEASE,
    DELETE,
    /** The game server stops without releasing. */
    ABANDON
  }

  /**
   * What a visit does once granted.
   *
   * @param meant how to count it if it is refused
   * @param knownVersion the latest version known to have been acknowledged
   */
  record Plan(
      Measure meant,
      long knownVersion,
      long holdNanos,
      int writes,
      IntSupplier bytes,
      Ending ending) {}

  private final Site site;
  private final int cluster;
  private final long due;
  private final Plan plan;
  private final Consumer<@Nullable Holding> onEnd;
  private boolean flawless = true;

  /** {@code onEnd} gets the spent holding, or null if there was no grant. */
  Visit(Site site, long due, Plan plan, Consumer<@Nullable Holding> onEnd) {
    this.site = site;
    cluster = site.servers.cluster();
    this.due = due;
    this.plan = plan;
    this.onEnd = onEnd;
  }

  @Override
  public void done(Holding holding) {
    site.meter.done(Measure.of(holding.grant()), due);
    site.meter.checkGrant(holding, plan.knownVersion());
    site.watch(holding);
    proceed(holding, plan.writes());
  }

  @Override
  public void failed(Failure failure) {
    site.servers.refused(cluster, failure);
    boolean owned = failure.getCode() == ErrorCode.OWNED;
    site.meter.refused(owned ? Measure.CONTENDED : plan.meant(), due, failure);
    if (failure.getCode() == ErrorCode.NOT_FOUND) {
      site.meter
          .tally()
          .wrongAnswer("an object that was preloaded or minted: " + failure.getMessage());
    }
    onEnd.accept(null);
  }

  private void proceed(Holding holding, int writesLeft) {
    if (writesLeft == 0 && plan.writes() > 0) {
      end(holding);
    } else if (plan.holdNanos() == 0) {
      step(holding, writesLeft);
    } else {
      long pause = plan.holdNanos() / Math.max(1, plan.writes());
      site.loop.after(pause, () -> step(holding, writesLeft));
    }
  }

  private void step(Holding holding, int writesLeft) {
    if (writesLeft == 0) {
      end(holding);
      return;
    }
    if (writesLeft == 1 && plan.ending() == Ending.RELEASE && site.workload.writeAndRelease) {
      site.writeAndRelease(holding, plan.bytes().getAsInt(), saved -> parted(holding, saved));
      return;
    }
    site.write(
        holding,
        plan.bytes().getAsInt(),
        saved -> {
          flawless &= saved;
          proceed(holding, saved ? writesLeft - 1 : 0);
        });
  }

  private void end(Holding holding) {
    switch (plan.ending()) {
      case RELEASE -> site.release(holding, done -> parted(holding, done));
      case DELETE -> site.delete(holding, done -> parted(holding, done));
      case ABANDON -> onEnd.accept(holding);
    }
  }

  private void parted(Holding holding, boolean acknowledged) {
    if (acknowledged && flawless && site.workload.mode == Workload.Mode.CYCLES) {
      site.meter.done(Measure.CYCLE, due);
    }
    onEnd.accept(holding);
  }
}
