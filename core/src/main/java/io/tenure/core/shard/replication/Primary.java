package io.tenure.core.shard.replication;

import com.google.protobuf.ByteString;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Need;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.Replica;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.ShardMapMachine;
import io.tenure.core.shard.Terms;
import io.tenure.core.store.Store;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.ShardEntry;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardState;
import io.tenure.core.wire.ShardTerm;
import io.tenure.core.wire.TermProgress;
import io.tenure.core.wire.TermStart;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * This host as one shard's primary, through consecutive terms. An entry commits when the term is
 * open and every member has synced it. Until a new term opens, changes and reads are held.
 *
 * <p>A whole record commits only once every member has also synced the word that all have it. So a
 * rebuild's survivor can tell it from one that the others may have gone on without.
 */
final class Primary {
  private static final int MAX_READS = 16_384;

  /** Sweeps without progress after which callers are told so. Failover takes far less. */
  private static final int STALLED_TICKS = 4;

  /** The least time that so many sweeps span. */
  private static final long STUCK_NANOS = Duration.ofSeconds(STALLED_TICKS - 1).toNanos();

  private static final int HORIZON_TICKS = 15;

  /** While a former member may return, its copy is worth more than the tombstones' space. */
  private static final int PATIENT_HORIZON_TICKS = 600;

  /** A larger starting tail is worth a round trip to learn how much of it a member needs. */
  private static final int SMALL_TAIL_BYTES = 64 << 10;

  /** Leaves room for the handles that one term may have. */
  private static final int HANDLE_BITS = 20;

  /** What this host's own sync, begun now, will prove. */
  record SyncMark(Primary primary, long term, long last, long unvouchedFrom) {
    /** It is in the log, and has yet to be sealed. */
    void logged() {
      primary.logged(this);
    }

    void reached() {
      primary.synced(this);
    }
  }

  private final Primaries host;
  private final Replica replica;
  private final Tail tail;
  private final List<BackupProgress> backups = new ArrayList<>(2);
  private final Queue<Async<Done>> reads = new ArrayDeque<>(2);

  /** One for each member, in the term's order; or none, if the table has no bound to keep. */
  private List<Loan> loans = List.of();

  private ShardTerm term = ShardTerm.getDefaultInstance();
  private long termStartsAfter;
  private boolean canSave;
  private boolean open;
  private boolean resigned;
  private long syncedTerm;
  private long synced;
  private long logged;
  private long syncedUnvouched;
  private boolean syncDue;
  private long questions;

  private @Nullable LiveHandle handle;
  private long lastHandle;

  /** A handle starts only once nothing from before it can still commit. */
  private long serveAfter;

  private long progressAtTick;
  private int stalledTicks;
  private int horizonTicks;
  private boolean needsFormerMembers;
  private long nextHorizon;

  Primary(Primaries host, Replica replica, Tail.Budget budget) {
    this.host = host;
    this.replica = replica;
    tail = new Tail(budget, replica.disk().committed());
    serveAfter = replica.disk().last();
  }

  Replica replica() {
    return replica;
  }

  Tail tail() {
    return tail;
  }

  ShardTerm term() {
    return term;
  }

  @Nullable LiveHandle handle() {
    return handle;
  }

  boolean open() {
    return open;
  }

  int backupCount() {
    return backups.size();
  }

  long questions() {
    return questions;
  }

  /**
   * Seals earlier terms and sends the members this one's tail. Refused if that is damaged, and
   * another member may do better.
   */
  void enter(ShardTerm next) {
    boolean asksFirst =
        next.getMembersCount() > 1
            && (host.declines().mustDoWithoutStates(replica.id, false)
                || checkTail() > SMALL_TAIL_BYTES);
    tail.extendTo(replica.disk().last());
    term = next;
    open = false;
    canSave = Terms.canSave(next);
    if (isShortHanded()) {
      replica.shortRecords().addTail(next.getNumber(), replica.disk());
    }
    TermStart start = replica.lead(next.getNumber(), isShortHanded(), mustVouch());
    termStartsAfter = start.getLast();
    retireBackups();
    for (ShardMember member : next.getMembersList().subList(1, next.getMembersCount())) {
      backups.add(new BackupProgress(this, host.outbox().link(member), member, start, asksFirst));
    }
    followBound();
    syncSoon();
  }

