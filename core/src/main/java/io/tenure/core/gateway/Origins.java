package io.tenure.core.gateway;

import io.tenure.core.config.GroupView;
import io.tenure.core.port.Release;
import io.tenure.core.record.Refusals;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.Configuration;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Origin;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Helps a client that has come to the wrong cluster, as when an address has changed hands. */
public record Origins(Supplier<GroupView> group) {
  /** Why an HTTP call that no session ties to its group is {@code INVALID}. */
  public static final String UNNAMED =
      "a caller without TLS must name its group, as an address may pass to another's host."
          + " Add ?group=ID to the path, with the id that `tenure status` shows. The `tenure` command does so from 0.5.1";

  /**
   * What an HTTP call says of the group that it means.
   *
   * @param group null if it ought to name one, and does not
   */
  public record Naming(@Nullable String group, boolean byOperator) {}

  /**
   * Operators also form, found and add clusters, whose hosts are in no group yet. And their older
   * commands must work until an upgrade has ended.
   */
  public void requireGroup(Naming naming) {
    if (naming.byOperator() && own().getGroup().isEmpty()) {
      return;
    }
    if (naming.group() != null) {
      requireGroup(naming.group());
    } else if (group.get().runs(Release.V0_5_1)) {
      throw new Refusal(ErrorCode.INVALID, UNNAMED);
    }
  }

  /** What a client checks before it sends anything else. */
  Origin own() {
    long id = group.get().configuration().getGroup();
    return Origin.newBuilder()
        .setGroup(id == 0 ? "" : Ids.groupTag(id))
        .setCluster(group.get().cluster())
        .build();
  }

  /** For a caller that names the group that it means. */
  public void requireGroup(String named) {
    String own = own().getGroup();
    if (!own.equals(named)) {
      throw Refusals.unavailable(
          "this host is in %s, and the call is for group %s; ask another host, or correct the id"
              .formatted(own.isEmpty() ? "no group yet" : "group " + own, named));
    }
  }

  /**
   * For clients that check nothing. Only its own cluster knows whether a session lives, so no other
   * may call it expired. One of an earlier cluster with this name has ended with that cluster.
   */
  public void requireOwn(long session) {
    Configuration configuration = group.get().configuration();
    int seat = Ids.seatOf(session);
    if (seat < 1 || seat > configuration.getSeatsCount()) {
      return;
    }
    String owner = configuration.getSeats(seat - 1).getCluster();
    if (!owner.equals(group.get().cluster())) {
      throw Refusals.unavailable(
          "session %d belongs to cluster %s, and this host to %s; ask a host of %s"
              .formatted(session, owner, group.get().cluster(), owner));
    }
  }
}
