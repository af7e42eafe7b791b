package io.tenure.core.controller;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ClusterInitReply;
import io.tenure.core.wire.ClusterInitRequest;
import io.tenure.core.wire.ControlBatch;
import io.tenure.core.wire.ControlFounding;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.core.wire.RosterCommand;
import io.tenure.core.wire.RosterHost;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * {@code cluster init}. The host with the first name founds the cluster, and only if every host
 * that can be found belongs to none and backs no other founder.
 */
final class Formation {
  private static final Logger LOG = LoggerFactory.getLogger(Formation.class);
  private static final int MAX_SHARDS = 65_536;

  /** Unless the operator chooses, shards come in such steps. Fewer would save little. */
  private static final int SHARDS_STEP = 1_024;

  /** So that each host still leads a shard of every class when the cluster has grown tenfold. */
  private static final int SHARDS_PER_HOST = 10;

  private static final long CALL_NANOS = Duration.ofSeconds(30).toNanos();

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final KnownAddresses contacts;
  private final RosterMachine roster;
  private final Census census;
  private final Founder founder;

  Formation(
      Ports ports,
      Messenger messenger,
      Identity identity,
      KnownAddresses contacts,
      RosterMachine roster,
      Census census,
      Founder founder) {
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.contacts = contacts;
    this.roster = roster;
    this.census = census;
    this.founder = founder;
    var once = new Once<ClusterInitReply>();
    messenger.serve(
        ClusterInitRequest.class,
        Scope.GROUP,
        (from, request) -> once.run(request.getId(), () -> found(from.address(), request)));
  }

  Async<ClusterController.Formed> init(@Nullable Integer shardCount) {
    if (shardCount != null && (shardCount < 1 || shardCount > MAX_SHARDS)) {
      return Async.refused(
          new Refusal(
              ErrorCode.INVALID,
              "the shard count must be from 1 to " + MAX_SHARDS + ", not " + shardCount));
    }
    var request = ClusterInitRequest.newBuilder().setId(ports.random().nextLong());
    return census
        .take(HostQuery.newBuilder(), List.of())
        .then(
            found -> {
              requireUnformed(found);
              var first = new Address(found.hosts().getFirst().getAddress());
              int shards = shardCount != null ? shardCount : shardsFor(found.hosts().size());
              return messenger
                  .call(
                      first,
                      request.setShardCount(shards).build(),
                      ClusterInitReply.class,
                      CALL_NANOS)
                  .map(
                      reply ->
                          new ClusterController.Formed(
                              ports.self().cluster(),
                              ClusterController.idText(reply.getClusterId()),
                              shards,
                              List.copyOf(reply.getHostsList()),
                              List.copyOf(reply.getVotersList())));
            });
  }

  static int shardsFor(int hosts) {
    return Math.min(MAX_SHARDS, Math.ceilDiv(hosts * SHARDS_PER_HOST, SHARDS_STEP) * SHARDS_STEP);
  }

  private Async<ClusterInitReply> found(Address asker, ClusterInitRequest request) {
    String self = ports.self().address().text();
    long began = ports.scheduler().nowNanos();
    return census
        .take(HostQuery.newBuilder().setFounder(self), List.of(asker))
        .then(
            found -> {
              requireUnformed(found);
              if (identity.clusterId() != 0
                  || ports.scheduler().nowNanos() - began > Census.PLEDGE_NANOS / 2
                  || !found.hosts().stream().allMatch(host -> host.getFounder().equals(self))) {
                throw new Refusal(
                    ErrorCode.CONFLICT,
                    "another `cluster init` is under way; see `tenure status` in 20 s");
              }
              long clusterId = ports.random().nextLong(1, Long.MAX_VALUE);
              LOG.info("{} forms its cluster from {}", ports.self(), found.names());
              var founding =
                  ControlFounding.newBuilder()
                      .setEra(founder.eraAfter(0))
                      .setShardCount(request.getShardCount())
                      .setFirstPosition(Ids.firstPosition(clusterId));
              return founder.found(clusterId, founding.build(), enrol(found), found);
            })
        .map(
            done ->
                ClusterInitReply.newBuilder()
                    .setClusterId(identity.clusterId())
                    .addAllHosts(roster.hosts().stream().map(host -> host.peer().name()).toList())
                    .addAllVoters(roster.voters())
                    .build());
  }

  /** Lists the hosts, as down, so that the founder's disk never shows it alone in its cluster. */
  private static ControlBatch.Builder enrol(Census.Result found) {
    var batch = ControlBatch.newBuilder();
    for (HostReport report : found.hosts()) {
      var host =
          RosterHost.newBuilder()
              .setName(report.getName())
              .setAddress(report.getAddress())
              .setDisk(report.getDisk())
              .setRelease(report.getRelease());
      batch.addCommands(RosterMachine.command(RosterCommand.newBuilder().setAdmit(host)));
    }
    return batch.addCommands(ReleaseFloor.command(oldestRelease(found)));
  }

  private static Release oldestRelease(Census.Result found) {
    return new Release(found.hosts().stream().mapToInt(HostReport::getRelease).min().orElse(0));
  }

  private void requireUnformed(Census.Result found) {
    for (HostReport host : found.hosts()) {
      if (host.getClusterId() != 0) {
        throw new Refusal(
            ErrorCode.CONFLICT,
            ("cluster %s is already formed: %s belongs to it. New hosts join by themselves; if it"
                    + " has lost its controller, use `cluster recover`")
                .formatted(host.getCluster(), host.getName()));
      }
    }
    found.requireNoneRefusedBy(ports.release());
    for (Address seed : contacts.seeds()) {
      if (found.silent().contains(seed)) {
        throw new Refusal(
            ErrorCode.UNAVAILABLE,
            ("%s does not answer, and may belong to this cluster already; start it, or take it out"
                    + " of %s's --join")
                .formatted(seed, ports.self()),
            500);
      }
    }
  }
}
