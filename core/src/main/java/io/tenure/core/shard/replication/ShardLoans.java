package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.ShardTerm;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The {@link Loan}s that one shard's saves draw on. */
final class ShardLoans {
  private final Loans shared;
  private final int table;
  private final Tail tail;
  private ShardTerm term = ShardTerm.getDefaultInstance();

  /** One for each member, in the term's order; or none, if the table has no bound to keep. */
  private List<Loan> loans = List.of();

  ShardLoans(Loans shared, int table, Tail tail) {
    this.shared = shared;
    this.table = table;
    this.tail = tail;
  }

  void enter(ShardTerm next) {
    giveBack();
    term = next;
    followBound();
  }

  /** A class may gain or lose its bound within a term. */
  void followBound() {
    if (!shared.areNeededFor(table)) {
      giveBack();
    } else if (loans.isEmpty()) {
      loans = term.getMembersList().stream().map(each -> shared.from(each, table)).toList();
      loans.forEach(loan -> loan.join(tail));
    }
  }

  @Nullable Refusal whyCannotCover(long bytes) {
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

  /**
   * For the state that goes with a head to incomplete members. A newcomer with no room for it
   * leaves if two others are complete. Otherwise it cannot, and the change must wait.
   */
  @Nullable Refusal whyNewcomersCannotCover(long bytes, List<BackupProgress> backups) {
    followBound();
    if (loans.isEmpty() || backups.stream().anyMatch(BackupProgress::complete)) {
      return null;
    }
    return backups.stream()
        .filter(each -> each.newcomer)
        .flatMap(each -> Stream.ofNullable(shared.from(each.member, table).whyCannotCover(bytes)))
        .findFirst()
        .orElse(null);
  }

  void spend(int bytes) {
    for (int member = 0; member < loans.size(); member++) {
      loans.get(member).spend(bytes);
    }
  }

  void renewIfLow() {
    for (int member = 0; member < loans.size(); member++) {
      loans.get(member).renewIfLow();
    }
  }

  void giveBack() {
    if (!loans.isEmpty()) {
      loans.forEach(loan -> loan.leave(tail));
      loans = List.of();
    }
  }
}
