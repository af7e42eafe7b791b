package io.tenure.core.path;

import com.google.protobuf.Message;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Hosts;
import io.tenure.core.controller.Roster;
import io.tenure.core.path.PathReviews.Review;
import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.BrokenPath;
import io.tenure.core.wire.CountersignByRelay;
import io.tenure.core.wire.CountersignRequest;
import io.tenure.core.wire.PaddedProbe;
import io.tenure.core.wire.PathProbe;
import io.tenure.core.wire.RelayedPacket;
import io.tenure.core.wire.VoterAnswer;
import io.tenure.core.wire.VoterQuestion;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sends one thread's messages through a third host, to a peer whose own path is broken.
 *
 * <p>It covers all that goes to other clusters, all that a shard needs, and what a restarted voter
 * must hear. A leader keeps to its own paths, and gives way to a voter that has better ones.
 */
public final class Bypasses implements Messenger.Paths {
  private static final Set<Class<?>> NEVER =
      Set.of(PathProbe.class, PaddedProbe.class, RelayedPacket.class);
  private static final Set<Class<?>> SIGNING =
      Set.of(CountersignRequest.class, CountersignByRelay.class);

  /** These go to and from hosts that are not up yet. */
  private static final Set<Class<?>> REJOINING = Set.of(VoterQuestion.class, VoterAnswer.class);

  private final Ports ports;
  private final Neighbourhood around;
  private final Ways ways;
  private final PathReviews reviews;

  public Bypasses(Ports ports, Messenger messenger, Neighbourhood around) {
    this.ports = ports;
    this.around = around;
    ways = new Ways(ports, around);
    reviews = new PathReviews(ports, messenger, around, ways);
  }

  public static Bypasses ofControl(Ports ports, Messenger messenger, Controller controller) {
    return new Bypasses(
        ports,
        messenger,
        new Neighbourhood() {
          @Override
          public Hosts hosts() {
            return controller.lastKnownHosts();
          }

          @Override
          public void note(Address to, @Nullable BrokenPath finding) {
            controller.paths().note(Side.CONTROL, to, finding);
          }
        });
  }

  /** Tries a path with large packets. Completes once the table says what is known of it. */
  public Async<Done> examine(Address to) {
    Review review = reviews.doubt(to, true);
    review.noteUse();
    return review.firstFinding();
  }

  @Override
  public @Nullable Address via(Address to, Class<? extends Message> type) {
    Review review = reviews.of(to);
    Address via = review == null ? null : review.via();
    if (review == null
        || via == null
        || !covers(to, type)
        || !(SIGNING.contains(type) || ways.mayCarry(via, to))) {
      return null;
    }
    ports.probe().count("call_bypassed");
    review.noteUse();
    return via;
  }

  @Override
  public boolean dropsStates(Address to) {
    Review review = reviews.of(to);
    if (review == null || !review.isNarrowDeadEnd()) {
      return false;
    }
    review.noteUse();
    return true;
  }

  @Override
  public void unanswered(Address to, Class<? extends Message> type) {
    if (covers(to, type)) {
      var _ = reviews.doubt(to, false);
    }
  }

  /** A batch's acknowledgement goes back the same way, and need not wait for a second review. */
  @Override
  public void cameThrough(Address from, Address via) {
    if (ways.neighbour(from) != null && ways.mayCarry(via, from)) {
      reviews.doubt(from, true).borrow(via);
    }
  }

  /** Two other clusters cannot know which of this one's hosts the rules exclude. */
  @Override
  public boolean passesOn(Address from, Address to) {
    Roster.Host self = ways.neighbour(ports.self().address());
    return self == null
        || ways.neighbour(from) != null
        || ways.neighbour(to) != null
        || around.mayCarry(self, List.of());
  }

  private boolean covers(Address to, Class<? extends Message> type) {
    if (NEVER.contains(type) || to.equals(ports.self().address())) {
      return false;
    }
    Roster.Host own = ways.neighbour(to);
    return own == null
        || REJOINING.contains(type)
        || (own.up() && (Side.handling(type) == Side.SHARDS || SIGNING.contains(type)));
  }
}
