package io.tenure.core.backup;

import static java.util.stream.Collectors.joining;

import io.tenure.core.record.LossRules;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.LossRule;
import io.tenure.core.wire.LostEntryRange;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LossRule} as a backup has it: each such id was lost unless the backup names it.
 *
 * @param group as in the ids
 * @param hashes the bounds, with spaces between them
 * @param entries null if it is of minted ids
 */
public record LostIds(
    String className, String group, List<Integer> seats, String hashes, @Nullable Entries entries) {
  /** A {@link LostEntryRange}. */
  public record Entries(int table, int slotCount, List<Integer> slots, String hashes) {}

  static LostIds of(String className, LossRule rule) {
    LostEntryRange range = rule.getEntries();
    return new LostIds(
        className,
        Ids.groupTag(rule.getGroup()),
        rule.getSeatsList(),
        text(rule.getBoundsList()),
        rule.hasEntries()
            ? new Entries(
                range.getTable(),
                range.getSlotCount(),
                range.getSlotsList(),
                text(range.getBoundsList()))
            : null);
  }

  public boolean covers(String id) {
    return LossRules.covers(inTable(0), id);
  }

  LossRule inTable(int table) {
    try {
      LossRule.Builder rule =
          LossRule.newBuilder()
              .setTable(table)
              .setGroup(Integer.parseUnsignedInt(group, Character.MAX_RADIX))
              .addAllSeats(seats)
              .addAllBounds(bounds(hashes));
      if (entries != null) {
        if (entries.slotCount() < 1) {
          throw malformed("a directory has at least one slot");
        }
        rule.getEntriesBuilder()
            .setTable(entries.table())
            .setSlotCount(entries.slotCount())
            .addAllSlots(entries.slots())
            .addAllBounds(bounds(entries.hashes()));
      }
      return rule.build();
    } catch (NumberFormatException bad) {
      throw malformed(String.valueOf(bad.getMessage()));
    }
  }

  private static String text(List<Long> bounds) {
    return bounds.stream().map(String::valueOf).collect(joining(" "));
  }

  private static List<Long> bounds(String text) {
    return Stream.of(text.split(" ", -1)).map(Long::valueOf).sorted().toList();
  }

  private static Refusal malformed(String why) {
    return new Refusal(ErrorCode.INVALID, "lost ids are not as a backup has them: " + why);
  }
}
