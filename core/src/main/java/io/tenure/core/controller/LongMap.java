package io.tenure.core.controller;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An immutable map from numbers that are not negative, in their order. A changed one shares all but
 * a few nodes with the old, so a state machine can hand out its whole state after every command. It
 * is a radix tree of 64 branches, with no node that has only one child.
 */
public final class LongMap<V> {
  private static final int BITS = 6;
  private static final LongMap<?> EMPTY = new LongMap<>(0, 0, 0, new Object[0], 0);

  /** The bits that all its keys share: those above its own {@link #BITS}. */
  private final long prefix;

  /** Where its own bits begin. At 0 the slots hold values, and elsewhere maps. */
  private final int shift;

  private final long occupied;
  private final Object[] slots;
  private final int size;

  private LongMap(long prefix, int shift, long occupied, Object[] slots, int size) {
    this.prefix = prefix;
    this.shift = shift;
    this.occupied = occupied;
    this.slots = slots;
    this.size = size;
  }

  @SuppressWarnings("unchecked") // It has no values.
  public static <V> LongMap<V> empty() {
    return (LongMap<V>) EMPTY;
  }

  public int size() {
    return size;
  }

  public @Nullable V get(long key) {
    LongMap<V> node = this;
    while (node.has(key)) {
      if (node.shift == 0) {
        return node.value(node.slot(key));
      }
      node = node.child(node.slot(key));
    }
    return null;
  }

  public LongMap<V> with(long key, V value) {
    if (size == 0) {
      return new LongMap<>(key >>> BITS, 0, 1L << key, new Object[] {value}, 1);
    }
    if (!covers(key)) {
      long own = prefix << BITS << shift;
      int fork = (63 - Long.numberOfLeadingZeros(own ^ key)) / BITS * BITS;
      return new LongMap<V>(
              own >>> fork >>> BITS, fork, 1L << (own >>> fork), new Object[] {this}, size)
          .with(key, value);
    }
    if (shift == 0) {
      return put(key, value, has(key) ? 0 : 1);
    }
    LongMap<V> before = has(key) ? child(slot(key)) : empty();
    LongMap<V> after = before.with(key, value);
    return put(key, after, after.size - before.size);
  }

  public LongMap<V> without(long key) {
    if (get(key) == null) {
      return this;
    }
    int at = slot(key);
    if (shift > 0 && child(at).size > 1) {
      return put(key, child(at).without(key), -1);
    }
    if (shift > 0 && slots.length == 2) {
      return child(1 - at);
    }
    Object[] rest = Arrays.copyOf(slots, slots.length - 1);
    System.arraycopy(slots, at + 1, rest, at, rest.length - at);
    return new LongMap<>(prefix, shift, occupied & ~bit(key), rest, size - 1);
  }

  /** A copy, in the order of the keys. */
  public List<V> values() {
    var values = new ArrayList<V>(size);
    forEachNotIn(empty(), (_, value) -> values.add(value));
    return values;
  }

  /**
   * Visits each key that the other lacks, or maps to another object. What they share is skipped.
   */
  @SuppressWarnings("ReferenceEquality")
  public void forEachNotIn(LongMap<V> other, Visitor<V> visitor) {
    long first = prefix << BITS << shift;
    while (other.shift > shift && other.has(first)) {
      other = other.child(other.slot(first));
    }
    if (other == this) {
      return;
    }
    int at = 0;
    for (long left = occupied; left != 0; left &= left - 1, at++) {
      long key = first | Long.numberOfTrailingZeros(left);
      if (shift > 0) {
        child(at).forEachNotIn(other, visitor);
      } else if (other.get(key) != slots[at]) {
        visitor.visit(key, value(at));
      }
    }
  }

  /** Is shown entries. */
  public interface Visitor<V> {
    void visit(long key, V value);
  }

  private LongMap<V> put(long key, @Nullable Object content, int growth) {
    int at = slot(key);
    Object[] next = Arrays.copyOf(slots, slots.length + (has(key) ? 0 : 1));
    if (!has(key)) {
      System.arraycopy(slots, at, next, at + 1, slots.length - at);
    }
    next[at] = content;
    return new LongMap<>(prefix, shift, occupied | bit(key), next, size + growth);
  }

  private boolean covers(long key) {
    return key >>> shift >>> BITS == prefix;
  }

  private boolean has(long key) {
    return covers(key) && (occupied & bit(key)) != 0;
  }

  /** Java shifts by the low six bits alone. */
  private long bit(long key) {
    return 1L << (key >>> shift);
  }

  private int slot(long key) {
    return Long.bitCount(occupied & (bit(key) - 1));
  }

  @SuppressWarnings("unchecked")
  private V value(int slot) {
    return (V) slots[slot];
  }

  @SuppressWarnings("unchecked")
  private LongMap<V> child(int slot) {
    return (LongMap<V>) slots[slot];
  }
}
