package io.tenure.cli.load;

import io.tenure.cli.HostClient;
import io.tenure.cli.data.Import;
import io.tenure.cli.data.ImportOrder;
import io.tenure.cli.load.Region.Pool;
import io.tenure.host.api.CatalogRoutes.Saved;
import io.tenure.protocol.Ids;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;

/** One process's part of a workload's inventories, as the lines of an import. */
final class Population implements Import.Source {
  /** Names follow each other in their best order for so long, and then other hosts have a turn. */
  private static final int STRETCH = 512;

  private static final Pool[] POOLS = Pool.values();
  private static final int INDEX_BITS = 31;
  private static final int POOL_BITS = 2;

  /**
   * Each name is its place in the import's order, its pool and its index, from the top bit down.
   */
  private record Stretch(Region region, String home, LongBuffer names) {}

  private final Workload workload;
  private final List<Stretch> stretches = new ArrayList<>();

  private Population(Workload workload) {
    this.workload = workload;
  }

  /** The objects of a cluster that is not joined begin in the next that is, as its players do. */
  static Import.Tally load(
      Workload workload,
      List<Region> regions,
      Stripe process,
      HostClient host,
      Consumer<String> progress) {
    var job = new Import(host, workload.inventoryClass, Long.MAX_VALUE, process.count(), progress);
    var population = new Population(workload);
    List<String> joined = Regions.joined(host);
    long total = 0;
    for (Region region : regions) {
      if (region.driven()) {
        String home =
            region.andNext(regions).stream()
                .map(Region::name)
                .filter(joined::contains)
                .findFirst()
                .orElse(region.name());
        job.requireJoined(home, () -> "the workload");
        total += population.add(region, home, process);
      }
    }
    Collections.shuffle(population.stretches);
    progress.accept("Preloading: " + total);
    return job.loadUnverified(population, total);
  }

  @Override
  public void read(ObjLongConsumer<Saved> each) {
    long line = 0;
    for (Stretch stretch : stretches) {
      for (int i = 0; i < stretch.names().limit(); i++) {
        long name = stretch.names().get(i);
        Pool pool = POOLS[(int) (name >> INDEX_BITS) & ((1 << POOL_BITS) - 1)];
        String id = stretch.region().id(pool, (int) name & Integer.MAX_VALUE);
        each.accept(new Saved(id, state(id), null, null, stretch.home()), ++line);
      }
    }
  }

  private int add(Region region, String home, Stripe process) {
    long[] names =
        Arrays.stream(POOLS)
            .flatMapToLong(pool -> Arrays.stream(names(region, pool, process)))
            .sorted()
            .toArray();
    for (int from = 0; from < names.length; from += STRETCH) {
      int length = Math.min(STRETCH, names.length - from);
      stretches.add(new Stretch(region, home, LongBuffer.wrap(names, from, length).slice()));
    }
    return names.length;
  }

  private long[] names(Region region, Pool pool, Stripe process) {
    return IntStream.range(0, region.size(pool, workload))
        .parallel()
        .mapToLong(
            index -> {
              int place = ImportOrder.of(region.id(pool, index));
              return ImportOrder.range(place) % process.count() == process.number()
                  ? ((long) place << POOL_BITS | Arrays.binarySearch(POOLS, pool)) << INDEX_BITS
                      | index
                  : -1;
            })
        .filter(name -> name >= 0)
        .toArray();
  }

  /** The same each time, so that a second import finds it unchanged. */
  private String state(String id) {
    var draws = new Draws(workload, new SplittableRandom(Ids.hash(id)));
    return Base64.getEncoder()
        .encodeToString(States.make(id, 1, draws.inventoryBytes(), draws.random()).toByteArray());
  }
}