  /** A lone replica has nobody to go on without it, and a rebuild keeps no directory. */
  private boolean mustVouch() {
    return term.getReplicas() > 1 && replica.id.table() != ShardId.DIRECTORY;
  }

  /** Returns its size with every body. Of a large one, only damage that is known is refused. */
  private long checkTail() {
    Store.Replica disk = replica.disk();
    Store.Tail entries = disk.tail();
    long bytes = 0;
    for (long position = disk.committed() + 1; position <= disk.last(); position++) {
      bytes += entries.wholeBytes(position);
      if (bytes <= SMALL_TAIL_BYTES) {
        entries.whole(position);
      }
    }
    return bytes;
  }

  boolean mustDoWithoutStates() {
    return host.declines().mustDoWithoutStates(replica.id, open);
  }

  /** An entry that a member needs has turned out to be damaged. */
  void cannotRead(Refusal damaged) {
    host.decline(replica.id, term, damaged);
  }

  void opened() {
    open = true;
    advance();
  }

  /** A member has joined a later term. */
  void deposed() {
    host.resign(replica.id.packed());
  }

  void resign() {
    resigned = true;
    open = false;
    retireBackups();
    endHandle("it has a new primary");
  }

  /**
   * Whether a head-only entry must travel with its body. Once a record has changed in this term,
   * every member has that.
   */
  boolean needsBody(ByteString key) {
    return !backupsComplete() && replica.disk().position(key) <= termStartsAfter;
  }

  boolean isFullyReplicated() {
    return savesFromACompleteCopy() && backupsComplete();
  }

  boolean isFullyReplicated(ByteString key) {
    return savesFromACompleteCopy() && !needsBody(key);
  }

  private boolean savesFromACompleteCopy() {
    return open && whyCannotSave() == null && replica.complete();
  }

  private boolean backupsComplete() {
    for (BackupProgress backup : backups) {
      if (!backup.complete()) {
        return false;
      }
    }
    return true;
  }

  private boolean isShortHanded() {
    return !canSave;
  }

  /** Why a change that committed now would not count; null if it would. */
  @Nullable Refusal whyCannotMeet(Need need) {
    boolean mayFallShort = need == Need.RULES || (need == Need.REPLICAS && isShortHanded());
    return mayFallShort ? whyCannotSave() : null;
  }

