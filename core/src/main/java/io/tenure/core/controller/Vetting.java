package io.tenure.core.controller;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a host with an empty folder may join the cluster that would have it. An address
 * may have passed to another group's cluster of the same name, so one seed's word is not enough:
 * more of the seeds must speak for that cluster than against it.
 */
final class Vetting {
  private static final Logger LOG = LoggerFactory.getLogger(Vetting.class);
  private static final long QUERY_NANOS = Duration.ofSeconds(1).toNanos();

  /** A busy cluster's answers come late. */
  private static final long LONGEST_QUERY_NANOS = Duration.ofSeconds(4).toNanos();

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final List<Address> seeds;
  private long patienceNanos = QUERY_NANOS;
  private long approved;
  private boolean asking;
  private @Nullable String doubt;

  Vetting(Ports ports, Messenger messenger, Identity identity, List<Address> seeds) {
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.seeds = seeds.stream().filter(seed -> !seed.equals(ports.self().address())).toList();
  }

  /** If not yet, this asks the seeds, and runs {@code onApproval} should they be for it. */
  boolean allows(long clusterId, Address leader, Runnable onApproval) {
    if (identity.clusterId() != 0 || clusterId == approved) {
      return true;
    }
    if (!asking) {
      asking = true;
      var applicant =
          HostQuery.Applicant.newBuilder()
              .setDisk(identity.disk())
              .addAllSeeds(seeds.stream().map(Address::text).toList());
      ask(leader, HostQuery.newBuilder().setApplicant(applicant).build())
          .then(report -> new Tally(report).take().map(done -> approved = report.getClusterId()))
          .whenDone(
              cluster -> {
                asking = false;
                onApproval.run();
              },
              refusal -> {
                asking = false;
                patienceNanos = Math.min(2 * patienceNanos, LONGEST_QUERY_NANOS);
              });
    }
    return false;
  }

  /** Why the last cluster to answer was not joined, for an operator; or null. */
  @Nullable String doubt() {
    return doubt;
  }

  private Async<HostReport> ask(Address address, HostQuery query) {
    return messenger.call(address, query, HostReport.class, patienceNanos);
  }

  /** What the seeds say of one leader's cluster. A seed that is blank itself says nothing. */
  private final class Tally {
    private final HostReport leader;
    private final List<Address> elsewhere = new ArrayList<>();
    private final List<Address> silent = new ArrayList<>();
    private final Async<Done> verdict = new Async<>();
    private int agreeing;
    private int open = seeds.size();

    Tally(HostReport leader) {
      this.leader = leader;
    }

    Async<Done> take() {
      // `cluster init` enrols a host's very folder. And a seedless host has only that to go by.
      if (leader.getAcquaintance().getFolder() || seeds.isEmpty() || inGroup(messenger.group())) {
        return Async.DONE;
      }
      for (Address seed : seeds) {
        ask(seed, HostQuery.getDefaultInstance())
            .whenDone(report -> answered(seed, report), silence -> missed(seed));
      }
      return verdict;
    }

    private boolean inGroup(long group) {
      return group != 0 && group == leader.getGroup();
    }

    private void answered(Address seed, HostReport report) {
      boolean namesake = report.getCluster().equals(leader.getCluster());
      if (report.getClusterId() == leader.getClusterId() || inGroup(report.getGroup())) {
        agreeing++;
      } else if (report.getGroup() != 0 || (namesake && report.getClusterId() != 0)) {
        elsewhere.add(seed);
      }
      closeOne();
    }

    /** A silent seed might be the only one of the right cluster, unless this one knows better. */
    private void missed(Address seed) {
      HostReport.Acquaintance known = leader.getAcquaintance();
      if (known.getSeedsList().contains(seed.text())) {
        agreeing++;
      } else if (!known.getNameAndAddress()) {
        silent.add(seed);
      }
      closeOne();
    }

    private void closeOne() {
      open--;
      if (agreeing > elsewhere.size() + silent.size() + open) {
        verdict.complete(Done.DONE);
      } else if (open == 0) {
        verdict.refuse(refusal());
      }
    }

    private Refusal refusal() {
      String why =
          "has found a cluster named %s at %s, but not most of its --join addresses lead there%s%s. Start the right hosts, or correct --join"
              .formatted(
                  leader.getCluster(),
                  leader.getAddress(),
                  elsewhere.isEmpty() ? "" : "; " + elsewhere + " lead elsewhere",
                  silent.isEmpty() ? "" : "; " + silent + " do not answer");
      if (!why.equals(doubt)) {
        LOG.warn("{} {}", ports.self(), why);
      }
      doubt = why;
      ports.probe().count("controller_cluster_doubted");
      return new Refusal(ErrorCode.UNAVAILABLE, why);
    }
  }
}
