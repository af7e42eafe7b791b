package io.tenure.core.transfer;

import io.tenure.core.record.SeatRecord;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;

/** The one step of a transfer that a restore makes, while no courier runs. */
public final class PreparedParts {
  private PreparedParts() {}

  /** Changes nothing if the object has another ticket, or none. */
  public static Async<Done> apply(SeatRecord record, long ticket) {
    var draft = new Draft(record);
    Tickets.hear(draft, ticket, true);
    return draft.commit();
  }
}
