package io.tenure.core.backup;

import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.tenure.core.record.LossRules;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.LossRule;
import io.tenure.core.wire.LostEntryRange;
import io.tenure.core.wire.Ruin;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A {@link LossRule} as a backup has it: each such id was lost unless the backup names it.
 *
 * @param group as in the ids
 * @param hashes the bounds, with spaces between them
 * @param entries null if it is of minted ids
 * @param damaged null if it is of every id in its ranges
 */
public record LostIds(
    String className,
    String group,
    List<Integer> seats,
    String hashes,
    @Nullable Entries entries,
    @Nullable Damaged damaged) {
  private static final int SECRET_BYTES = 16;
  private static final int DIGEST_BYTES = SECRET_BYTES + 2 * Long.BYTES;

  /** Each id is tried under every list, and a chain grows by at most one in a version. */
  private static final int LAST_LIST = 65_535;

  /** A {@link LostEntryRange}. */
  public record Entries(int table, int slotCount, List<Integer> slots, String hashes) {}

  /**
   * The records that were given up as damaged.
   *
   * @param digests of their keys, in hexadecimal, each after the secret of its hash
   * @param both true if an id is lost only with both its record and a copy; otherwise null
   */
  public record Damaged(int lastList, List<String> digests, @Nullable Boolean both) {}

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
            : null,
        rule.getDigestsCount() > 0
            ? new Damaged(
                rule.getLastList(),
                rule.getDigestsList().stream().map(LostIds::hex).toList(),
                rule.getNeedsBoth() ? true : null)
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
      if (damaged != null) {
        if (damaged.lastList() < 0 || damaged.lastList() > LAST_LIST) {
          throw malformed("lists are numbered from 0 to " + LAST_LIST);
        }
        rule.setLastList(damaged.lastList()).setNeedsBoth(Objects.equals(damaged.both(), true));
        damaged.digests().forEach(each -> rule.addDigests(digest(each)));
      }
      return rule.build();
    } catch (IllegalArgumentException bad) {
      throw malformed(String.valueOf(bad.getMessage()));
    }
  }

  private static String hex(Ruin digest) {
    ByteBuffer bytes = ByteBuffer.allocate(DIGEST_BYTES).put(digest.getSecret().toByteArray());
    return HexFormat.of()
        .formatHex(bytes.putLong(digest.getHigh()).putLong(digest.getLow()).array());
  }

  private static Ruin digest(String hex) {
    ByteBuffer bytes = ByteBuffer.wrap(HexFormat.of().parseHex(hex));
    if (bytes.remaining() != DIGEST_BYTES) {
      throw malformed("a digest has " + DIGEST_BYTES + " bytes");
    }
    return Ruin.newBuilder()
        .setSecret(ByteString.copyFrom(bytes, SECRET_BYTES))
        .setHigh(bytes.getLong())
        .setLow(bytes.getLong())
        .build();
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
