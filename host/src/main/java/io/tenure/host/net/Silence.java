package io.tenure.host.net;

import static io.tenure.core.work.Timings.REVIEWS_PER_PING;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.epoll.EpollTcpInfo;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a {@link Link}'s connection has stopped carrying its bytes.
 *
 * <p>The kernel knows first, and at no cost: it is repeating a segment. It also tells a lost path
 * from a process that stands still, whose own kernel goes on acknowledging. But so does a proxy, so
 * a link that sends on and hears nothing is also pinged. Time is counted in reviews, so this host's
 * own pause is held against nobody.
 */
final class Silence {
  /** The kernel may still be sending the last review's bytes. */
  private boolean undelivered;

  private boolean sentSinceReview;

  /** Since the first packet that nothing has come back after, counting its own; or 0. */
  private int unansweredReviews;

  /** The same for the ping. */
  private int pingedReviews;

  void sent() {
    sentSinceReview = true;
    undelivered = true;
    if (unansweredReviews == 0) {
      unansweredReviews = 1;
    }
  }

  void heard() {
    unansweredReviews = 0;
    pingedReviews = 0;
  }

  boolean sentSinceReview() {
    return sentSinceReview;
  }

  /** Whether nothing has come back for a whole review. */
  boolean isUnanswered() {
    return unansweredReviews > 1;
  }

  /** Says whether a ping is due. One that is not to be sent is never missed. */
  boolean review(boolean mayPing) {
    boolean due =
        mayPing && sentSinceReview && pingedReviews == 0 && unansweredReviews > REVIEWS_PER_PING;
    sentSinceReview = false;
    unansweredReviews += Integer.signum(unansweredReviews);
    pingedReviews += due ? 1 : Integer.signum(pingedReviews);
    return due;
  }

  boolean holds(Channel connection) {
    EpollTcpInfo kernel = undelivered ? ask(connection) : null;
    if (kernel != null && kernel.unacked() == 0 && !sentSinceReview) {
      undelivered = false;
    }
    return (kernel != null && kernel.retransmits() > 0) || pingedReviews > REVIEWS_PER_PING;
  }

  /** As the kernel last measured it; 0 where it does not say. */
  static int roundTripMillis(Channel connection) {
    EpollTcpInfo kernel = ask(connection);
    return kernel == null ? 0 : (int) (kernel.rtt() / 1_000);
  }

  private static @Nullable EpollTcpInfo ask(Channel connection) {
    try {
      return connection instanceof EpollSocketChannel socket ? socket.tcpInfo() : null;
    } catch (ChannelException closed) {
      return null;
    }
  }
}
