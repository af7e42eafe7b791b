package io.tenure.core.history;

import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Ports;
import io.tenure.core.record.ConfigView;
import io.tenure.core.record.SeatRecords;
import io.tenure.core.record.ServedShard;
import io.tenure.core.record.ServedShards;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.shard.Change;
import io.tenure.core.shard.PrimaryHandle;
import io.tenure.core.shard.ShardId;
import io.tenure.core.shard.Shards;
import io.tenure.core.wire.Configuration;
import io.tenure.core.wire.FeedMark;
import io.tenure.core.wire.FeedPages;
import io.tenure.core.wire.FeedPull;
import io.tenure.core.wire.ObjectClass;
import io.tenure.core.wire.Seat;
import io.tenure.core.work.WorkScheduler;
import io.tenure.protocol.Ids;
import io.tenure.protocol.wire.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The feeds of the shards that this host serves. A class without history has none. */
public final class Feeds {
  private static final long TIDY_NANOS = Duration.ofSeconds(1).toNanos();

  private final Ports ports;
  private final WorkScheduler work;
  private final ConfigView configView;
  private final Shards shards;
  private final ServedShards servedShards;
  private final SeatRecords records;
  private final Allowance allowance;
  private final StoredEnds ends;
  private final Set<ServedShard> opened = new LinkedHashSet<>();
  private final Map<ServedShard, FeedReading> feeds = new LinkedHashMap<>();
  private final Coalesced tidying;

  /**
   * How far the archivers are behind this host.
   *
   * @param lapsed how many shards keep no changes for them any more
   */
  public record Backlog(long lagNanos, long keptBytes, long lapsed) {}

  public Feeds(
      Ports ports,
      WorkScheduler work,
      ConfigView configView,
      Shards shards,
      ServedShards servedShards,
      SeatRecords records) {
    this.ports = ports;
    this.work = work;
    this.configView = configView;
    this.shards = shards;
    this.servedShards = servedShards;
    this.records = records;
    allowance = new Allowance(ports.heapBytes());
    ends = new StoredEnds(configView);
    tidying = new Coalesced(ports.scheduler(), TIDY_NANOS, this::tidyAll);
    servedShards.onOpen(this::open);
    configView.views().onListsChange(this::followClasses);
  }

  public Backlog backlog() {
    return new Backlog(
        feeds.values().stream().mapToLong(FeedReading::lagNanos).max().orElse(0),
        allowance.keptBytes(),
        feeds.values().stream().filter(each -> each.feed.mark().getLapsed()).count());
  }

  public long group() {
    return configView.group().configuration().getGroup();
  }

  public ShardId shardOf(String className, String id) {
    return new ShardId(
        configView.objectClass(className).getTable(),
        Ids.shard(Ids.hash(id), servedShards.shardCount()));
  }

  /** A page of each shard that can give one. The archiver asks again for the others. */
  public Async<FeedPages> pull(FeedPull pull) {
    if (pull.getArchive() == 0 || pull.getPart() < 0 || pull.getPart() >= pull.getParts()) {
      throw new Refusal(ErrorCode.INVALID, "a pull names its archive, and a part below its parts");
    }
    int table = configView.objectClass(pull.getClassName()).getTable();
    if (pull.getEndStoredIn() > 0 && pull.getEndStoredIn() <= configView.version()) {
      ends.note(table, pull);
    }
    FeedPages.Builder answer = describeGroup();
    var cursors = new HashMap<Integer, FeedPull.Cursor>();
    pull.getCursorsList().forEach(cursor -> cursors.put(cursor.getShard(), cursor));
    var wanted = new ArrayList<>(shards.primaries().stream().map(PrimaryHandle::shard).toList());
    wanted.removeIf(
        shard -> shard.table() != table || shard.index() % pull.getParts() != pull.getPart());
    // Those that come first may take all the room.
    Collections.shuffle(wanted, ports.random());
    var room = new FeedReading.Room(ports.heapBytes());
    var pages = new ArrayList<Async<FeedPages.Builder>>();
    for (ShardId shard : wanted) {
      var cursor = cursors.getOrDefault(shard.index(), FeedPull.Cursor.getDefaultInstance());
      FeedReading reading = confirmed(shard, pull, cursor);
      if (reading != null && !pull.getOnlyConfirms()) {
        pages.add(
            Async.attempt(() -> reading.page(cursor, room))
                .map(answer::addPages)
                .recover(_ -> Async.of(answer)));
      }
    }
    return Async.all(pages)
        .map(_ -> answer.setEra(configView.group().configuration().getEra()).build());
  }

