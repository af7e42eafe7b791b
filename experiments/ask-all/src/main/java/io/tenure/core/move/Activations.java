package io.tenure.core.move;

import io.tenure.core.directory.Directory;
import io.tenure.core.ownership.Announcements;
import io.tenure.core.ownership.Grants;
import io.tenure.core.ownership.Waiters;
import io.tenure.core.port.Ports;
import io.tenure.core.record.Access;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.SeatRecord;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.PollAnswer;
import io.tenure.protocol.wire.Activate;
import io.tenure.protocol.wire.Grant;
import io.tenure.protocol.wire.IfOwned;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Asks every cluster. The one that has the object sends it with its answer, so one round does. */
public record Activations(
    Ports ports,
    ConfigView configView,
    ClusterRpc rpc,
    SeatRecords records,
    Waiters waiters,
    Grants grants,
    Directory directory,
    Arrivals arrivals,
    Detours detours,
    Scouts scouts,
    Announcements announcements) {

  public Activations {
    Poll.INSTANCE.use(configView, rpc);
  }

  public Async<Grant.Builder> activate(ServedShard served, Activate claim) {
    int seat = grants.admit(claim.getSession());
    Poll.Pending pending = Poll.INSTANCE.begin(claim);
    Async<Grant.Builder> grant =
        arrivals.expecting(
            served,
            claim.getId(),
            () ->
                Poll.INSTANCE
                    .askAll(claim)
                    .then(votes -> conclude(served, seat, claim, votes, pending)));
    grant.always(() -> Poll.INSTANCE.end(claim));
    return grant;
  }

  private Async<Grant.Builder> conclude(
      ServedShard served, int seat, Activate claim, List<PollAnswer> votes, Poll.Pending pending) {
    for (PollAnswer vote : votes) {
      if (vote.hasRefusal()) {
        throw new Refusal(vote.getRefusal());
      }
    }
    Transfer transfer =
        votes.stream()
            .map(vote -> Transfer.in(vote.getSent(), vote.getSeat(), seat))
            .filter(Objects::nonNull)
            .findAny()
            .orElse(null);
    boolean known = votes.stream().anyMatch(PollAnswer::getKnown);
    boolean queued = votes.stream().anyMatch(vote -> vote.getSent().getContended());
    return waiters.claim(
        served,
        seat,
        claim,
        () -> null,
        (ifOwned, waited) ->
            records
                .enter(
                    served,
                    seat,
                    claim.getId(),
                    Access.Current.of(ifOwned, null),
                    record -> grant(record, claim, ifOwned, transfer, !known && !pending.outranked))
                .map(grant -> grant.setContended(waited || queued)));
  }

  private Async<Grant.Builder> grant(
      SeatRecord record,
      Activate claim,
      IfOwned ifOwned,
      @Nullable Transfer transfer,
      boolean unused) {
    Head head = record.head();
    if (transfer != null && transfer.isNewerThan(head)) {
      Async<Grant.Builder> installed =
          transfer.head().getKind() == Head.Kind.HELD
              ? grants.install(record, transfer.head(), transfer.state(), claim)
              : grants.create(record, transfer.head(), claim);
      return installed.map(
          grant -> {
            var request = ClusterRpc.request(record.served().table(), transfer.from(), record.id());
            rpc.askHolder(request.setReceived(record.head().getGeneration()));
            return grant.setRoamed(true);
          });
    }
    if (head.getKind() == Head.Kind.HELD) {
      return grants.grant(record, claim, ifOwned);
    }
    if (head.getKind() == Head.Kind.DELETED || (head.getKind() == Head.Kind.NONE && unused)) {
      return grants.create(record, head, claim);
    }
    throw Refusals.unavailable("another cluster is claiming the object");
  }
}
