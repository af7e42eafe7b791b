package io.tenure.core.backup;

import static java.util.stream.Collectors.joining;

import io.tenure.core.record.RestoredLosses;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.LostMints;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.util.List;
import java.util.stream.Stream;

/**
 * {@link LostMints} as a backup has them: each such id was lost unless the backup names it.
 *
 * @param group as in the ids
 * @param hashes the bounds, with spaces between them
 */
public record LostIds(String className, String group, List<Integer> seats, String hashes) {
  static LostIds of(String className, LostMints lost) {
    return new LostIds(
        className,
        Ids.groupTag(lost.getGroup()),
        lost.getSeatsList(),
        lost.getBoundsList().stream().map(String::valueOf).collect(joining(" ")));
  }

  public boolean covers(String id) {
    return RestoredLosses.covers(inTable(0), id);
  }

  LostMints inTable(int table) {
    try {
      return LostMints.newBuilder()
          .setTable(table)
          .setGroup(Integer.parseUnsignedInt(group, Character.MAX_RADIX))
          .addAllSeats(seats)
          .addAllBounds(Stream.of(hashes.split(" ", -1)).map(Long::valueOf).sorted().toList())
          .build();
    } catch (NumberFormatException bad) {
      throw new Refusal(
          ErrorCode.INVALID, "lost ids are not as a backup has them: " + bad.getMessage());
    }
  }
}
