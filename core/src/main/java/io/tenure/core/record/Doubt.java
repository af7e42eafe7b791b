package io.tenure.core.record;

import io.tenure.core.rpc.Async;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.Rebuild;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A record, or the lack of one, that an heir has found where a rebuilt cluster has been holder.
 * That may have forgotten granting the object and sending it on, so this is only a candidate. It
 * may even have forgotten that the object came, if the outcome of that was unknown.
 *
 * @param rebuilds each that may have forgotten something later; at least one
 * @param mayMissReturn a rebuilt cluster has kept it since the seat was joined and received objects
 */
public record Doubt(Head candidate, List<Rebuild> rebuilds, boolean mayMissReturn) {
  /** Before any seat has been asked. */
  static final Verdict UNHEARD = _ -> null;

  /** For a survey, which asks the other seats itself if this one has no record. */
  static final Verdict BLANK_STANDS =
      doubt -> doubt.candidate().getKind() == Head.Kind.NONE ? doubt.candidate() : null;

  /** Says what to inherit in a candidate's place, or refuses. Null leaves the doubt open. */
  public interface Verdict {
    @Nullable Head on(Doubt doubt);
  }

  /** Reaches a verdict by asking other seats, so it runs outside the record's turn. */
  public interface Judge {
    Async<Verdict> hear(int table, int seat, String id, Doubt met);
  }

  /** Whether an operator has kept copies of the class that may lack acknowledged writes. */
  public boolean isOfOlderCopies(int table) {
    return rebuilds.stream()
        .anyMatch(
            rebuild ->
                rebuild.getKeptTablesList().contains(table)
                    || rebuild.getSpreadTablesList().contains(table));
  }

  /** Whether an operator has said to go on from the survivors' copies. */
  public boolean isTrusted() {
    return rebuilds.stream().anyMatch(rebuild -> rebuild.getTrustedIn() > 0);
  }
}
