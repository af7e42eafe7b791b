package io.tenure.core.controller;

import com.google.protobuf.ByteString;
import io.tenure.core.controller.raft.Formats;
import io.tenure.core.controller.raft.Marks;
import io.tenure.core.port.Address;
import io.tenure.core.port.BootMemory;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ControlMark;
import io.tenure.core.wire.DiskEvidence;
import io.tenure.core.wire.HostIdentity;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.Objects;
import java.util.SortedSet;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Whose data folder this is, and which cluster and era it belongs to. */
final class Identity {
  private static final String FILE = "controller.identity";

  /** Without an identity, the folder's shards would pass for any cluster's. */
  private static final String COPY = FILE + ".copy";

  /**
   * The format once the cluster's floor is 0.4.0. Release 0.3.1 then refuses the folder before it
   * opens the log, which it could neither read whole nor be trusted to compact.
   */
  private static final int PAST_0_3_1 = 2;

  private static final int LEADERS_KEPT = 5;

  /** Later than every entry of the controller's log. */
  private static final ControlMark UNDATED = Marks.of(Long.MAX_VALUE, 0, 0);

  private final Ports ports;
  private final Messenger messenger;
  private HostIdentity stored;
  private Async<Done> joined = Async.DONE;
  private Runnable listener = () -> {};
  private boolean declaredCurrent;
  private DiskEvidence evidence = DiskEvidence.NO_EVIDENCE;

  /** Refuses another host's folder, and one that can no longer say whose it is. */
  Identity(Ports ports, Messenger messenger) {
    this.ports = ports;
    this.messenger = messenger;
    Peer self = ports.self();
    ByteString bytes = bytesOn(ports.disk());
    if (bytes == null && ports.disk().list().contains(FILE)) {
      throw new Refusal(
          ErrorCode.INVALID,
          "%s is damaged and has no sound copy, so it is not known whose data folder this is; move the folder away and start with an empty one"
              .formatted(FILE));
    }
    stored =
        bytes != null
            ? Formats.parse(HostIdentity.parser(), bytes)
            : HostIdentity.newBuilder()
                .setFormat(Formats.VERSION)
                .setCluster(self.cluster())
                .setName(self.name())
                .setDisk(ports.random().nextLong())
                .setPlace(0)
                .build();
    Formats.requireKnown(FILE, stored.getFormat(), PAST_0_3_1);
    if (!stored.getCluster().equals(self.cluster()) || !stored.getName().equals(self.name())) {
      throw new Refusal(
          ErrorCode.INVALID,
          "the data folder belongs to %s/%s, not to %s; use those names, or an empty folder"
              .formatted(stored.getCluster(), stored.getName(), self));
    }
    messenger.stampCluster(clusterId());
    if (isCopy()) {
      // Once this host is admitted, nothing else shows the copy.
      stored = stored.toBuilder().setPlace(0).build();
    }
    if (bytes != null && CopiedFolders.mayBeCopy(stored, ports.disk())) {
      var _ = noteLostReplicas();
    } else if (!Objects.equals(ports.disk().load(FILE), ports.disk().load(COPY))) {
      save(stored.toBuilder());
    }
  }

  /** Told when the cluster or the era has changed. */
  void onChange(Runnable listener) {
    this.listener = listener;
  }

  long clusterId() {
    return stored.getClusterId();
  }

  long era() {
    return stored.getEra();
  }

  long disk() {
    return stored.getDisk();
  }

  List<Address> leaders() {
    return stored.getLeadersList().stream().map(Address::new).toList();
  }

  /** Whether the cluster and era are on the disk. */
  boolean synced() {
    return joined.isDone();
  }

  /** An era is never left for an earlier one. */
  Async<Done> join(long clusterId, long era) {
    if (era > era()) {
      messenger.stampCluster(clusterId);
      joined = save(stored.toBuilder().setClusterId(clusterId).setEra(era));
      listener.run();
    }
    return joined;
  }

  /**
   * For a host with no log. An init that was cut short leaves its founder in a cluster that never
   * existed, which could then be neither recovered nor formed again.
   */
  void leaveIfNeverLed() {
    if (stored.getLeadersCount() == 0) {
      stored = stored.toBuilder().clearClusterId().clearEra().build();
      messenger.stampCluster(0);
      listener.run();
    }
  }

  /** So that a restart finds the cluster even if the seeds are gone. */
  void rememberLeader(Address leader) {
    if (!stored.getLeadersList().contains(leader.text())) {
      var latest = Stream.concat(Stream.of(leader.text()), stored.getLeadersList().stream());
      save(stored.toBuilder().clearLeaders().addAllLeaders(latest.limit(LEADERS_KEPT).toList()));
    }
  }

  /** A controller's log that ends earlier may lack a term whose replica this host has lost. */
  ControlMark forgotBefore() {
    return stored.getForgotBefore();
  }

