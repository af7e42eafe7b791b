package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Need;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One shard's tail, with the rule by which it commits. It is told how far each member has got, and
 * has no disk, link or clock. Nothing moves until the term is open. An entry then passes these
 * stages, in the log's order:
 *
 * <ol>
 *   <li><b>Appended</b> to the {@link Tail}.
 *   <li><b>Synced</b> by every member. The primary's disk has sealed it too, since on the others
 *       damage to a write and its mark looks like a power cut's.
 *   <li><b>Vouched</b>, if it may be a whole record: every member has synced, in a later write, the
 *       word that all have it. See {@link io.tenure.core.shard.Vouch}.
 *   <li><b>Committed</b>. Reads show it, and a change that needs only the members is answered.
 *   <li><b>Confirmed</b>: every member, asked after that, still follows the term, and so has heard
 *       of the commit. Otherwise the backups might go on without the primary, and take it for a
 *       {@linkplain io.tenure.core.shard.ShortRecords short record}. A read has only this stage.
 * </ol>
 *
 * <p>A {@link io.tenure.core.shard.Change.Grant} that is synced behind a record which is not yet
 * vouched for is told so at once, and commits in its turn.
 */
final class CommitMachine extends Tail {
  /** Members are numbered in the term's order. */
  static final int PRIMARY = 0;

  /** What the machine has its shard do. Each may call the machine in turn. */
  interface Effects {
    /** Has every member sync the word that all have the entries before the position. */
    void vouch(long before);

    /** Shows the tail's first entry, which is then taken off. */
    void commit(long position, Pending entry);

    /** Puts the latest question to every backup, with how far the shard has committed. */
    void ask();
  }

  // A member's three numbers lie side by side, as every step reads them all.
  private static final int SYNCED = 0;
  private static final int VOUCHED = 1;
  private static final int ANSWERED = 2;
  private static final int NUMBERS = 3;

  private final Effects effects;

  private long[] progress = {};
  private long sealed;
  private long startsAfter;
  private long vouch;
  private long questions;

  // Those that wait to be confirmed, oldest first.
  private @Nullable Pending firstAsked;
  private @Nullable Pending lastAsked;
  private int unconfirmed;

  // How far it has looked for entries to vouch for, and for grants that overtake.
  private long lookedForWhole;
  private long lookedForGrants;
  private boolean open;

  CommitMachine(Tail.Budget shared, long committed, Effects effects) {
    super(shared, committed);
    this.effects = effects;
  }

  /**
   * Begins a term with all of the tail. What any member said in an earlier one no longer counts.
   *
   * @param unvouchedFrom as the term's start has it; 0 if the shard does not vouch
   */
  void beginTerm(int members, long unvouchedFrom) {
    open = false;
    startsAfter = last();
    vouch = unvouchedFrom;
    sealed = -1;
    lookedForWhole = 0;
    lookedForGrants = 0;
    progress = new long[members * NUMBERS];
    for (int member = 0; member < members; member++) {
      progress[member * NUMBERS + SYNCED] = -1;
      // The start's word does not count for its tail. A member may take both in one write, and if
      // that were lost, no record would be left to show that a word may be missing.
      progress[member * NUMBERS + VOUCHED] = Math.min(unvouchedFrom, committed() + 1);
    }
    progress[PRIMARY * NUMBERS + ANSWERED] = Long.MAX_VALUE;
  }

  /** The controller has recorded the term as open. */
  void open() {
    open = true;
  }

  void close() {
    open = false;
  }

  boolean isOpen() {
    return open;
  }

  /** The last position of the term's starting tail. */
  long startsAfter() {
    return startsAfter;
  }

  /** Whether every member has all of the starting tail, so that the term may open. */
  boolean allJoined() {
    return durable() >= startsAfter;
  }

  /** What the members have been asked to sync, as in {@link Effects#vouch}; 0 if nothing. */
  long vouch() {
    return vouch;
  }

  /** If not, the entry waits for the primary's disk to be {@link #sealed}. */
  boolean needsVouch(long position) {
    return vouch > 0 && (position <= startsAfter || at(position).mayBeWhole);
  }

  /** The number of the latest question. */
  long questions() {
    return questions;
  }

  /** How many changes and reads wait to be confirmed. */
  int unconfirmed() {
    return unconfirmed;
  }

  /** Grows whenever anything is committed or confirmed. */
  long steps() {
    return committed() + questions - unconfirmed;
  }

  boolean isIdle() {
    return last() == committed() && unconfirmed == 0;
  }

