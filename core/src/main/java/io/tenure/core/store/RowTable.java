package io.tenure.core.store;

import io.tenure.core.store.KeyHash.Digest;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A hash table of rows in primitive arrays, 56 bytes each. It uses linear hashing with one bucket
 * per row: adding a row splits one bucket and removing one joins two, so it never rehashes whole.
 *
 * <p>Rows are numbered densely, and the last fills the gap that a removal leaves. So a pass from
 * the top down meets every row that stays, whatever is added or removed on the way.
 */
final class RowTable {
  static final int ABSENT = -1;

  private static final int HIGH = 0;
  private static final int LOW = 1;
  private static final int POSITION = 2;
  private static final int HEAD_AT = 3;
  private static final int BODY_AT = 4;
  private static final int SIZES = 5;

  /** The first row of the bucket with this number, and the row after this one in its own bucket. */
  private static final int LINKS = 6;

  private static final int WORDS = 7;
  private static final int PAGE_BITS = 10;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;

  private long[][] pages = new long[0][];
  private int size;

  int size() {
    return size;
  }

  int find(Digest key) {
    return find(key.high(), key.low());
  }

  int find(long high, long low) {
    int row = firstFor(low);
    while (row != ABSENT && (word(row, LOW) != low || word(row, HIGH) != high)) {
      row = next(row);
    }
    return row;
  }

  int pageCount() {
    return pages.length;
  }

  /** The first row in the bucket of the keys with this low half. */
  int firstFor(long low) {
    return size == 0 ? ABSENT : first(bucket(low));
  }

  /** The same row if it matches, or else the next. No branch waits for the row to be read. */
  int toward(long low, int row) {
    if (row == ABSENT) {
      return ABSENT;
    }
    long difference = word(row, LOW) ^ low;
    int differs = (int) ((difference | -difference) >> 63);
    return (next(row) & differs) | (row & ~differs);
  }

  Row get(int row) {
    long[] page = pages[row >>> PAGE_BITS];
    int at = start(row);
    return new Row(
        new Digest(page[at + HIGH], page[at + LOW]),
        page[at + POSITION],
        page[at + HEAD_AT],
        page[at + BODY_AT],
        (int) (page[at + SIZES] >> 32),
        (int) page[at + SIZES]);
  }

  /** As {@link Row#read} takes it. */
  void writeTo(ByteBuffer out, int row) {
    for (int field = HIGH; field <= SIZES; field++) {
      out.putLong(word(row, field));
    }
  }

  long position(int row) {
    return word(row, POSITION);
  }

  long headAt(int row) {
    return word(row, HEAD_AT);
  }

  long bodyAt(int row) {
    return word(row, BODY_AT);
  }

  int headBytes(int row) {
    return (int) (word(row, SIZES) >> 32);
  }

  int bodyBytes(int row) {
    return (int) word(row, SIZES);
  }

  /** All but its key, as in a {@link Row}. */
  void set(int row, long position, long headAt, long bodyAt, int headBytes, int bodyBytes) {
    long[] page = pages[row >>> PAGE_BITS];
    int at = start(row);
    page[at + POSITION] = position;
    page[at + HEAD_AT] = headAt;
    page[at + BODY_AT] = bodyAt;
    page[at + SIZES] = pair(headBytes, bodyBytes);
  }

  /** The key must be absent. Returns its row, which has yet to be {@linkplain #set set}. */
  int add(long high, long low) {
    int row = size++;
    makeRoom(row);
    setWord(row, LINKS, pair(ABSENT, ABSENT));
    if (row > 0) {
      redistribute(row - Integer.highestOneBit(row));
    }
    setWord(row, HIGH, high);
    setWord(row, LOW, low);
    link(row);
    return row;
  }

  void remove(int row) {
    int last = size - 1;
    unlink(row);
    if (row != last) {
      unlink(last);
      System.arraycopy(
          pages[last >>> PAGE_BITS], start(last), pages[row >>> PAGE_BITS], start(row), LINKS);
      link(row);
    }
    size = last;
    redistribute(last);
    giveBackRoom();
  }

  private int bucket(long hash) {
    int half = Integer.highestOneBit(size);
    int bucket = (int) hash & (2 * half - 1);
    return bucket < size ? bucket : bucket - half;
  }

  private void redistribute(int bucket) {
    int row = first(bucket);
    setFirst(bucket, ABSENT);
    while (row != ABSENT) {
      int after = next(row);
      link(row);
      row = after;
    }
  }

  private void link(int row) {
    int bucket = bucket(word(row, LOW));
    setNext(row, first(bucket));
    setFirst(bucket, row);
  }

  private void unlink(int row) {
    int bucket = bucket(word(row, LOW));
    int before = first(bucket);
    if (before == row) {
      setFirst(bucket, next(row));
      return;
    }
    while (next(before) != row) {
      before = next(before);
    }
    setNext(before, next(row));
  }

  /** The last page grows by a quarter at a time, as most replicas never fill one. */
  private void makeRoom(int row) {
    int page = row >>> PAGE_BITS;
    if (page == pages.length) {
      pages = Arrays.copyOf(pages, page + 1);
      pages[page] = new long[0];
    }
    if (start(row) == pages[page].length) {
      int rows = Math.min(PAGE_ROWS, row % PAGE_ROWS + 2 + row / 4);
      pages[page] = Arrays.copyOf(pages[page], rows * WORDS);
    }
  }

  private void giveBackRoom() {
    if (pages.length > Math.ceilDiv(size + size / 4, PAGE_ROWS)) {
      pages = Arrays.copyOf(pages, pages.length - 1);
    } else if (pages[0].length > 2 * (size + 2) * WORDS) {
      pages[0] = Arrays.copyOf(pages[0], size * WORDS);
    }
  }

  private int first(int bucket) {
    return (int) (word(bucket, LINKS) >> 32);
  }

  private int next(int row) {
    return (int) word(row, LINKS);
  }

  private void setFirst(int bucket, int row) {
    setWord(bucket, LINKS, pair(row, next(bucket)));
  }

  private void setNext(int row, int after) {
    setWord(row, LINKS, pair(first(row), after));
  }

  private long word(int row, int field) {
    return pages[row >>> PAGE_BITS][start(row) + field];
  }

  private void setWord(int row, int field, long value) {
    pages[row >>> PAGE_BITS][start(row) + field] = value;
  }

  private static int start(int row) {
    return (row & (PAGE_ROWS - 1)) * WORDS;
  }

  private static long pair(int high, int low) {
    return ((long) high << 32) | Integer.toUnsignedLong(low);
  }
}
