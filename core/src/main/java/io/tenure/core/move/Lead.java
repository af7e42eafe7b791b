package io.tenure.core.move;

import io.tenure.core.wire.DirectoryEntry;
import io.tenure.core.wire.Head;

/**
 * Where to look for an object next.
 *
 * @param generation what the record there must have reached; 0 for the name's first home
 * @param carrier the seat from which it has yet to collect that generation, or 0
 */
record Lead(int seat, long generation, int carrier) {
  static Lead firstHome(int seat) {
    return new Lead(seat, 0, 0);
  }

  static Lead from(DirectoryEntry entry) {
    return entry.getHintSeat() == 0
        ? firstHome(entry.getFirstHome())
        : new Lead(entry.getHintSeat(), entry.getHintGeneration(), 0);
  }

  /** Where a seat's record says that the object is. */
  static Lead from(int seat, Head head) {
    if (head.getKind() != Head.Kind.MOVED) {
      return new Lead(seat, head.getGeneration(), 0);
    }
    boolean carrying = head.getCarrying() != Head.Kind.NONE;
    return new Lead(head.getMovedTo(), head.getGeneration(), carrying ? seat : 0);
  }

  Lead orLater(Lead other) {
    return other.generation > generation ? other : this;
  }
}
