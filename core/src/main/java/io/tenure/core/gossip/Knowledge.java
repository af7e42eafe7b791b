package io.tenure.core.gossip;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.tenure.core.config.change.DrainedFacts;
import io.tenure.core.port.Coalesced;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.wire.Drained;
import io.tenure.core.wire.GossipDigest;
import io.tenure.core.wire.GossipNews;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * All that gossip has brought this host. Each part only grows, so news may come late, twice or in
 * any order. Nothing but the configuration waits for the disk: the rest stays true if it is lost.
 */
public final class Knowledge {
  private static final Logger LOG = LoggerFactory.getLogger(Knowledge.class);
  private static final String FILE = "gossip";
  private static final long SAVE_DELAY_NANOS = MILLISECONDS.toNanos(300);

  private final Disk disk;
  private final Release release;
  private final HeldConfiguration held;
  private final DrainedFacts facts = new DrainedFacts();
  private final DrainedFacts syncedFacts = new DrainedFacts();
  private final Cards cards;
  private final Coalesced save;
  private final List<Consumer<GossipNews>> listeners = new ArrayList<>();
  private long settled;

  public Knowledge(Ports ports, Messenger messenger) {
    disk = ports.disk();
    release = ports.release();
    held = new HeldConfiguration(ports, messenger);
    cards = new Cards(release);
    save = new Coalesced(ports.scheduler(), SAVE_DELAY_NANOS, this::save);
    held.onChange(this::follow);
    follow();
    merge(GossipFiles.load(disk, FILE)).getFactsList().forEach(syncedFacts::add);
  }

  public HeldConfiguration held() {
    return held;
  }

  public DrainedFacts facts() {
    return facts;
  }

  /** Those that a power cut would leave. Others can be learned again only by sweeping again. */
  public DrainedFacts syncedFacts() {
    return syncedFacts;
  }

  public Cards cards() {
    return cards;
  }

  /** The latest version known to be settled. */
  public long settled() {
    return settled;
  }

  /** Told of whatever is new, apart from a configuration. */
  public void onNews(Consumer<GossipNews> listener) {
    listeners.add(listener);
  }

  /** The start of any news from this host. */
  public GossipNews.Builder news() {
    return GossipNews.newBuilder().setGroup(held.get().getGroup());
  }

  /** Takes in all but the configuration, and tells the listeners of what was new. */
  void absorb(GossipNews news) {
    GossipNews fresh = merge(news);
    if (!isEmpty(fresh)) {
      save.request();
      listeners.forEach(listener -> listener.accept(fresh));
    }
  }

  GossipDigest.Builder digest() {
    return GossipDigest.newBuilder()
        .setGroup(held.get().getGroup())
        .setVersion(held.version())
        .setRelease(release.number())
        .setLastRebuild(Lineage.lastRebuild(held.get()))
        .setSettled(settled)
        .setFactsHash(facts.hash())
        .setCardsHash(cards.hash());
  }

  /** What a host with that digest may lack. */
  GossipNews.Builder newsFor(GossipDigest theirs) {
    GossipNews.Builder news = news();
    // One that is as far on, and lacks a rebuild, must see that its history is another.
    boolean mayBeForked =
        theirs.hasLastRebuild()
            && held.get().getRebuildsCount() > 0
            && theirs.getLastRebuild() != Lineage.lastRebuild(held.get());
    // A host that is refused could misread the configuration.
    if ((held.version() > theirs.getVersion() || mayBeForked)
        && !release.refuses(new Release(theirs.getRelease()))) {
      news.setConfiguration(held.get());
    }
    if (settled > theirs.getSettled()) {
      news.setSettled(settled);
    }
    if (facts.hash() != theirs.getFactsHash()) {
      news.addAllFacts(facts.all());
    }
    if (cards.hash() != theirs.getCardsHash()) {
      news.addAllCards(cards.all());
    }
    return news;
  }

  static boolean isEmpty(GossipNews news) {
    return !news.hasConfiguration()
        && news.getSettled() == 0
        && news.getFactsCount() == 0
        && news.getCardsCount() == 0;
  }

  private GossipNews merge(GossipNews news) {
    var fresh = GossipNews.newBuilder();
    news.getCardsList().stream().filter(cards::add).forEach(fresh::addCards);
    // A host with no configuration cannot yet tell its own group's facts from another's.
    if (news.getGroup() == held.get().getGroup()) {
      news.getFactsList().stream().filter(facts::add).forEach(fresh::addFacts);
      if (news.getSettled() > settled) {
        settled = news.getSettled();
        fresh.setSettled(settled);
        LOG.info("configuration {} is settled", settled);
      }
    }
    return fresh.build();
  }

  private void follow() {
    facts.follow(held.get());
    syncedFacts.follow(held.get());
    cards.follow(held.get());
  }

  private void save() {
    List<Drained> saved = facts.all();
    var contents = news().setSettled(settled).addAllFacts(saved).addAllCards(cards.all());
    GossipFiles.save(disk, FILE, contents, () -> saved.forEach(syncedFacts::add));
  }
}
