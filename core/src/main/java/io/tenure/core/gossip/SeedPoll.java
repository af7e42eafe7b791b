package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.tenure.core.controller.Controller;
import io.tenure.core.controller.Roster;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.GossipReply;
import io.tenure.core.wire.SeedList;
import io.tenure.core.wire.SeedListRequest;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Asks the seeds that this cluster's hosts name outside it which group they are in. That is all
 * that a cluster with no configuration can know of where it belongs.
 */
public final class SeedPoll {
  private static final long TIMEOUT_NANOS = SECONDS.toNanos(1);

  /**
   * What the seeds said.
   *
   * @param groups of the seeds that are in one, or are silent and remembered to have been
   * @param unformed hosts in no cluster, as one is for a while after losing its disk
   * @param unheard seeds that did not answer, or could not yet speak for their cluster
   * @param blank the other clusters that are in no group yet
   * @param silentHosts of this cluster, whose seeds are thus unknown
   */
  public record Result(
      Map<Address, Long> groups,
      List<Address> unformed,
      List<Address> unheard,
      Set<Long> blank,
      Set<String> silentHosts) {
    /** Whether more seeds are in the group than may be in another. */
    public boolean favours(long group) {
      long inIt = groups.values().stream().filter(each -> each == group).count();
      return 2 * inIt > groups.size() + unformed.size() + unheard.size();
    }
  }

  private final Messenger messenger;
  private final Controller controller;
  private final Roster roster;
  private final Knowledge knowledge;
  private final Gossip gossip;
  private final List<Address> ownSeeds;

  public SeedPoll(
      Messenger messenger,
      Controller controller,
      Roster roster,
      Knowledge knowledge,
      Gossip gossip,
      List<Address> ownSeeds) {
    this.messenger = messenger;
    this.controller = controller;
    this.roster = roster;
    this.knowledge = knowledge;
    this.gossip = gossip;
    this.ownSeeds = ownSeeds;
    var list = SeedList.newBuilder().addAllAddresses(ownSeeds.stream().map(Address::text).toList());
    messenger.serve(
        SeedListRequest.class, Messenger.Scope.CLUSTER, (from, request) -> Async.of(list.build()));
  }

  /** Never refused. */
  public Async<Result> take() {
    var result =
        new Result(
            new LinkedHashMap<>(),
            new ArrayList<>(),
            new ArrayList<>(),
            new TreeSet<>(),
            new TreeSet<>());
    return gather(result.silentHosts())
        .then(seeds -> Async.each(seeds, seed -> ask(seed, result)))
        .map(all -> result);
  }

  private Async<Set<Address>> gather(Set<String> silent) {
    var seeds = new LinkedHashSet<>(ownSeeds);
    return Async.each(roster.hosts(), host -> seedsOf(host, silent))
        .map(
            all -> {
              all.forEach(list -> list.getAddressesList().forEach(a -> seeds.add(new Address(a))));
              roster.hosts().forEach(host -> seeds.remove(host.peer().address()));
              return seeds;
            });
  }

  private Async<SeedList> seedsOf(Roster.Host host, Set<String> silent) {
    silent.add(host.peer().name());
    if (!host.up()) {
      return Async.of(SeedList.getDefaultInstance());
    }
    var request = SeedListRequest.getDefaultInstance();
    Async<SeedList> list =
        messenger.call(host.peer().address(), request, SeedList.class, TIMEOUT_NANOS);
    list.whenDone(_ -> silent.remove(host.peer().name()), _ -> {});
    return list.orElse(SeedList.getDefaultInstance());
  }

  private Async<Done> ask(Address seed, Result result) {
    return gossip
        .compare(seed, knowledge.digest())
        .handle(
            reply -> answered(seed, reply, result),
            why -> {
              // It was a host of this cluster, and its replacement may be waiting for this poll.
              if (roster.lostAt(seed.text())) {
                return Async.DONE;
              }
              long former = knowledge.cards().groupOnceAt(seed, controller.clusterId());
              if (why.code() == ErrorCode.FORBIDDEN) {
                result.unformed().add(seed);
              } else if (former != 0) {
                result.groups().put(seed, former);
              } else {
                result.unheard().add(seed);
              }
              return Async.DONE;
            });
  }

  private Async<Done> answered(Address seed, GossipReply reply, Result result) {
    if (reply.getFrom() == controller.clusterId()) {
      return Async.DONE;
    }
    if (reply.getDigest().getVersion() > 0) {
      result.groups().put(seed, reply.getDigest().getGroup());
    } else if (reply.getCatchingUp()) {
      result.unheard().add(seed);
    } else {
      result.blank().add(reply.getFrom());
    }
    return Async.DONE;
  }
}
