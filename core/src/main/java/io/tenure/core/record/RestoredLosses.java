package io.tenure.core.record;

import io.tenure.core.wire.LostMints;
import io.tenure.protocol.Ids;
import java.util.Collections;
import java.util.List;

/** The minted ids that a backup says were lost, unless it names them. */
public final class RestoredLosses {
  private RestoredLosses() {}

  public static boolean cover(List<LostMints> all, int table, String id) {
    for (LostMints lost : all) {
      if (lost.getTable() == table && covers(lost, id)) {
        return true;
      }
    }
    return false;
  }

  public static boolean covers(LostMints lost, String id) {
    if (Ids.minted(lost.getGroup(), id)
        .filter(minted -> lost.getSeatsList().contains(Ids.seatOf(minted.session())))
        .isEmpty()) {
      return false;
    }
    int found = Collections.binarySearch(lost.getBoundsList(), Ids.hash(id));
    int boundsPassed = found < 0 ? -found - 1 : found + 1;
    return boundsPassed % 2 == 1;
  }
}
