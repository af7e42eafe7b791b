package io.tenure.core.session;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.Settings;
import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Electorate;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Paced;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlCommand;
import io.tenure.core.wire.SessionCommand;
import io.tenure.core.wire.SessionPoll;
import io.tenure.core.wire.SessionRenewal;
import io.tenure.core.wire.SessionTestimony;
import io.tenure.core.wire.VoterId;
import io.tenure.core.wire.VoterView;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Lease;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;

/**
 * A majority of the voters notes each renewal, and a session expires only once a majority has noted
 * none for a whole lease. So its clock outlasts any leader, and while there is none, the voters can
 * renew it themselves.
 */
final class Witnesses {
  private static final long BETWEEN_NOTES_NANOS = MILLISECONDS.toNanos(5);

  /** The state machine in which the controller logs each configuration. */
  private static final String CONFIGURATIONS = "vote";

  private final Ports ports;
  private final Controller controller;
  private final Electorate electorate;
  private final LastHeard lastHeard;
  private final Function<SessionRenewal, Lease> ownLease;
  private final long outwaitNanos;
  private final Recollection recollection;
  private final Paced notes;
  private SessionPoll.Builder toNote = SessionPoll.newBuilder();
  private Async<Done> noted = new Async<>();
  private boolean inForce;
  private long inForceSinceNanos;

  /**
   * @param ownLease what this host would grant by its own copy of the controller's state
   */
  Witnesses(
      Ports ports,
      Settings settings,
      Messenger messenger,
      Controller controller,
      LastHeard lastHeard,
      Function<SessionRenewal, Lease> ownLease) {
    this.ports = ports;
    this.controller = controller;
    this.lastHeard = lastHeard;
    this.ownLease = ownLease;
    electorate = controller.electorate();
    outwaitNanos = Settings.outwaitNanos(settings.sessionTtl());
    recollection =
        new Recollection(ports.scheduler(), electorate, lastHeard, outwaitNanos, this::inForce);
    electorate.onStart(recollection::begin);
    notes = new Paced(ports.scheduler(), this::sendNotes);
    controller.onUpgrade(this::inForce);
    messenger.serve(
        SessionPoll.class,
        Scope.CLUSTER,
        (from, poll) -> Async.of(poll.hasView() ? takeNotes(poll) : testify(poll)));
  }

  /** Voters hear of no renewal while the release floor is lower, so that silence proves nothing. */
  private boolean inForce() {
    if (!inForce && controller.clusterRuns(Release.V0_3_1)) {
      inForce = true;
      inForceSinceNanos = ports.scheduler().nowNanos();
    }
    return inForce;
  }

  /** Completes once no leader can let the session expire within a lease of this call. */
  Async<Done> note(long session) {
    lastHeard.renewed(session);
    toNote.addRenewed(session);
    notes.request();
    return noted;
  }

  /** Tells, perhaps more than once, of those that had no lease running at the time of this call. */
  void findLapsed(List<Long> sessions, Consumer<List<Long>> onLapsed) {
    long askedNanos = ports.scheduler().nowNanos();
    var _ =
        electorate.poll(
            SessionPoll.newBuilder().addAllOverdue(sessions).build(),
            SessionTestimony.class,
            SessionTestimony::getView,
            majority -> {
              // An answer may have been given at any time since.
              long enough = outwaitNanos + ports.scheduler().nowNanos() - askedNanos;
              onLapsed.accept(
                  IntStream.range(0, sessions.size())
                      .filter(at -> silentNanos(majority, at) >= enough)
                      .mapToObj(sessions::get)
                      .toList());
            });
  }

  private static long silentNanos(Electorate.Majority<SessionTestimony> majority, int at) {
    return Math.max(
        majority.atLeast(answer -> answer.getSilentNanos(at)),
        majority.allAtLeast(answer -> answer.getSilentIfAllNanos(at)));
  }

  private void sendNotes() {
    SessionPoll.Builder poll = toNote;
    Async<Done> waiting = noted;
    toNote = SessionPoll.newBuilder();
    noted = new Async<>();
    notes.rest(BETWEEN_NOTES_NANOS);
    VoterView view = electorate.view();
    if (view == null) {
      waiting.refuse(noVoter());
    } else {
      firstMajority(poll.setView(view).build()).map(_ -> Done.DONE).forwardTo(waiting);
    }
  }

