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

  private static final int WORDS = 6;

  // The parts of a link, by their lowest bits. A row's number is stored plus one.
  private static final int NUMBER_BITS = 28;
  private static final int NEXT = 0;
  private static final int FIRST = NUMBER_BITS;
  private static final int FINGERPRINT = 2 * NUMBER_BITS;
  private static final long NUMBER_MASK = (1 << NUMBER_BITS) - 1;

  private static final int PAGE_BITS = 10;
  private static final int PAGE_ROWS = 1 << PAGE_BITS;

  private long[][] pages = new long[0][];

  /**
   * For each number: the first row of that bucket; and of that row, the next in its own bucket and
   * the top of its key. They lie apart from the rows, so a search reads only the row that it finds.
   */
  private long[] links = new long[0];

  private int size;

  int size() {
    return size;
  }

  int find(Digest key) {
    return find(key.high(), key.low());
  }

  int find(long high, long low) {
    int row = firstFor(low);
    while (row != ABSENT
        && ((links[row] ^ low) >>> FINGERPRINT != 0
            || word(row, LOW) != low
            || word(row, HIGH) != high)) {
      row = next(row);
    }
    return row;
  }

  /** For a {@link RowLookahead}: reads the headers of its arrays. */
  int touch() {
    return pages.length + links.length;
  }

  /** The same for both ends of a row. */
  long touch(int row) {
    return row == ABSENT ? 0 : word(row, HIGH) + word(row, SIZES);
  }

  /** The first row in the bucket of the keys with this low half. */
  int firstFor(long low) {
    return size == 0 ? ABSENT : first(bucket(low));
  }

  /** The same row if it may match, or else the next. No branch waits for the row to be read. */
  int toward(long low, int row) {
    if (row == ABSENT) {
      return ABSENT;
    }
    int differs = (int) (-((links[row] ^ low) >>> FINGERPRINT) >> 63);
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
    links[row] = 0;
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
          pages[last >>> PAGE_BITS], start(last), pages[row >>> PAGE_BITS], start(row), WORDS);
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
    long low = word(row, LOW);
    int bucket = bucket(low);
    links[row] ^= (links[row] ^ low) >>> FINGERPRINT << FINGERPRINT;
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
    if (row == links.length) {
      // More rows than a link can number fail at the array's end.
      links = Arrays.copyOf(links, (int) Math.min(NUMBER_MASK, row + 4 + row / 8));
    }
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
    if (links.length > 2 * (size + 2)) {
      links = Arrays.copyOf(links, size);
    }
    if (pages.length > Math.ceilDiv(size + size / 4, PAGE_ROWS)) {
      pages = Arrays.copyOf(pages, pages.length - 1);
    } else if (pages[0].length > 2 * (size + 2) * WORDS) {
      pages[0] = Arrays.copyOf(pages[0], size * WORDS);
    }
  }

  private int first(int bucket) {
    return (int) (links[bucket] >>> FIRST & NUMBER_MASK) - 1;
  }

  private int next(int row) {
    return (int) (links[row] >>> NEXT & NUMBER_MASK) - 1;
  }

  private void setFirst(int bucket, int row) {
    setLink(bucket, FIRST, row);
  }

  private void setNext(int row, int after) {
    setLink(row, NEXT, after);
  }

  private void setLink(int number, int part, int row) {
    links[number] = (links[number] & ~(NUMBER_MASK << part)) | ((row + 1L) << part);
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
