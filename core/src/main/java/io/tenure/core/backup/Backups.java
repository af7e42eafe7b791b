package io.tenure.core.backup;

import io.tenure.core.port.Ports;
import io.tenure.core.record.ClusterRpc;
import io.tenure.core.record.ConfigView;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterAnswer;
import io.tenure.core.wire.ClusterRequest;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.CutPage;
import io.tenure.core.wire.CutPageRequest;
import io.tenure.core.wire.Muster;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;

/**
 * Takes a backup, from any host.
 *
 * <p>Each shard <b>marks</b>: the changes that it has begun by then are in the cut, and later ones
 * are not. It holds back the later ones' answers until every shard has marked. So whatever follows
 * from a change outside the cut, in a game server or another cluster, begins after every mark and
 * is outside too. That takes no clock, and one round trip to the farthest cluster.
 */
public final class Backups {
  private final Ports ports;
  private final ConfigView configView;
  private final ClusterRpc rpc;
  private final Musters musters;

  /** A cut that can be read for as long as it is {@linkplain #keep kept}. */
  public record Taken(long id, Configuration configuration, List<Source> sources, int pausedMs) {}

  Backups(Ports ports, ConfigView configView, ClusterRpc rpc, Musters musters) {
    this.ports = ports;
    this.configView = configView;
    this.rpc = rpc;
    this.musters = musters;
  }

  /** A refusal is {@code CONFLICT} if answers may have paused for it. */
  public Async<Taken> cut() {
    musters.requireAtRest();
    Configuration configuration = configView.group().configuration();
    if (configuration.hasRestore()) {
      throw new Refusal(ErrorCode.CONFLICT, "a restore is under way, so there is no whole to save");
    }
    long id = ports.random().nextLong(1, 1L << 53);
    long version = configuration.getVersion();
    return musters
        .askAll(step(Muster.Step.PREPARE, id, version).build())
        .then(
            prepared ->
                markAndResume(prepared, id, version)
                    .handle(
                        resumed -> Async.of(taken(id, configuration, resumed)),
                        refusal -> {
                          end(id, version);
                          throw new Refusal(
                              ErrorCode.CONFLICT, "the cut was not made: " + refusal.reason());
                        }));
  }

  /** A page of a shard as it was at the cut. Together the pages have each object once. */
  public Async<CutPage> page(long cut, Source source, String className, int shard, int number) {
    var request =
        ClusterRequest.newBuilder()
            .setTable(configView.objectClass(className).getTable())
            .setHash(Source.hashIn(shard, source.shards()))
            .setCutPage(CutPageRequest.newBuilder().setCut(cut).setNumber(number));
    return rpc.ask(source.seat(), request).map(ClusterAnswer::getCutPage);
  }

  /** Hosts drop a cut that they have not heard of for half a minute. */
  public Async<Done> keep(long cut, long version) {
    return musters.askAll(step(Muster.Step.KEEP, cut, version).build()).map(all -> Done.DONE);
  }

  public Async<Done> end(long cut, long version) {
    return musters.askAll(step(Muster.Step.END, cut, version).build()).map(all -> Done.DONE);
  }

  private Async<List<Musters.Present>> markAndResume(
      List<Musters.Present> prepared, long id, long version) {
    return askAgain(prepared, Muster.Step.MARK, id, version)
        .then(marked -> askAgain(marked, Muster.Step.RESUME, id, version));
  }

  private Async<List<Musters.Present>> askAgain(
      List<Musters.Present> clusters, Muster.Step step, long id, long version) {
    var asked = new ArrayList<Async<Musters.Present>>();
    for (Musters.Present cluster : clusters) {
      Muster next = step(step, id, version).addAllMarks(cluster.answer().getMarksList()).build();
      asked.add(musters.ask(cluster.seat(), cluster.contact(), next));
    }
    return Async.all(asked);
  }

  private static Taken taken(long id, Configuration configuration, List<Musters.Present> resumed) {
    return new Taken(
        id,
        configuration,
        resumed.stream().map(Musters.Present::source).toList(),
        resumed.stream().mapToInt(each -> each.answer().getPausedMs()).max().orElse(0));
  }

  private static Muster.Builder step(Muster.Step step, long id, long version) {
    return Muster.newBuilder().setStep(step).setCut(id).setVersion(version);
  }
}
