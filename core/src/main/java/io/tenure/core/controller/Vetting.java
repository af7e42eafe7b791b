package io.tenure.core.controller;

import io.tenure.core.port.Address;
import io.tenure.core.port.Ports;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.NamedGroup;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides whether a host with an empty folder may join the cluster that would have it. An address
 * may have passed to another group's cluster of the same name, so one seed's word is not enough:
 * more of the seeds must speak for that cluster than against it. Nor is that enough if one is seen
 * to lead elsewhere, as several addresses may have passed on, unless the cluster knows this host.
 * Seeds that are blank themselves know nothing, but their own seeds may: where they could tip the
 * vote, it must be won again with those added.
 *
 * <p>A host that names its group needs no vote: it joins the cluster of that group, and no other.
 * One that should name it, and does not, joins only a cluster that is in no group yet.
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

  /** Each by itself, or a stranger that always answers first would keep the right cluster out. */
  private final Set<Long> beingPolled = new HashSet<>();

  private long patienceNanos = QUERY_NANOS;
  private long approved;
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
    if (beingPolled.add(clusterId)) {
      poll(leader, seeds)
          .map(report -> approved = report.getClusterId())
          .whenDone(
              cluster -> {
                beingPolled.remove(clusterId);
                onApproval.run();
              },
              refusal -> {
                beingPolled.remove(clusterId);
                patienceNanos = Math.min(2 * patienceNanos, LONGEST_QUERY_NANOS);
              });
    }
    return false;
  }

  /** Why the last cluster to answer was not joined, for an operator; or null. */
  @Nullable String doubt() {
    return doubt != null ? doubt : messenger.namedGroup().doubt();
  }

  /** The leader's report, if these seeds are for its cluster. */
  private Async<HostReport> poll(Address leader, List<Address> voters) {
    var applicant =
        HostQuery.Applicant.newBuilder()
            .setDisk(identity.disk())
            .addAllSeeds(voters.stream().map(Address::text).toList());
    return ask(leader, HostQuery.newBuilder().setApplicant(applicant).build())
        .then(report -> new Tally(report, voters).take());
  }

  private Async<HostReport> ask(Address address, HostQuery query) {
    return messenger.call(address, query, HostReport.class, patienceNanos);
  }

  private Refusal doubted(String why) {
    if (!why.equals(doubt)) {
      LOG.warn("{} {}", ports.self(), why);
    }
    doubt = why;
    ports.probe().count("controller_cluster_doubted");
    return new Refusal(ErrorCode.UNAVAILABLE, why);
  }

  /** What some seeds say of one leader's cluster. */
  private final class Tally {
    private final HostReport leader;
    private final List<Address> voters;
    private final List<Address> elsewhere = new ArrayList<>();
    private final List<Address> silent = new ArrayList<>();
    private final Set<Address> widened;
    private final Async<HostReport> verdict = new Async<>();
    private int agreeing;
    private int blank;
    private int open;
    private boolean decided;

    Tally(HostReport leader, List<Address> voters) {
      this.leader = leader;
      this.voters = voters;
      widened = new LinkedHashSet<>(voters);
      open = voters.size();
    }

    Async<HostReport> take() {
      // `cluster init` enrols a host's very folder.
      if (leader.getAcquaintance().getFolder() || inGroup(messenger.group())) {
        return Async.of(leader);
      }
      NamedGroup named = messenger.namedGroup();
      if (named.isGiven() && !named.is(leader.getGroup())) {
        throw doubted(
            "has found a cluster named %s at %s, but that is not in %s yet. Run `tenure config add`, or correct --group or --join"
                .formatted(leader.getCluster(), leader.getAddress(), named));
      }
      if (named.isMissing() && leader.getGroup() != 0) {
        throw doubted(
            "has found a cluster named %s at %s, but without TLS a new host must name its group. Restart it with --group and the id that `tenure status` shows in your own group"
                .formatted(leader.getCluster(), leader.getAddress()));
      }
      if (named.isGiven() || seeds.isEmpty()) {
        return Async.of(leader);
      }
      for (Address seed : voters) {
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
      } else if (namesake) {
        blank++;
        report.getSeedsList().stream().map(Address::new).forEach(widened::add);
        widened.remove(ports.self().address());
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
      int lead = agreeing - elsewhere.size() - silent.size() - open;
      boolean known = leader.getAcquaintance().getNameAndAddress();
      if (decided || (open > 0 && (lead <= blank || !known))) {
        return;
      }
      decided = true;
      if (lead <= 0 || (!known && !elsewhere.isEmpty())) {
        verdict.refuse(refusal());
      } else if (lead > blank || widened.size() == voters.size()) {
        verdict.complete(leader);
      } else {
        poll(new Address(leader.getAddress()), List.copyOf(widened)).forwardTo(verdict);
      }
    }

    private Refusal refusal() {
      return doubted(
          "has found a cluster named %s at %s, but not %s of its --join addresses%s lead there%s%s. Start the right hosts, or correct --join"
              .formatted(
                  leader.getCluster(),
                  leader.getAddress(),
                  elsewhere.isEmpty() ? "most" : "all",
                  voters.equals(seeds) ? "" : ", and of those of the blank hosts among them,",
                  elsewhere.isEmpty() ? "" : "; " + elsewhere + " lead elsewhere",
                  silent.isEmpty() ? "" : "; " + silent + " do not answer"));
    }
  }
}
