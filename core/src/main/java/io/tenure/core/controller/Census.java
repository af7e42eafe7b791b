package io.tenure.core.controller;

import io.tenure.core.config.change.Classes;
import io.tenure.core.controller.raft.Consensus;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Messenger.Scope;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.core.wire.HostQuery;
import io.tenure.core.wire.HostReport;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;

/** Finds the cluster's running hosts without a leader, by asking each for the others it knows. */
final class Census {
  /** How long a host backs one founder. */
  static final long PLEDGE_NANOS = Duration.ofSeconds(20).toNanos();

  private static final long QUERY_NANOS = Duration.ofSeconds(1).toNanos();
  private static final int TRIES = 3;

  /**
   * @param hosts of this cluster's name, this one included, sorted by name
   * @param silent addresses that did not answer
   */
  record Result(List<HostReport> hosts, List<Address> silent) {
    List<String> names() {
      return hosts.stream().map(HostReport::getName).distinct().toList();
    }

    void requireNoneRefusedBy(Release own) {
      List<String> older =
          hosts.stream()
              .filter(host -> own.refuses(new Release(host.getRelease())))
              .map(HostReport::getName)
              .toList();
      if (!older.isEmpty()) {
        throw new Refusal(ErrorCode.CONFLICT, own.refusalOf(String.join(", ", older)));
      }
    }
  }

  private final Ports ports;
  private final Messenger messenger;
  private final Identity identity;
  private final KnownAddresses contacts;
  private final Consensus consensus;
  private final RosterMachine roster;
  private final LeaderLink link;
  private ToLongFunction<Address> groupOnceAt = address -> 0;
  private Supplier<Async<List<Integer>>> unsureTables = () -> Async.of(List.of());
  private String founder = "";
  private long pledgedNanos;

  /** The era into which this host was fenced while it awaited an operator's word on its disk. */
  private long awaitedWordUntilEra;

  Census(
      Ports ports,
      Messenger messenger,
      Identity identity,
      KnownAddresses contacts,
      Consensus consensus,
      RosterMachine roster,
      LeaderLink link) {
    this.ports = ports;
    this.messenger = messenger;
    this.identity = identity;
    this.contacts = contacts;
    this.consensus = consensus;
    this.roster = roster;
    this.link = link;
    messenger.serve(HostQuery.class, Scope.GROUP, this::report);
  }

  void vouchFor(ToLongFunction<Address> groupOnceAt) {
    this.groupOnceAt = groupOnceAt;
  }

  void reportUnsureTables(Supplier<Async<List<Integer>>> tables) {
    unsureTables = tables;
  }

  /** Puts the query to every host that can be found from this one and from the hints. */
  Async<Result> take(HostQuery.Builder query, List<Address> hints) {
    var walk = new Walk(query.setCluster(ports.self().cluster()).setContacts(true).build());
    walk.visit(ports.self().address());
    hints.forEach(walk::visit);
    return walk.result;
  }

  /** Spares the hosts the search for a leader that has only just come to be. */
  void announceLeading(Result census) {
    for (HostReport host : census.hosts()) {
      messenger.send(
          new Address(host.getAddress()),
          LeaderLink.summons(host.getIncarnation(), ports.self().address()));
    }
  }

  /** Leaves every earlier era for good. Completes once that is on the disk. */
  Async<Done> fence(long era) {
    Async<Done> synced = identity.join(identity.clusterId(), era);
    consensus.fence(era);
    link.drop();
    return synced;
  }

  private Async<HostReport> report(Peer from, HostQuery query) {
    boolean ours = query.getCluster().equals(ports.self().cluster());
    long now = ports.scheduler().nowNanos();
    if (query.getClusterId() != 0 && query.getClusterId() == identity.clusterId()) {
      contacts.heard(from.address());
      link.beckonedBy(from.address());
    }
    if (ours && !query.getFounder().isEmpty()) {
      if (founder.isEmpty()
          || founder.equals(query.getFounder())
          || now - pledgedNanos > PLEDGE_NANOS) {
        founder = query.getFounder();
        pledgedNanos = now;
      }
    }
    if (ours && query.getClusterId() == identity.clusterId() && query.getResumeWithoutCount() > 0) {
      identity.declareCurrent();
      consensus.resumeWithout(query.getResumeWithoutList());
    }
    if (ours && query.getClusterId() == identity.clusterId() && query.getFence() > identity.era()) {
      if (identity.evidence().compareTo(DiskEvidence.SAME_PLACE) < 0) {
        awaitedWordUntilEra = query.getFence();
      }
      return fence(query.getFence())
          .then(
              done -> {
                identity.leaveDiskToRebuild();
                return describeFully();
              });
    }
    Async<HostReport> described =
        ours && query.getContacts() ? describeFully() : Async.of(describe().build());
    return described.map(
        report ->
            query.hasApplicant()
                ? report.toBuilder()
                    .setAcquaintance(acquaintance(from, query.getApplicant()))
                    .build()
                : report);
  }

