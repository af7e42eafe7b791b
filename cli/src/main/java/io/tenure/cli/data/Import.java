package io.tenure.cli.data;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.Output;
import io.tenure.host.api.CatalogRoutes.Saved;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Loads a class's objects into the group, and then holds each against what its home has. */
public final class Import {
  /** Gives the same objects each time, with rising line numbers. */
  public interface Source {
    void read(ObjLongConsumer<Saved> each);
  }

  /**
   * What became of the lines.
   *
   * @param minted those of the {@code kept} whose ids this group minted
   * @param examples the first few of the others that were kept
   */
  public record Tally(long created, long identical, long kept, long minted, List<String> examples) {
    public String describe() {
      String summary =
          "%d created and verified, %d were there already".formatted(created, identical);
      if (minted > 0) {
        summary +=
            "\n%d were left alone, since this group minted their ids, and only a mint creates such an id; give them names"
                .formatted(minted);
      }
      return kept == minted
          ? summary
          : "%s\n%d were left alone, since they differ, were deleted, are LOST or have moved: %s"
              .formatted(summary, kept - minted, Output.oneLine(String.join(", ", examples)));
    }
  }

  private final Homes homes;
  private final String className;
  private final String path;
  private final long perSecond;
  private final int senders;
  private final Consumer<String> progress;

  /** {@code senders} is how many processes import into these homes at once. */
  public Import(
      HostClient host, String className, long perSecond, int senders, Consumer<String> progress) {
    homes = new Homes(host);
    this.className = className;
    path = "/v1/catalog/" + HostClient.encode(className);
    this.perSecond = perSecond;
    this.senders = senders;
    this.progress = progress;
  }

  /** For every home of the source, before it is loaded. {@code where} begins the message. */
  public void requireJoined(@Nullable String home, Supplier<String> where) {
    homes.requireJoined(home, where);
  }

  /** On a failure, {@code stoppedAt} is first given the line to go on from. */
  public Tally run(Source source, long total, long fromLine, LongConsumer stoppedAt) {
    Tally loaded = pass(false, source, total, fromLine, stoppedAt);
    // Sent again, each object is compared with what its home has, which also finds an id that is
    // given twice with different states. A run that stopped reported nothing, so its lines are
    // verified too, and that creates any of them that no run has loaded.
    Tally verified = pass(true, source, total, 0, stoppedAt);
    long created = loaded.created() + verified.created();
    return new Tally(
        created,
        Math.max(0, total - created - verified.kept()),
        verified.kept(),
        verified.minted(),
        verified.examples());
  }

  /** For a caller that checks the objects by other means. */
  public Tally loadUnverified(Source source, long total) {
    return pass(false, source, total, 0, _ -> {});
  }

  void loadDeleted(DeletedNames names, @Nullable String home) {
    var loader = new Loader(homes, className, path + "/deleted", perSecond, senders);
    var lines = new AtomicLong();
    names.read(name -> loader.add(name.at(home), lines.incrementAndGet()));
    loader.finish();
  }

  private Tally pass(
      boolean verify, Source source, long total, long fromLine, LongConsumer stoppedAt) {
    String doing = verify ? "verifying" : "loading";
    var loader = new Loader(homes, className, path + (verify ? "?verify" : ""), perSecond, senders);
    var ticker = new Ticker(progress);
    try {
      source.read(
          (object, line) -> {
            if (line >= fromLine) {
              loader.add(object, line);
              ticker.accept(doing + " " + total + " objects: at line " + loader.firstOpenLine());
            }
          });
      return loader.finish();
    } catch (CommandFailure failure) {
      stoppedAt.accept(loader.firstOpenLine());
      throw failure;
    }
  }
}