  private @Nullable FeedReading confirmed(ShardId shard, FeedPull pull, FeedPull.Cursor cursor) {
    try {
      FeedReading reading = feeds.get(servedShards.at(shard));
      if (reading != null) {
        reading.feed.confirm(pull, cursor);
      }
      return reading;
    } catch (Refusal refusal) {
      if (refusal.code() == ErrorCode.CONFLICT) {
        throw refusal;
      }
      return null;
    }
  }

  private FeedPages.Builder describeGroup() {
    Configuration configuration = configView.group().configuration();
    List<Seat> joined = configView.joined();
    return FeedPages.newBuilder()
        .setNowMs(ports.scheduler().wallMillis())
        .setConfiguredMs(configuration.getTimestampMs())
        .setShardCount(servedShards.shardCount())
        .setClassCount(configuration.getClassesCount())
        .addAllSeats(configuration.getSeatsList().stream().map(Seat::getCluster).toList())
        .addAllJoined(joined.stream().map(Seat::getCluster).toList())
        .setEndedIn(hasEnded() ? configuration.getVersion() : 0);
  }

  private boolean hasEnded() {
    return configView.joined().stream().noneMatch(seat -> configView.isOurs(seat.getId()))
        && configView.unfinishedOfOurs().stream()
            .allMatch(list -> list.chain().getTable() == ShardId.DIRECTORY);
  }

  private void open(ServedShard served) {
    FeedMark found = markOf(served);
    // This host may be behind the primary that began the feed.
    if (found.hasStored() || hasHistory(served)) {
      ShardFeed feed = begin(served, found);
      // Having no record would not do: objects may have come and gone while history was off.
      if (served.primary().position() == 0) {
        feed.noteBlankStart();
      }
    }
    opened.add(served);
    served
        .primary()
        .onEnd(
            () -> {
              opened.remove(served);
              end(served);
            });
  }

  private static FeedMark markOf(ServedShard served) {
    try {
      return served.read(ShardFeed.MARK, FeedMark.getDefaultInstance());
    } catch (Refusal damaged) {
      return FeedMark.getDefaultInstance(); // Another feed begins, after a gap.
    }
  }

  private boolean hasHistory(ServedShard served) {
    List<ObjectClass> classes = configView.group().configuration().getClassesList();
    int table = served.table();
    return table != ShardId.DIRECTORY
        && table <= classes.size()
        && classes.get(table - 1).getHistory();
  }

  private void followClasses() {
    for (ServedShard served : opened) {
      if (served.feed() == null && hasHistory(served)) {
        begin(served, FeedMark.getDefaultInstance());
      }
    }
  }

  private ShardFeed begin(ServedShard served, FeedMark found) {
    var feed = new ShardFeed(ports, configView, allowance, served, found);
    served.feed(feed);
    feeds.put(served, new FeedReading(ports.scheduler(), work, configView, records, feed));
    if (feeds.size() == 1) {
      tidySoon();
    }
    return feed;
  }

  private void end(ServedShard served) {
    FeedReading ended = feeds.remove(served);
    if (ended != null) {
      ended.feed.end();
    }
  }

  private void tidySoon() {
    allowance.noteFreeDisk(ports.disk().freeBytes());
    tidying.request();
  }

  private void tidyAll() {
    List.copyOf(feeds.values()).forEach(reading -> tidy(reading.feed));
    if (!feeds.isEmpty()) {
      tidySoon();
    }
  }

  private void tidy(ShardFeed feed) {
    ServedShard served = feed.served;
    try {
      if (hasHistory(served) || configView.version() < feed.mark().getVersion()) {
        feed.tidy();
      } else if (served.primary().commit(new Change.Remove(ShardFeed.MARK)).refusal() == null) {
        feed.kept.removeThrough(feed.position().getSerial());
        end(served);
      }
    } catch (Refusal busy) {
      // It is tried again in a second.
    }
  }
}