  /** This host's own entry is no evidence, as it may name an address that the host has left. */
  private HostReport.Acquaintance acquaintance(Peer from, HostQuery.Applicant applicant) {
    var known =
        HostReport.Acquaintance.newBuilder()
            .setFolder(roster.hasDisk(from.name(), applicant.getDisk()));
    for (Roster.Host host : roster.hosts()) {
      Peer peer = host.peer();
      if (peer.name().equals(ports.self().name())) {
        continue;
      }
      if (peer.name().equals(from.name()) && peer.address().equals(from.address())) {
        known.setNameAndAddress(true);
      } else if (applicant.getSeedsList().contains(peer.address().text())) {
        known.addSeeds(peer.address().text());
      }
    }
    applicant.getSeedsList().stream().filter(this::wasOurs).forEach(known::addSeeds);
    return known.build();
  }

  private boolean wasOurs(String seed) {
    long group = messenger.group();
    return roster.lostAt(seed)
        || (group != 0 && groupOnceAt.applyAsLong(new Address(seed)) == group);
  }

  private HostReport.Builder describe() {
    Peer self = ports.self();
    var report =
        HostReport.newBuilder()
            .setCluster(self.cluster())
            .setName(self.name())
            .setIncarnation(self.incarnation())
            .setAddress(self.address().text())
            .setClusterId(identity.clusterId())
            .setEra(identity.era())
            .setLeading(consensus.leadingTerm() != 0)
            .setKnows(consensus.knows())
            .setDisk(identity.disk())
            .setGroup(messenger.group())
            .setRelease(ports.release().number())
            .setAdmitted(roster.admitted())
            .setFounder(founder);
    if (identity.clusterId() == 0) {
      contacts.seeds().forEach(seed -> report.addSeeds(seed.text()));
    }
    return report;
  }

  /** A disk that was put back may lack writes of any class, even of one that it never heard of. */
  private Async<HostReport> describeFully() {
    return identity.wasPutBack()
        ? Async.of(describeWith(IntStream.rangeClosed(0, Classes.MAX_CLASSES).boxed().toList()))
        : unsureTables.get().map(this::describeWith);
  }

  private HostReport describeWith(List<Integer> unsure) {
    HostReport.Builder report =
        describe().addAllUnsureTables(unsure).addAllAwaitedVoters(consensus.awaitedVoters());
    report.setForgotBefore(identity.forgotBefore()).setCopied(identity.isCopy());
    report.setAwaitedWord(awaitedWordUntilEra != 0 && awaitedWordUntilEra == identity.era());
    contacts.all().forEach(address -> report.addContacts(address.text()));
    return report.build();
  }

  private final class Walk {
    private final HostQuery query;
    private final Set<Address> visited = new HashSet<>();
    private final List<HostReport> hosts = new ArrayList<>();
    private final List<Address> silent = new ArrayList<>();
    private final Async<Result> result = new Async<>();
    private int open;

    Walk(HostQuery query) {
      this.query = query;
    }

    void visit(Address address) {
      if (visited.add(address)) {
        open++;
        ask(address, TRIES).whenDone(this::reported, refusal -> missed(address));
      }
    }

    private Async<HostReport> ask(Address address, int tries) {
      return messenger
          .call(address, query, HostReport.class, QUERY_NANOS)
          .recover(refusal -> tries > 1 ? ask(address, tries - 1) : Async.refused(refusal));
    }

    private void reported(HostReport report) {
      // One process may answer at two spellings of its address.
      if (report.getCluster().equals(query.getCluster())
          && hosts.stream().noneMatch(seen -> seen.getIncarnation() == report.getIncarnation())) {
        hosts.add(report.toBuilder().clearContacts().build());
        report.getContactsList().forEach(text -> visit(new Address(text)));
      }
      closeOne();
    }

    private void missed(Address address) {
      silent.add(address);
      closeOne();
    }

    private void closeOne() {
      if (--open == 0) {
        hosts.sort(Comparator.comparing(HostReport::getName));
        result.complete(new Result(hosts, silent));
      }
    }
  }
}
