package io.tenure.core.handover;

import java.util.HashMap;
import java.util.Map;

/**
 * For how long this host has seen each slot's oldest unfinished list be the one to ship. A leaver
 * that has only waited for an earlier change has shown no headway, and yet is not stuck.
 */
final class ShippingTurns {
  private record Turn(int list, long sinceNanos) {}

  private final Map<Integer, Turn> bySlot = new HashMap<>();

  /** Counts from the first time that it is asked about the list. */
  long lastedNanos(int slot, int list, long nowNanos) {
    Turn turn = bySlot.get(slot);
    if (turn == null || turn.list() != list) {
      turn = new Turn(list, nowNanos);
      bySlot.put(slot, turn);
    }
    return nowNanos - turn.sinceNanos();
  }
}
