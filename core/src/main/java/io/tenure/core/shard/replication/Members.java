package io.tenure.core.shard.replication;

import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Need;
import io.tenure.core.shard.PlacementCheck;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Terms;
import io.tenure.core.wire.MemoryState;
import io.tenure.core.wire.ShardMember;
import io.tenure.core.wire.ShardTerm;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A term's members as its primary last heard from them, and which changes they can take. */
final class Members {
  final ShardTerm term;

  /**
   * Replaced, and never changed. An immutable list's class depends on its size, so a host's first
   * shard with a third backup would discard the compiled code of every call.
   */
  List<BackupProgress> backups = new ArrayList<>();

  final boolean relaxed;

  private final ShardId shard;
  private final int table;
  private final boolean unmet;
  private final PlacementCheck placementCheck;
  private final boolean shortHanded;

  Members(ShardId shard, ShardTerm term, PlacementCheck placementCheck) {
    this.shard = shard;
    table = shard.table();
    unmet = !term.getUnmet().isEmpty();
    relaxed = term.getRelaxed();
    this.term = term;
    this.placementCheck = placementCheck;
    shortHanded = !Terms.canSave(term);
  }

  boolean areShortHanded() {
    return shortHanded;
  }

  boolean backupsComplete() {
    for (int at = 0; at < backups.size(); at++) {
      BackupProgress backup = backups.get(at);
      if (!backup.complete()) {
        return false;
      }
    }
    return true;
  }

  /** Why a change that committed now would not count; null if it would. */
  @Nullable Refusal whyCannotMeet(@Nullable Need need) {
    boolean mayFallShort = need == Need.RULES || (need == Need.REPLICAS && shortHanded);
    return mayFallShort ? whyCannotSave() : null;
  }

  /** Why a write would not have its full number of copies within the rules; null if it would. */
  @Nullable Refusal whyCannotSave() {
    if (unmet) {
      return new Refusal(ErrorCode.RULES_UNMET, term.getUnmet(), 1000);
    }
    if (shortHanded) {
      return new Refusal(
          ErrorCode.UNAVAILABLE,
          "shard %s has %d of its %d replicas, and no substitute yet"
              .formatted(shard, Terms.counted(term), term.getReplicas()),
          200);
    }
    Refusal misplaced = whyMisplaced();
    return misplaced != null ? misplaced : whyOneObjects();
  }

  @Nullable Refusal whyMisplaced() {
    String breach = placementCheck.breach(table, term);
    return breach == null ? null : new Refusal(ErrorCode.RULES_UNMET, breach, 200);
  }

  /** As a rule, because its disk is nearly full. */
  @Nullable Refusal whyOneObjects() {
    String own = placementCheck.objection(table);
    if (!own.isEmpty() && !term.getMembers(0).getLeaving()) {
      return objected(term.getMembers(0), own);
    }
    for (int at = 0; at < backups.size(); at++) {
      BackupProgress backup = backups.get(at);
      if (!backup.objection.isEmpty() && !backup.member.getLeaving()) {
        return objected(backup.member, backup.objection);
      }
    }
    return null;
  }

  /**
   * Names a member whose memory has come to that state, or whose disk takes no new records; null if
   * there is none.
   */
  @Nullable Refusal whyCannotGrow(MemoryState limit) {
    if (placementCheck.memory().compareTo(limit) >= 0) {
      return outOfMemory(term.getMembers(0));
    }
    if (placementCheck.isOvergrown()) {
      return objected(term.getMembers(0), PlacementCheck.NO_ROOM_FOR_RECORDS);
    }
    for (int at = 0; at < backups.size(); at++) {
      BackupProgress backup = backups.get(at);
      if (backup.memory.compareTo(limit) >= 0) {
        return outOfMemory(backup.member);
      }
      if (backup.objection.equals(PlacementCheck.NO_ROOM_FOR_RECORDS)) {
        return objected(backup.member, backup.objection);
      }
    }
    return null;
  }

  private static Refusal outOfMemory(ShardMember member) {
    return new Refusal(
        ErrorCode.RULES_UNMET,
        member.getHost() + " has no memory for more objects; add hosts, or give them larger heaps");
  }

  private static Refusal objected(ShardMember member, String rule) {
    return new Refusal(
        ErrorCode.RULES_UNMET,
        "the replica on " + member.getHost() + " cannot be counted: " + rule,
        200);
  }
}
