package io.tenure.core.store;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Gives each replica a small number, its slot, so that the lists that grow with every change can be
 * plain arrays. A dropped replica's slot is used again.
 */
final class States {
  static final int NO_SLOT = -1;

  private final List<@Nullable ReplicaState> bySlot = new ArrayList<>(0);
  private final IntArrayList free = new IntArrayList();

  int add(ReplicaState state) {
    if (free.isEmpty()) {
      bySlot.add(state);
      return bySlot.size() - 1;
    }
    bySlot.set(free.topInt(), state);
    return free.popInt();
  }

  void remove(int slot) {
    bySlot.set(slot, null);
    free.push(slot);
  }

  ReplicaState at(int slot) {
    return Objects.requireNonNull(find(slot));
  }

  @Nullable ReplicaState find(int slot) {
    return slot == NO_SLOT ? null : bySlot.get(slot);
  }
}