  /** Why a write would not have its full number of copies within the rules; null if it would. */
  @Nullable Refusal whyCannotSave() {
    if (!term.getUnmet().isEmpty()) {
      return new Refusal(ErrorCode.RULES_UNMET, term.getUnmet(), 1000);
    }
    if (isShortHanded()) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "shard %s has %d of its %d replicas, and no substitute yet"
              .formatted(replica.id, Terms.counted(term), term.getReplicas()),
          200);
    }
    Refusal misplaced = whyMisplaced();
    return misplaced != null ? misplaced : whyAMemberObjects();
  }

  @Nullable Refusal whyMisplaced() {
    String breach = host.placementCheck().breach(replica.id.table(), term);
    return breach == null ? null : new Refusal(ErrorCode.RULES_UNMET, breach, 200);
  }

  /** As a rule, because its disk is nearly full. */
  @Nullable Refusal whyAMemberObjects() {
    String own = host.placementCheck().objection(replica.id.table());
    if (!own.isEmpty() && !term.getMembers(0).getLeaving()) {
      return objected(term.getMembers(0), own);
    }
    for (BackupProgress backup : backups) {
      if (!backup.objection().isEmpty() && !backup.member.getLeaving()) {
        return objected(backup.member, backup.objection());
      }
    }
    return null;
  }

  /**
   * Names a member whose memory has come to that state, or whose disk takes no new records; null if
   * there is none.
   */
  @Nullable Refusal whyCannotGrow(MemoryState limit) {
    if (host.placementCheck().memory().compareTo(limit) >= 0) {
      return outOfMemory(term.getMembers(0));
    }
    if (host.placementCheck().isOvergrown()) {
      return objected(term.getMembers(0), PlacementCheck.NO_ROOM_FOR_RECORDS);
    }
    for (BackupProgress backup : backups) {
      if (backup.memory().compareTo(limit) >= 0) {
        return outOfMemory(backup.member);
      }
      if (backup.objection().equals(PlacementCheck.NO_ROOM_FOR_RECORDS)) {
        return objected(backup.member, backup.objection());
      }
    }
    return null;
  }

  private static Refusal outOfMemory(ShardMember member) {
    return new Refusal(
        ErrorCode.RULES_UNMET,
        member.getHost() + " has no memory for more objects; add hosts, or give them larger heaps");
  }

  /** Entries that one caller waits for count as one change, of their joint size. */
  Async<Done> append(List<Tail.Proposal> proposals, Need need) {
    long bytes = 0;
    for (Tail.Proposal proposal : proposals) {
      bytes += proposal.bytes();
    }
    Refusal noRoom = need == Need.RULES ? whyHasNoRoomFor(bytes) : null;
    if (noRoom != null) {
      host.probe().count("shard_save_without_room");
      return Async.refused(noRoom);
    }
    for (Tail.Proposal proposal : proposals) {
      replica.disk().append(proposal.entry());
    }
    int size = Math.clamp(bytes, 0, Integer.MAX_VALUE);
    Async<Done> result = tail.add(proposals, size, need);
    for (Loan loan : loans) {
      loan.spend(size);
    }
    send(Arrears.workOf(size));
    return result;
  }

  @Nullable Refusal whyHasNoRoomFor(long bytes) {
    followBound();
    Refusal worst = null;
    for (int member = 0; member < loans.size(); member++) {
      // Each is asked, so that one repeat is enough.
      Refusal refusal = loans.get(member).whyCannotCover(bytes);
      // A leaver that can never make room is not counted, and must not stop the shard's saves.
      if (refusal != null && refusal.code() != ErrorCode.RULES_UNMET) {
        worst = worst == null ? refusal : worst;
      } else if (refusal != null && !term.getMembers(member).getLeaving()) {
        worst = refusal;
      }
    }
    return worst;
  }

  /** A class may gain or lose its bound within a term. */
  private void followBound() {
    int table = replica.id.table();
    if (!host.loans().areNeededFor(table)) {
      returnLoans();
    } else if (loans.isEmpty()) {
      loans = term.getMembersList().stream().map(each -> host.loans().from(each, table)).toList();
      loans.forEach(loan -> loan.join(tail));
    }
  }

  private void returnLoans() {
    loans.forEach(loan -> loan.leave(tail));
    loans = List.of();
  }

  private void send(long work) {
    for (BackupProgress backup : backups) {
      backup.owe(work);
    }
    syncSoon();
    host.outbox().owe(work);
  }

  /** How long a further change would wait for the slowest member. */
  long waitNanos() {
    long longest = host.outbox().waitNanos();
    for (BackupProgress backup : backups) {
      longest = Math.max(longest, backup.waitNanos());
    }
    // The word that vouches for it stands in the same line again.
    return replica.unvouchedFrom() > 0 ? 2 * longest : longest;
  }

  Async<Done> confirm() {
    if (reads.size() >= MAX_READS) {
      return Async.refused(overloaded());
    }
    return open && backups.isEmpty() ? Async.DONE : askMembers();
  }

  /** Each question also tells the members what has committed. */
  private Async<Done> askMembers() {
    var result = new Async<Done>();
    reads.add(result);
    questions++;
    backups.forEach(BackupProgress::wake);
    return result;
  }

  Refusal overloaded() {
    host.probe().count("shard_overloaded");
    return new Refusal(
        ErrorCode.OVERLOADED, "shard " + replica.id + " has too much waiting for its replicas", 50);
  }

  SyncMark mark() {
    syncDue = false;
    return new SyncMark(this, term.getNumber(), tail.last(), replica.unvouchedFrom());
  }

  boolean canCommit() {
    return open && tail.committed() < syncedEverywhere();
  }

  /** Commits, confirms and starts serving as far as the members' answers allow. */
  void advance() {
    if (!open) {
      return;
    }
    long everywhere = syncedEverywhere();
    long answered = questions;
    for (BackupProgress backup : backups) {
      answered = Math.min(answered, backup.answered());
    }
    long before = tail.committed();
    while (open && tail.committed() < everywhere && isVouchedFor(tail.committed() + 1)) {
      commitFirst();
    }
    if (open && tail.committed() > before) {
      host.committed(replica.id, term.getNumber(), tail.committed());
    }
    long loggedEverywhere = syncedOnBackupsThrough(logged);
    if (open && tail.committed() < loggedEverywhere && !isVouchedFor(tail.committed() + 1)) {
      vouchBefore(loggedEverywhere + 1);
    }
    while (open && questions - reads.size() < answered) {
      reads.remove().complete(Done.DONE);
    }
    if (open
        && handle == null
        && tail.committed() >= serveAfter
        && !replica.hasGaps()
        && !host.isKnownAsFilling(replica.id)) {
      lastHandle = Math.max(lastHandle + 1, term.getNumber() << HANDLE_BITS);
      handle = new LiveHandle(this, lastHandle);
      host.announce(handle);
    }
  }

  private boolean isVouchedFor(long position) {
    if (replica.unvouchedFrom() == 0
        || (position > termStartsAfter && !tail.at(position).mayBeWhole)) {
      return true;
    }
    for (BackupProgress backup : backups) {
      if (backup.unvouchedFrom() <= position) {
        return false;
      }
    }
    return position < syncedUnvouched;
  }

  private void vouchBefore(long position) {
    if (replica.vouchBefore(position)) {
      backups.forEach(BackupProgress::wake);
      syncSoon();
    }
  }

  void membersChanged() {
    host.report(this);
  }

  /**
   * What the controller should hear, if it has not: that the term may open, and who is complete.
   */
  @Nullable TermProgress news(ShardState state) {
    if (resigned
        || syncedTerm != term.getNumber()
        || Terms.latest(state).getNumber() != term.getNumber()
        || (state.hasNext() && ShardMapMachine.overruled(term, state.getPlacement()))
        || !backups.stream().allMatch(BackupProgress::joined)) {
      return null;
    }
    TermProgress.Builder progress =
        TermProgress.newBuilder()
            .setShard(replica.id.packed())
            .setTerm(term.getNumber())
            .setPrimaryFilling(replica.hasGaps())
            .setFallsShort(host.mustNotSettle(state, term));
    if (replica.complete()) {
      progress.addComplete(term.getMembers(0).getHost());
    }
    backups.stream()
        .filter(BackupProgress::complete)
        .forEach(b -> progress.addComplete(b.member.getHost()));
    List<Long> ruined = replica.beyondRepair();
    progress.addAllRuined(ruined).addAllDigests(replica.digests(ruined));
    boolean known =
        !state.hasNext()
            && (state.getSettledTerm() == term.getNumber()
                || !ShardMapMachine.settles(term, progress))
            && state.getRuinedList().equals(progress.getRuinedList())
            && state.getCompleteList().equals(progress.getCompleteList())
            && state.getPrimaryFilling() == progress.getPrimaryFilling()
            && (!state.getLost() || progress.getPrimaryFilling());
    return known ? null : progress.build();
  }

  /** Runs about once a second. */
  void tick() {
    if (needsFormerMembers != host.needsFormerMembers(replica.id, term)) {
      // A change of rules or tags can let the term settle, though its members stay the same.
      needsFormerMembers = !needsFormerMembers;
      host.report(this);
    }
    if (nextHorizon > replica.horizon() || tail.committed() > nextHorizon) {
      considerHorizon();
    }
    backups.forEach(BackupProgress::tick);
    if (!resigned) {
      followBound();
    }
    long progress = tail.committed() + questions - reads.size();
    boolean waiting = tail.last() > tail.committed() || !reads.isEmpty();
    stalledTicks = waiting && progress == progressAtTick ? stalledTicks + 1 : 0;
    progressAtTick = progress;
    if (stalledTicks >= STALLED_TICKS && handle != null && (!open || isAMemberStuck())) {
      host.probe().count("shard_stalled");
      endHandle("its replicas do not answer");
      advance();
    }
  }

  /** A commit takes several syncs in a row, so a slow one is no sign of this. */
  private boolean isAMemberStuck() {
    return host.outbox().stuckNanos() >= STUCK_NANOS
        || backups.stream().anyMatch(backup -> backup.stuckNanos() >= STUCK_NANOS);
  }

  /** Tombstones may go once every member has them, and no other copy is likely to be wanted. */
  private void considerHorizon() {
    // An absent member would have to give up its records, which may be needed to rebuild from.
    if (!open
        || isShortHanded()
        || needsFormerMembers
        || !replica.complete()
        || !backupsComplete()) {
      horizonTicks = 0;
    } else if (++horizonTicks % HORIZON_TICKS == 0
        && (horizonTicks >= PATIENT_HORIZON_TICKS || !host.hasFormerMembers(replica.id))) {
      replica.raiseHorizon(nextHorizon);
      nextHorizon = tail.committed();
      horizonTicks = 0;
    }
  }

  long syncedEverywhere() {
    return syncedOnBackupsThrough(synced);
  }

  private long syncedOnBackupsThrough(long limit) {
    long everywhere = limit;
    for (BackupProgress backup : backups) {
      everywhere = Math.min(everywhere, backup.synced());
    }
    return everywhere;
  }

  private void commitFirst() {
    Tail.Change change = tail.at(tail.committed() + 1);
    Need need = change.awaited();
    ShardEntry entry = change.entry();
    if (entry != null && !isShortHanded()) {
      replica.shortRecords().supersede(entry);
    }
    Refusal misplaced = whyCannotMeet(need);
    if (misplaced != null) {
      host.probe().count("shard_save_misplaced");
      endHandle(misplaced.reason());
    }
    if (tail.peek() > SMALL_TAIL_BYTES) {
      // Until a backup hears of the commit, each of its compactions writes the entry again.
      backups.forEach(BackupProgress::wake);
    }
    Async<Done> result = tail.commitFirst();
    replica.disk().commit(tail.committed());
    loans.forEach(Loan::renewIfLow);
    if (result == null) {
      return;
    }
    if (need == Need.MEMBERS || backups.isEmpty()) {
      result.complete(Done.DONE);
    } else {
      // The backups may go on without this host, and would take what is left in their tails for
      // short records.
      askMembers()
          .whenDone(
              result::complete,
              ended -> result.refuse(new Refusal(ErrorCode.UNKNOWN, ended.reason(), 20)));
    }
  }

  private void logged(SyncMark mark) {
    if (mark.term() == term.getNumber()) {
      logged = mark.last();
      syncedUnvouched = mark.unvouchedFrom();
      if (replica.unvouchedFrom() > 0) {
        advance();
      }
    }
  }

  private void synced(SyncMark mark) {
    if (mark.term() < syncedTerm) {
      // A term without backups syncs twice, so the next one's sync may overtake it.
      return;
    }
    synced = mark.last();
    if (syncedTerm != mark.term()) {
      syncedTerm = mark.term();
      membersChanged();
    }
  }

  private void syncSoon() {
    if (!syncDue) {
      syncDue = true;
      host.outbox().sync(this);
    }
  }

  private void endHandle(String why) {
    LiveHandle ended = handle;
    if (ended == null) {
      return;
    }
    handle = null;
    serveAfter = tail.last();
    List<Async<Done>> changes = tail.takeResults();
    List<Async<Done>> unconfirmed = List.copyOf(reads);
    reads.clear();
    ended.end();
    String message = "shard " + replica.id + " was interrupted: " + why;
    changes.forEach(result -> result.refuse(new Refusal(ErrorCode.UNKNOWN, message, 20)));
    unconfirmed.forEach(result -> result.refuse(new Refusal(ErrorCode.UNAVAILABLE, message, 20)));
  }

  private void retireBackups() {
    backups.forEach(BackupProgress::retire);
    backups.clear();
    returnLoans();
  }

  private static Refusal objected(ShardMember member, String rule) {
    return new Refusal(
        ErrorCode.RULES_UNMET,
        "the replica on " + member.getHost() + " cannot be counted: " + rule,
        200);
  }
}
