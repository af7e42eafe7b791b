package io.tenure.core.handover;

import io.tenure.core.ownership.Owners;
import io.tenure.core.record.Key;
import io.tenure.core.record.Pace;
import io.tenure.core.record.Scanned;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.wire.Head;
import io.tenure.protocol.wire.IfOwned;

/**
 * Tells the owners in a retired cluster that their objects are wanted. They have a minute, and the
 * handover may take longer than that to reach them.
 */
public final class Notices {
  private final Pace pace;
  private final SeatRecords records;
  private final Owners owners;

  public Notices(Pace pace, SeatRecords records, Owners owners) {
    this.pace = pace;
    this.records = records;
    this.owners = owners;
  }

  Async<Boolean> give(ServedShard served, Duty duty) {
    var chore =
        new Pass.Chore() {
          @Override
          public boolean concerns(Scanned record) {
            return duty.covers(record.key()) && record.head(Head.getDefaultInstance()).getOwned();
          }

          @Override
          public Async<Done> run(Key key, int bytes) {
            return tell(served, key);
          }
        };
    return new Pass(pace, served, chore, () -> true).run();
  }

  private Async<Done> tell(ServedShard served, Key key) {
    return records.enter(
        served,
        key,
        record -> {
          owners.obstacle(record, IfOwned.WAIT);
          return Async.DONE;
        });
  }
}
