package io.tenure.core.shard.copying;

import io.tenure.core.port.Peer;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PageSource;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.Replicas;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.replication.Primaries;
import io.tenure.core.wire.CopyPage;
import io.tenure.core.wire.CopyRequest;
import io.tenure.core.wire.DiskInquiry;
import io.tenure.core.wire.DiskReport;
import io.tenure.core.wire.DiskReports;
import io.tenure.core.wire.PositionRange;
import io.tenure.protocol.wire.ErrorCode;
import java.util.function.LongPredicate;

/** Answers other hosts' questions about this disk, whether or not it belongs to any term. */
public record DiskService(Peer self, Replicas replicas, Primaries primaries, CopySteps steps) {
  /** A loop that is asked for another's shard must not say that this host has no copy. */
  public void serve(Messenger messenger, LongPredicate isOwnShard) {
    messenger.serve(
        CopyRequest.class,
        Messenger.Scope.CLUSTER,
        (from, asked) ->
            (isOwnShard.test(asked.getShard()) ? fetch(asked) : misdirected())
                .then(
                    _ -> steps.inTurn(ShardId.unpack(asked.getShard()), from, () -> page(asked))));
  }

  private static Async<Done> misdirected() {
    return Async.refused(new Refusal(ErrorCode.UNAVAILABLE, "the host has dealt its shards anew"));
  }

  /** The first stretch that is asked for is as a rule the one that is sent. */
  private Async<Done> fetch(CopyRequest request) {
    Replica replica = replicas.find(request.getShard());
    if (replica == null || request.getMissingCount() == 0) {
      return Async.DONE;
    }
    PositionRange first = request.getMissing(0);
    return replica.disk().fetchPage(first.getAfter(), first.getThrough(), pageBytes(request));
  }

  private CopyPage page(CopyRequest request) {
    Replica replica = replicas.find(request.getShard());
    if (replica == null) {
      return CopyPage.getDefaultInstance();
    }
    var source = new PageSource(replica);
    long committed = replica.disk().committed();
    if (source.agreement(request) > committed) {
      if (primaries.leads(request.getShard())
          && request.getHistoryList().getLast().getTerm() <= replica.term()) {
        // The asker heard of a commit that this disk forgot in a restart. The term will make it
        // again.
        return source.offer(
            request.toBuilder().setCommitted(committed).build(), pageBytes(request));
      }
      // A later term has committed part of this tail, so this host is not the primary any more.
      primaries.resign(request.getShard());
    }
    return source.offer(request, pageBytes(request));
  }

  private static int pageBytes(CopyRequest request) {
    return Math.clamp(request.getPageBytes(), PageSize.LEAST_BYTES, PageSize.MOST_BYTES);
  }

  public DiskReports reports(DiskInquiry inquiry, long declaredCurrentAfter) {
    DiskReports.Builder reports = DiskReports.newBuilder().setIncarnation(self.incarnation());
    for (long shard : inquiry.getShardsList()) {
      Replica replica = replicas.find(shard);
      if (replica != null) {
        reports.addReports(
            DiskReport.newBuilder()
                .setShard(shard)
                .setTerm(replica.term())
                .setLast(replica.disk().last())
                .addAllGaps(replica.coverage().gaps().list())
                .setDeclaredCurrent(replica.term() > declaredCurrentAfter)
                .setInDoubt(replica.inDoubt()));
      }
    }
    return reports.build();
  }
}