  /**
   * The leader proves by Raft that its view is current. So a voter needs no log for this, and
   * counts while it is still catching up. It gives the runs that it knows itself, on which a {@link
   * Recollection} relies.
   */
  private SessionTestimony takeNotes(SessionPoll poll) {
    VoterId self =
        poll.getView().getVotersList().stream()
            .filter(voter -> voter.getName().equals(ports.self().name()))
            .findAny()
            .orElseThrow(this::noVoter);
    poll.getRenewedList().forEach(lastHeard::renewed);
    return SessionTestimony.newBuilder()
        .setView(
            poll.getView().toBuilder()
                .setSerial(self.getSerial())
                .clearRuns()
                .addAllRuns(electorate.runs()))
        .build();
  }

  private Async<List<SessionTestimony>> firstMajority(SessionPoll poll) {
    var result = new Async<List<SessionTestimony>>();
    electorate
        .poll(
            poll,
            SessionTestimony.class,
            SessionTestimony::getView,
            majority -> result.complete(majority.answers()))
        .always(() -> result.refuse(unavailable("most of the controller's voters do not answer")));
    return result;
  }

  private SessionTestimony testify(SessionPoll poll) {
    VoterView view = electorate.view();
    if (view == null || !inForce()) {
      throw noVoter();
    }
    var testimony = SessionTestimony.newBuilder().setView(view).setPosition(controller.position());
    if (poll.hasRenewal()) {
      testimony.setLease(renew(poll));
    }
    for (SessionPoll each : poll.getBatchList()) {
      try {
        testimony.addLeases(renew(each));
      } catch (Refusal abstains) {
        testimony.addLeases(Lease.getDefaultInstance());
      }
    }
    for (long session : poll.getOverdueList()) {
      testimony
          .addSilentNanos(silentNanos(session, electorate.sinceNanos()))
          .addSilentIfAllNanos(silentNanos(session, electorate.sinceIfAllNanos()))
          .addSilentAmongTheseNanos(silentNanos(session, electorate.unchangedSinceNanos()));
    }
    return testimony.build();
  }

  /** This voter's part in a renewal with no leader. */
  private Lease renew(SessionPoll poll) {
    if (electorate.hearsLeader() && !poll.getUrgent()) {
      // Only the leader knows of claimants, so the game server had better try another host.
      throw unavailable("the controller has a leader, which the host that asks does not reach");
    }
    long session = poll.getRenewal().getSession();
    if (electorate.unapplied().stream().anyMatch(command -> bearsOn(command, session))) {
      throw unavailable("a change that concerns the session is under way");
    }
    if (lastHeard.silentNanos(session) >= outwaitNanos) {
      // It may have told the leader so, and the session's end may be on its way.
      throw unavailable("the session's lease has run out");
    }
    Lease lease = ownLease.apply(poll.getRenewal());
    lastHeard.renewed(session);
    return lease;
  }

  private long silentNanos(long session, long sinceNanos) {
    long witnessed =
        Math.min(
            lastHeard.silentNanos(session, sinceNanos),
            lastHeard.silentNanos(session, inForceSinceNanos));
    return Math.max(witnessed, recollection.silentNanos(session));
  }

  /** A lease depends on the session, its revocations and the configuration. */
  private static boolean bearsOn(ControlCommand command, long session) {
    if (!command.getMachine().equals(SessionTable.NAME)) {
      return command.getMachine().equals(CONFIGURATIONS);
    }
    SessionCommand change = Formats.parse(SessionCommand.parser(), command.getBody());
    return change.getEnd().getSessionsList().contains(session)
        || change.getDismiss() == session
        || change.getRevoke().getSession() == session;
  }

  private Refusal noVoter() {
    return unavailable(ports.self() + " is not a voter, or has yet to catch up");
  }

  private static Refusal unavailable(String why) {
    return new Refusal(ErrorCode.UNAVAILABLE, why);
  }
}
