package io.tenure.core.catalog;

import io.tenure.core.layout.ShardExplanation;
import io.tenure.core.rpc.Async;
import io.tenure.core.shard.ShardId;
import io.tenure.core.wire.HostNote;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/** Puts the layout's explanation of a shard in a form that can travel to another cluster. */
public record Placements(Function<ShardId, Async<ShardExplanation>> explain)
    implements Function<ShardId, Async<List<HostNote>>> {
  @Override
  public Async<List<HostNote>> apply(ShardId shard) {
    return explain.apply(shard).map(Placements::notes);
  }

  private static List<HostNote> notes(ShardExplanation shard) {
    var notes = new ArrayList<HostNote>();
    for (ShardExplanation.Replica replica : shard.replicas()) {
      String role = replica.primary() ? "primary" : "backup";
      notes.add(note(replica.host(), role + ", " + replica.state(), replica.why()));
    }
    shard.others().forEach(other -> notes.add(note(other.host(), "none", other.why())));
    return notes;
  }

  private static HostNote note(String host, String replica, String why) {
    return HostNote.newBuilder().setHost(host).setReplica(replica).setWhy(why).build();
  }
}
