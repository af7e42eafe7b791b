package io.tenure.host.api;

import io.tenure.core.Node;
import io.tenure.core.record.Refusals;
import io.tenure.host.http.Call;
import java.util.Objects;

/** A host's address may lead to another group or cluster from where the caller is. */
final class Addressee {
  private Addressee() {}

  static void require(Node node, Call call) {
    String own = node.ports().self().cluster();
    if (call.group() == null
        || node.loop().views().current().group().configuration().getGroup() == 0
        || !own.equals(Objects.requireNonNullElse(call.query("cluster"), own))) {
      throw Refusals.unavailable("this host is of another group or cluster");
    }
  }
}
