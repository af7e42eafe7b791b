package io.tenure.core.backup;

import com.google.protobuf.ByteString;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.Key;
import io.tenure.core.record.Refusals;
import io.tenure.core.record.ServedShard;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.wire.Head;
import io.tenure.core.wire.ListChain;
import io.tenure.core.work.Work;
import io.tenure.core.work.WorkScheduler;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One shard as it was at a cut: its present records, except that each one which has changed since
 * is remembered as it was before.
 */
final class ShardCut implements ServedShard.Witness {
  private static final int KEYS_PER_PAGE = 2_048;
  private static final int KEYS_PER_STEP = 8;

  /** A page shares its links with replication, which waits behind it. */
  private static final int BYTES_PER_PAGE = 128 << 10;

  /** The last page is kept for a repeat until the backup ends, so it must be small. */
  private static final int BYTES_OF_LAST_PAGE = 16 << 10;

  /** About what a key costs in memory, and in time as so many bytes of state. */
  private static final int KEY_BYTES = 256;

  private final Cut cut;
  private final ServedShard served;
  private final WorkScheduler work;
  private final Map<ByteString, Image> before = new LinkedHashMap<>();
  private final List<ByteString> met = new ArrayList<>();
  private Set<ByteString> read = new HashSet<>();
  private PrimaryHandle.@Nullable Scan scan;
  private boolean scanned;
  private boolean finished;
  private int number;
  private Async<Page> page = new Async<>();

  /** A record at the cut. */
  record Image(Key key, Head head, ByteString body) {}

  /** The records that hold or carry an object. */
  static final class Page {
    final List<Image> images = new ArrayList<>();
    boolean last;
    private int keys;
    private long bytes;
  }

  ShardCut(Cut cut, ServedShard served, WorkScheduler work) {
    this.cut = cut;
    this.served = served;
    this.work = work;
  }

  @Override
  public Async<Done> beforeChange(ByteString bytes, @Nullable Head amended) {
    Key key = Key.parse(bytes);
    if (!counts(key)) {
      return Async.DONE;
    }
    try {
      Head head = served.read(bytes, Head.getDefaultInstance());
      if (amended != null && isSameObject(head, amended)) {
        return Async.DONE;
      }
      if (!before.containsKey(bytes)) {
        boolean due = !finished && !read.contains(bytes) && hasObject(head);
        ByteString body = due ? served.primary().body(bytes) : ByteString.EMPTY;
        before.put(bytes, new Image(key, head, body));
        cut.charge(2L * KEY_BYTES + body.size());
      }
    } catch (Refusal unreadable) {
      cut.end(unreadable.reason());
    }
    return cut.pause;
  }

  /** Zero if the seat had no record of the name. */
  long generation(int seat, String id) {
    ListChain chain = cut.chains.find(served.table(), seat);
    if (chain == null) {
      throw Cut.broken("an object was on its way to a seat that the cut does not have");
    }
    var key = new Key(Key.Kind.HOME, seat, ConfigView.current(chain).getHolderSince(), id);
    return head(key.bytes()).getGeneration();
  }

  Async<Page> page(int asked) {
    if (asked == number + 1 && (number == 0 || page.isDone())) {
      number = asked;
      page = fill(new Page());
    } else if (asked != number || asked < 1) {
      throw Refusals.unavailable("page " + asked + " was asked for out of turn");
    }
    return page;
  }

  private Async<Page> fill(Page draft) {
    return work.run(Work.BULK, () -> Async.of(step(draft)))
        .handle(
            full -> full ? Async.of(draft) : fill(draft),
            refusal -> {
              cut.end(refusal.reason());
              throw Cut.broken(refusal.reason());
            });
  }

  /** True once the page is full. */
  private boolean step(Page draft) {
    cut.requireLive();
    while (draft.keys++ < KEYS_PER_PAGE && draft.bytes < BYTES_PER_PAGE) {
      ByteString key = nextKey();
      if (key == null) {
        draft.last = draft.bytes < BYTES_OF_LAST_PAGE;
        return true;
      }
      if (!work.moved((long) KEY_BYTES + add(key, draft))) {
        return false;
      }
    }
    return true;
  }

  /** The shard's keys, and then those that changed, since the scan may miss a removed one. */
  private @Nullable ByteString nextKey() {
    if (scan == null) {
      scan = served.primary().scan();
    }
    if (met.isEmpty() && !scanned && !met.addAll(scan.next(KEYS_PER_STEP))) {
      scanned = true;
      met.addAll(before.keySet());
    }
    if (met.isEmpty()) {
      finished = true;
      cut.charge((long) -KEY_BYTES * read.size());
      read = new HashSet<>();
      return null;
    }
    return met.removeLast();
  }

  /** Returns the bytes of state that it added. */
  private int add(ByteString bytes, Page draft) {
    Key key = Key.parse(bytes);
    if (!counts(key) || read.contains(bytes)) {
      return 0;
    }
    Head head = head(bytes);
    if (!hasObject(head)) {
      return 0;
    }
    Image kept = before.get(bytes);
    ByteString body = kept == null ? served.primary().body(bytes) : kept.body();
    if (kept != null) {
      before.put(bytes, new Image(key, head, ByteString.EMPTY));
      cut.charge(-body.size());
    }
    read.add(bytes);
    cut.charge(KEY_BYTES);
    cut.requireLive();
    draft.images.add(new Image(key, head, body));
    draft.bytes += KEY_BYTES + body.size();
    return body.size();
  }

  private Head head(ByteString key) {
    Image kept = before.get(key);
    return kept == null ? served.read(key, Head.getDefaultInstance()) : kept.head();
  }

  /** No handover is unfinished at a cut, so an earlier holder's record is only garbage. */
  private boolean counts(Key key) {
    ListChain chain =
        key.kind() == Key.Kind.HOME ? cut.chains.find(served.table(), key.subject()) : null;
    return chain != null && ConfigView.current(chain).getHolderSince() == key.list();
  }

  private static boolean hasObject(Head head) {
    return head.getKind() == Head.Kind.HELD || head.getCarrying() == Head.Kind.HELD;
  }

  /** A grant or a release changes nothing that a backup has, so it need not wait. */
  private static boolean isSameObject(Head head, Head amended) {
    return head.getKind() == amended.getKind()
        && head.getCarrying() == amended.getCarrying()
        && head.getGeneration() == amended.getGeneration()
        && head.getVersion() == amended.getVersion();
  }
}