  /** -1 until the member has synced the term's start. */
  long synced(int member) {
    return progress[member * NUMBERS + SYNCED];
  }

  long vouched(int member) {
    return progress[member * NUMBERS + VOUCHED];
  }

  long answered(int member) {
    return progress[member * NUMBERS + ANSWERED];
  }

  /**
   * A member's word in this term, which may be late or repeated. {@link #advance} acts on it.
   *
   * @param synced it has synced the entries up to here
   * @param vouched it has synced this vouch, in a later write than the entries before it
   * @param answered it still followed the term once this question had been asked
   * @return whether it was the last member to get somewhere. If not, no step has come due
   */
  boolean heard(int member, long synced, long vouched, long answered) {
    boolean last = raise(member, SYNCED, synced);
    last |= raise(member, VOUCHED, vouched);
    if (member == PRIMARY && vouched > startsAfter + 1) {
      // That vouch was written once the entries had synced, and any later sync is a seal.
      last |= sealed(vouched - 1);
    }
    return raise(member, ANSWERED, answered) || last;
  }

  /** The primary's disk has sealed the entries up to here. Returns as {@link #heard} does. */
  boolean sealed(long through) {
    long before = durable();
    sealed = Math.max(sealed, through);
    return durable() > before;
  }

  /** Completes if the members, asked after this call, still follow the term. */
  Async<Done> confirm() {
    if (open && isAlone()) {
      return Async.DONE;
    }
    Pending read = Pending.read();
    ask(read);
    return read;
  }

  /** Takes every step that the members' words allow. */
  void advance() {
    while (open && committed() < durable() && !waitsForVouch(committed() + 1)) {
      commitFirst();
    }
    if (open && hasNewlySyncedWhole()) {
      vouch = least(SYNCED) + 1;
      effects.vouch(vouch);
    }
    while (open && Math.max(lookedForGrants, committed()) < durable()) {
      lookedForGrants = Math.max(lookedForGrants, committed()) + 1;
      at(lookedForGrants).overtake();
    }
    while (open && firstAsked != null && questions - unconfirmed < least(ANSWERED)) {
      takeAsked(firstAsked).complete(Done.DONE);
    }
  }

  /**
   * Lets go of every caller, and gives what tells them so. Their entries stay in the tail, and may
   * yet commit.
   */
  Runnable abandon(String why) {
    List<Async<Done>> changes = takeResults();
    var reads = new ArrayList<Async<Done>>();
    while (firstAsked != null) {
      (firstAsked.need == null ? reads : changes).add(takeAsked(firstAsked));
    }
    return () -> {
      changes.forEach(each -> each.refuse(new Refusal(ErrorCode.UNKNOWN, why, 20)));
      reads.forEach(each -> each.refuse(new Refusal(ErrorCode.UNAVAILABLE, why, 20)));
    };
  }

  private void commitFirst() {
    Pending entry = at(committed() + 1);
    effects.commit(committed() + 1, entry);
    removeFirst();

    if (entry.need == Need.MEMBERS || (entry.need != null && isAlone())) {
      entry.complete(Done.DONE);
    } else if (entry.need != null) {
      ask(entry);
    }
  }

  private void ask(Pending caller) {
    if (lastAsked == null) {
      firstAsked = caller;
    } else {
      lastAsked.next = caller;
    }
    lastAsked = caller;
    unconfirmed++;
    questions++;
    effects.ask();
  }

  private Pending takeAsked(Pending first) {
    firstAsked = first.next;
    first.next = null;
    if (--unconfirmed == 0) {
      lastAsked = null;
    }
    return first;
  }

  private boolean hasNewlySyncedWhole() {
    long position = Math.max(Math.max(lookedForWhole, committed()) + 1, vouch);
    lookedForWhole = least(SYNCED);
    while (position <= lookedForWhole && !needsVouch(position)) {
      position++;
    }
    return position <= lookedForWhole;
  }

  private boolean waitsForVouch(long position) {
    return position >= least(VOUCHED) && needsVouch(position);
  }

  private boolean raise(int member, int number, long value) {
    long before = progress[member * NUMBERS + number];
    if (value <= before) {
      return false;
    }
    progress[member * NUMBERS + number] = value;
    return least(number) > before;
  }

  private long durable() {
    return Math.min(sealed, least(SYNCED));
  }

  private boolean isAlone() {
    return progress.length == NUMBERS;
  }

  private long least(int number) {
    long least = Long.MAX_VALUE;
    for (int at = number; at < progress.length; at += NUMBERS) {
      least = Math.min(least, progress[at]);
    }
    return least;
  }
}
