package io.tenure.core.shard.replication;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.HostPolicy;
import io.tenure.core.wire.RoomLent;
import io.tenure.core.wire.RoomRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The room above a table's {@code freedisk} bound that one member has set aside for this host's
 * primaries. It is spent before a state is appended, since a member cannot turn away what is in the
 * log without stalling its shard.
 */
final class Loan {
  private static final long RENEWAL_NANOS = SECONDS.toNanos(5);

  /** Ends before the lender forgets it, so that the last state has time to arrive. */
  private static final long USABLE_NANOS = HostPolicy.LOAN_NANOS - RENEWAL_NANOS;

  private final String host;
  private final Scheduler scheduler;
  private final Function<RoomRequest.Builder, Async<RoomLent>> lender;
  private final Set<Tail> tails = new LinkedHashSet<>();
  private long lentBytes;
  private long leftBytes;
  private long askedAtNanos;
  private boolean asking;

  /** The largest change that has lately had to be refused, until one as large is made. */
  private long wantedBytes;

  private long wantedAtNanos;

  /** The least that the member has said that it has no room for, and why. */
  private long deniedBytes = Long.MAX_VALUE;

  private String shortage = "";

  Loan(String host, Scheduler scheduler, Function<RoomRequest.Builder, Async<RoomLent>> lender) {
    this.host = host;
    this.scheduler = scheduler;
    this.lender = lender;
    askedAtNanos = scheduler.nowNanos() - USABLE_NANOS;
  }

  /** All of the tail may yet have to be sent. */
  void join(Tail tail) {
    tails.add(tail);
    leftBytes -= tail.bytes();
    renewIfDue();
  }

  void leave(Tail tail) {
    tails.remove(tail);
  }

  boolean isUnused() {
    return tails.isEmpty();
  }

  /** Null if it covers so much more. Otherwise that is asked for. */
  @Nullable Refusal whyCannotCover(long bytes) {
    if (bytes <= usableBytes()) {
      return null;
    }
    if (bytes >= wantedBytes) {
      wantedBytes = bytes;
      wantedAtNanos = scheduler.nowNanos();
    }
    if (bytes >= deniedBytes) {
      return new Refusal(
          ErrorCode.RULES_UNMET, "the replica on " + host + " has no room: " + shortage, 1000);
    }
    renew();
    return new Refusal(
        ErrorCode.OVERLOADED,
        host + " has yet to set room aside for more saves, above its freedisk bound",
        50);
  }

  void spend(long bytes) {
    leftBytes -= bytes;
    if (bytes >= wantedBytes) {
      wantedBytes = 0;
    }
    renewIfLow();
  }

  /** What has committed no longer counts against the next loan. */
  void renewIfLow() {
    if (lentBytes > 0 && leftBytes < lentBytes / 2) {
      renew();
    }
  }

  void renewIfDue() {
    if (scheduler.nowNanos() - askedAtNanos >= RENEWAL_NANOS
        || leftBytes <= lentBytes / 2
        || !shortage.isEmpty()) {
      renew();
    }
  }

  private long usableBytes() {
    return scheduler.nowNanos() - askedAtNanos < USABLE_NANOS ? Math.max(0, leftBytes) : 0;
  }

  void renew() {
    if (asking) {
      return;
    }
    asking = true;
    long now = scheduler.nowNanos();
    if (now - wantedAtNanos > RENEWAL_NANOS) {
      wantedBytes = 0;
    }
    long wanted = wantedBytes;
    long underWay = tails.stream().mapToLong(Tail::bytes).sum();
    long unspent = usableBytes();
    long leftBefore = leftBytes;
    lender
        .apply(
            RoomRequest.newBuilder()
                .setUnderWayBytes(underWay)
                .setUnspentBytes(unspent)
                .setWantedBytes(wanted))
        .whenDone(
            lent -> {
              asking = false;
              askedAtNanos = now;
              lentBytes = lent.getBytes();
              leftBytes = lentBytes - underWay - (leftBefore - leftBytes);
              shortage = lent.getShortage();
              deniedBytes = shortage.isEmpty() ? Long.MAX_VALUE : lent.getMostBytes() + 1;
              // The lender holds the larger loan until it is told that this one has taken its
              // place.
              if (lentBytes < unspent / 2) {
                renew();
              }
            },
            _ -> asking = false);
  }
}