  /** An operator says that the disk was not put back. That holds for this process alone. */
  void declareCurrent() {
    declaredCurrent = true;
    evidence = evidence == DiskEvidence.RAN_ON ? evidence : DiskEvidence.SAME_BOOT;
  }

  DiskEvidence evidence() {
    return evidence;
  }

  /**
   * Comes once the logs are open, and before this host says anything.
   *
   * @param trustsPlace false if an operator wants to be asked after a reboot
   * @param lastLock as the roster on this disk has it. Earlier releases kept no other evidence
   */
  void weighDisk(boolean trustsPlace, LongSupplier lastLock) {
    BootMemory memory = ports.disk().bootMemory();
    if (!stored.hasPlace()) {
      // Otherwise the ends are those of a deleted folder, whose lock had this one's inode.
      boolean putBack =
          memory.knows(disk()) && memory.finding(disk()) == BootMemory.Finding.PUT_BACK;
      boolean sameBoot = !putBack && lastLock.getAsLong() == ports.disk().lock();
      if (sameBoot) {
        memory.confirm(disk());
      }
      // The roster is about to get this process's lock, so it must never be asked again.
      joined = save(stored.toBuilder().setPlace(sameBoot ? ports.disk().place() : 0));
    }
    boolean inPlace = stored.getPlace() != 0 && stored.getPlace() == ports.disk().place();
    evidence =
        switch (memory.finding(disk())) {
          case LATEST -> DiskEvidence.SAME_BOOT;
          case PUT_BACK -> DiskEvidence.PUT_BACK;
          case NONE -> inPlace && trustsPlace ? DiskEvidence.SAME_PLACE : DiskEvidence.NO_EVIDENCE;
        };
    if (evidence == DiskEvidence.PUT_BACK) {
      storePlace(0);
    }
  }

  /** The folder is known to be this host's latest, and may show so after a restart or a reboot. */
  void confirmDisk() {
    evidence = DiskEvidence.RAN_ON;
    ports.disk().bootMemory().confirm(disk());
    storePlace(ports.disk().place());
  }

  /**
   * Whether the folder lacks what it had synced, and no leader has confirmed it since. An emptied
   * one lacks that too, but claims nothing.
   */
  boolean wasPutBack() {
    return clusterId() != 0
        && ports.disk().bootMemory().finding(disk()) == BootMemory.Finding.PUT_BACK;
  }

  /**
   * A rebuild has its own questions about the survivors' disks. What the machine knows against this
   * one stays, since the rebuild may be broken off and begun again.
   */
  void leaveDiskToRebuild() {
    if (wasPutBack()) {
      evidence = DiskEvidence.RAN_ON;
    } else {
      confirmDisk();
    }
  }

  private void storePlace(long place) {
    if (stored.getPlace() != place) {
      save(stored.toBuilder().setPlace(place));
    }
  }

  /** The word covers no term from before the folder was last found copied or damaged. */
  long declaredCurrentAfter() {
    boolean undated = stored.hasForgotBefore() && stored.getForgotBeforePosition() == 0;
    return declaredCurrent && !undated ? stored.getForgotBeforePosition() : Long.MAX_VALUE;
  }

  Async<Done> noteLostReplicas() {
    return save(stored.toBuilder().setForgotBefore(UNDATED).clearForgotBeforePosition());
  }

  /**
   * @param admitted an entry no earlier than this process's admission, which followed those terms
   * @param position that of the same entry
   * @param floor the oldest release that can still run on this folder
   */
  void dateLostReplicas(ControlMark admitted, long position, Release floor) {
    HostIdentity.Builder dated = stored.toBuilder();
    if (forgotBefore().equals(UNDATED)) {
      dated.setForgotBefore(admitted);
    }
    // Release 0.4.0 would keep it through a later loss.
    if (dated.hasForgotBefore()
        && dated.getForgotBeforePosition() == 0
        && floor.atLeast(Release.V0_4_1)) {
      dated.setForgotBeforePosition(position);
    }
    if (floor.atLeast(Release.V0_4)) {
      SortedSet<Long> copies = ports.disk().copiedAtMillis();
      dated
          .setCopiedAtMs(copies.getLast())
          .clearCopiesMs()
          .addAllCopiesMs(copies)
          .setFormat(PAST_0_3_1);
    }
    if (!dated.build().equals(stored)) {
      save(dated);
    }
  }

  /** Whether the folder was copied, and this host has not been admitted since. */
  boolean isCopy() {
    return CopiedFolders.isCopy(stored, ports.disk());
  }

  static @Nullable ByteString bytesOn(Disk disk) {
    ByteString first = disk.load(FILE);
    return first != null ? first : disk.load(COPY);
  }

  private Async<Done> save(HostIdentity.Builder changed) {
    stored = changed.build();
    return Async.all(List.of(write(FILE), write(COPY))).map(both -> Done.DONE);
  }

  private Async<Done> write(String name) {
    var synced = new Async<Done>();
    ports.disk().save(name, stored.toByteString(), () -> synced.complete(Done.DONE));
    return synced;
  }
}
