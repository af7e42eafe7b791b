package io.tenure.core.record;

import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Rebuild;

/**
 * A record that is about to be inherited from a rebuilt cluster. That may have forgotten granting
 * the object, or sending it away, so the record is only a candidate.
 */
public record Doubt(Head candidate, Rebuild rebuild) {
  /** Says what to inherit in a candidate's place, or refuses. */
  public interface Verdict {
    Head on(Doubt doubt);
  }

  /** Reaches a verdict by asking other seats, so it runs outside the record's turn. */
  public interface Judge {
    Async<Verdict> hear(int table, int seat, String id);
  }
}
