package io.tenure.core.controller;

import com.google.protobuf.Message;
import io.tenure.core.port.Address;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The cluster's Raft group, as any of its hosts sees it. */
public interface Controller extends VoterContacts {
  /**
   * Adds a state machine, before the controller starts. The name is stored, so it never changes.
   *
   * <p>A command given while this host is {@link #leading} commits in that term or never, so a
   * deposed leader's decision cannot take effect late. Any other is forwarded, and tried again for
   * a few seconds. After a refusal the command may still have been committed.
   *
   * @return commits a command from any host; the result arrives once this host has applied it too
   */
  <C extends Message, R extends Message, S extends Message> Function<C, Async<R>> register(
      String name,
      StateMachine<C, R, S> machine,
      C commandSample,
      R resultSample,
      S snapshotSample);

  /** Random, and chosen by {@code cluster init}; 0 until this host belongs to a cluster. */
  long clusterId();

  /** Shards in each class, fixed by {@code cluster init}; 0 until known. */
  int shardCount();

  /**
   * Whether every host of this cluster, up or down, runs that release or a later one. Once true it
   * stays true, since older hosts are refused from then on. Hosts learn it with the log, so after a
   * start it is false until this host has caught up. Read what is new regardless; only send it or
   * store it if this is true.
   */
  default boolean clusterRuns(Release release) {
    return leastRelease().atLeast(release);
  }

  /** Called when {@link #clusterRuns} has become true of a later release. */
  void onUpgrade(Runnable listener);

  /** The latest release of which {@link #clusterRuns} is true. */
  Release leastRelease();

  /**
   * Gives the group that once had a host at an address, or 0. A new host takes a silent seed of its
   * leader's group, such as a retired cluster's, as no sign of being in the wrong place.
   */
  void vouchFor(ToLongFunction<Address> groupOnceAt);

  /**
   * Says whether a host may be serving something that no other takes part in. Nobody could then
   * tell it that it was replaced, so a second process waits until it must have stopped by itself.
   */
  void servesAloneIf(Predicate<String> host);

  /** Names the hosts that are too sick or slow to relay, or to be given a vote or the office. */
  void avoid(Set<String> unfit);

  /**
   * Gives the tables in which this host cannot tell whether its last records were acknowledged. A
   * rebuild from it leaves those to the operator.
   */
  void reportUnsureTables(Supplier<Async<List<Integer>>> tables);

  /** An operator has told this process that its replicas of later terms were not put back. */
  long diskDeclaredCurrentAfter();

  /** The cluster's disks are the latest, and so is this host's once its log has caught up. */
  void confirmOwnDisk();

  /** Gives what {@code cluster recover} shows beside the roster. */
  void reportRebuildFacts(Supplier<RebuildFacts> facts);

  RebuildMachine rebuild();

  /** On the leader: lets the shards open, and sessions begin, after the rebuild of that era. */
  Async<Done> endRebuild(long era);

  /** On the leader: notes that the survivors of that rebuild are from an earlier day. */
  Async<Done> distrustRebuild(long era);

  /** Notes an operator's word that the hosts which that rebuild lost are off. */
  Async<Done> noteSwitchedOff(long era);

  /** That of the state that this host has applied. Founding and each rebuild begin one. */
  long era();

  /**
   * Stops this host until a rebuild, as its controller's state is known to be false.
   *
   * @param why the rest of a sentence that begins with the host's name
   */
  void halt(String why);

  /** Takes no further part in the controller as it was before the rebuild that began that era. */
  void leaveErasBefore(long era);

  /**
   * Whether this host knows of a rebuild that its copy of the controller's state is from before.
   */
  boolean isLeftBehind();

  /** The last position that this host has applied. */
  long position();

  /**
   * Called after each entry or image, before anybody else hears of it, and whenever the {@link
   * #leader}, the {@link #clusterId} or {@link #isLeftBehind} may have changed. There is one
   * listener.
   */
  void onAdvance(Runnable listener);

  /** Whether an entry or image is partly applied, so that the state machines may disagree. */
  boolean isApplying();

  /** Completes once this host has applied the position, or is refused after a short while. */
  Async<Done> catchUp(long position);

  @Override
  @Nullable Address leader();

  /** Whether this host believes that it leads, and has applied everything from earlier leaders. */
  boolean leading();

  /**
   * Called whenever {@link #leading} or {@link #leader} changes, and when a leader is re-elected.
   */
  @Override
  void onLeadership(Runnable listener);

  /** Completes if a quorum, asked after this call, still has this host as leader. Batched. */
  Async<Done> confirmLeadership();

  Electorate electorate();

  PathTable paths();

  /**
   * The roster; or for a restarted voter that has no leader yet, the one that its log ends with.
   */
  Hosts lastKnownHosts();

  /** That part of {@link #graceNanos()} which is due to this host's own lag. */
  long ownGraceNanos();

  /** The shard loop's lag counts as this host's. */
  void noteShardsGrace(long nanos);

  /** Told at each beat, and whenever {@link #graceNanos()} has been set. */
  void onGrace(Runnable listener);

  /** On the leader: each voter, and whether it has answered in Raft since this call. */
  Async<Map<String, Boolean>> callVoters();

  /**
   * How much longer than usual to wait for an answer, because this host, the leader or much of the
   * cluster is short of CPU. Zero while they keep up.
   */
  @Override
  long graceNanos();

  /** On a voter: stands for election soon, unless that leader is heard from first. */
  void suspectLeader(Address leader);

  /** On the leader: invites a voter to take over. */
  void handOver(String voter);

  /** On the leader: how much later than usual that host may be, before replacing it would help. */
  long graceNanos(String host);
}
