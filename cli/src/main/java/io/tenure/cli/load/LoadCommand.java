package io.tenure.cli.load;

import io.tenure.check.HistoryWriter;
import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.cli.Subcommand;
import io.tenure.cli.data.Import;
import io.tenure.cli.lab.Lab;
import io.tenure.cli.lab.LabHost;
import io.tenure.client.Observer;
import io.tenure.protocol.Ids;
import io.tenure.sim.history.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code tenure load}. */
@Command(name = "load", description = "Offers load, checks every answer and reports the waits.")
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
public final class LoadCommand implements Subcommand, Callable<Integer> {
  private static final int MAX_THREADS = 256;
  private static final int MAX_PARTS = 100_000;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "The workload: any keys of examples/standard-workload.yaml, the default.")
  @Nullable Path file;

  @Option(names = "--dir", paramLabel = "D", description = "A lab's folder, in place of --host.")
  @Nullable Path dir;

  @Option(names = "--history", paramLabel = "F", description = "Record calls, for `tenure check`.")
  @Nullable Path history;

  @Option(
      names = "--sample",
      paramLabel = "N",
      description = "Record one object in N, each with all its calls. Default: every object.")
  int sample = 1;

  @Option(names = "--threads", paramLabel = "N", description = "Driver threads. Default: 1.")
  int threads = 1;

  @Option(
      names = "--clusters",
      split = ",",
      paramLabel = "C",
      description = "Drive, or with --merge report, only these clusters.")
  List<String> clusters = new ArrayList<>();

  @Option(
      names = "--part",
      paramLabel = "I/N",
      description =
          "Be the Ith of N processes, with equal --threads, that drive the same clusters.")
  String part = "1/1";

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description = "Start the warm-up at a time such as 2027-01-05T12:00:00Z.")
  @Nullable Instant startAt;

  @Option(names = "--preload-only", description = "Create the objects, and stop.")
  boolean preloadOnly;

  @Option(
      names = "--import",
      description = "Create the objects by an import, which is far quicker, and stop.")
  boolean imports;

  @Option(
      names = "--read-back",
      description = "Check that every preloaded object is there and whole, and stop.")
  boolean readBack;

  @Option(names = "--skip-preload", description = "The objects are there from an earlier run.")
  boolean skipPreload;

  @Option(
      names = "--preloaded",
      paramLabel = "N",
      description = "An earlier run had N objects; create only the rest.")
  long preloaded;

  @Option(names = "--save", paramLabel = "F", description = "Keep the histograms, for --merge.")
  @Nullable Path save;

  @Option(
      names = "--merge",
      arity = "1..*",
      paramLabel = "F",
      description = "Offer no load; report the sum of files made by --save.")
  List<Path> merge = new ArrayList<>();

  @Mixin HostOption host;
  @Mixin Output out;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    if (imports) {
      Workload workload = workload();
      Import.Tally tally =
          Population.load(workload, regions(workload), part(), entrance(), out::progress);
      out.print(
          tally,
          () ->
              "%d created, %d were there already, %d differ; --read-back checks them"
                  .formatted(tally.created(), tally.identical(), tally.kept()));
      return tally.kept() == 0 ? 0 : CommandFailure.REFUSED;
    }
    Results results = merge.isEmpty() ? run() : merged();
    if (save != null) {
      results.write(save);
    }
    Report report = Report.of(results);
    String otherwise = readBack ? "Every object is there." : "The objects are loaded.";
    out.print(report, () -> offersLoad() ? report.describe() : otherwise);
    boolean served = !offersLoad() || report.total().granted() > 0;
    return served && report.wrongAnswers().isEmpty() ? 0 : CommandFailure.REFUSED;
  }

  private boolean offersLoad() {
    return !preloadOnly && !readBack;
  }

  private void checkOptions() {
    require(threads >= 1 && threads <= MAX_THREADS, "--threads must be from 1 to " + MAX_THREADS);
    require(sample >= 1, "--sample must be 1 or more");
    require(!(preloadOnly && skipPreload), "--preload-only and --skip-preload leave nothing to do");
    require(
        !readBack || !(preloadOnly || skipPreload || preloaded != 0 || !merge.isEmpty()),
        "--read-back goes with no option about preloading, nor with --merge");
    require(merge.isEmpty() || file == null, "--merge offers no load, so it takes no workload");
    require(
        !imports
            || !(readBack
                || skipPreload
                || preloaded != 0
                || history != null
                || save != null
                || !merge.isEmpty()),
        "--import only creates the objects; run the load afterwards, with --skip-preload");
    requireWritable(save);
    requireWritable(history);
  }

  private Results merged() {
    Results sum = Results.empty();
    merge.stream().distinct().forEach(path -> Results.read(path).clusters().forEach(sum::add));
    require(
        sum.clusters().keySet().containsAll(clusters),
        "--clusters must be among " + sum.clusters().keySet());
    sum.clusters().keySet().removeIf(name -> !clusters.isEmpty() && !clusters.contains(name));
    return sum;
  }

  private Results run() throws IOException, InterruptedException {
    Workload workload = workload();
    require(
        preloaded >= 0 && preloaded <= workload.objects,
        "--preloaded must be from 0 to the workload's " + workload.objects + " objects");
    Stripe process = part();
    int stripes = process.count() * threads;
    List<Region> regions = regions(workload);
    for (Region region : regions) {
      require(
          region.size(Region.Pool.HOME, workload) >= stripes,
          "too few objects for " + stripes + " threads in cluster " + region.name());
    }
    SSLContext tls = entrance().tls();
    var drivers = new ArrayList<Driver>();
    try (HistoryWriter writer = history == null ? null : new HistoryWriter(history)) {
      for (int thread = 0; thread < threads; thread++) {
        var stripe = new Stripe(process.number() * threads + thread, stripes);
        drivers.add(
            new Driver(workload, regions, stripe, tls, cluster -> observer(cluster, writer)));
      }
      var run = new Run(workload, drivers, out::progress);
      Results results;
      try {
        run.connect();
        if (offersLoad()) {
          run.requireClasses(workload.classes());
        }
        if (readBack) {
          run.readBack();
        } else if (!skipPreload) {
          run.preload(preloaded);
        }
        if (offersLoad()) {
          run.offer(startAt);
        }
      } finally {
        results = run.finish();
      }
      return results;
    } finally {
      drivers.forEach(Driver::close);
    }
  }

  private Workload workload() {
    return file == null ? Workload.standard() : Workload.read(file);
  }

  private List<Region> regions(Workload workload) {
    return Regions.of(
        workload,
        clusters,
        () -> dir != null ? Regions.inLab(dir) : Regions.through(host.client()));
  }

  private HostClient entrance() {
    if (dir == null) {
      return host.client();
    }
    LabHost first = Lab.open(dir).hosts().getFirst();
    return imports ? first.client() : first.gameServersClient();
  }

  private Stripe part() {
    String usage = "--part is I/N, with I from 1 to N and N at most " + MAX_PARTS + ", such as 2/4";
    require(part.matches("[1-9]\\d{0,5}/[1-9]\\d{0,5}"), usage);
    int number = Integer.parseInt(part.substring(0, part.indexOf('/')));
    int count = Integer.parseInt(part.substring(part.indexOf('/') + 1));
    require(number <= count && count <= MAX_PARTS, usage);
    return new Stripe(number - 1, count);
  }

  private Observer observer(String cluster, @Nullable HistoryWriter writer) {
    return writer == null
        ? Observer.NONE
        : new Recorder(
            cluster,
            System::nanoTime,
            writer::micros,
            object -> Ids.hash(object) % sample == 0,
            writer::record);
  }

  /** Before the run, so that an hour's figures are not lost to a slip in a path. */
  private static void requireWritable(@Nullable Path path) {
    if (path != null) {
      Path folder = path.toAbsolutePath().getParent();
      require(
          folder != null && Files.isWritable(folder) && !Files.isDirectory(path),
          path + " cannot be written; name a file in a folder that exists");
    }
  }

  private static void require(boolean condition, String otherwise) {
    if (!condition) {
      throw CommandFailure.badInput(otherwise);
    }
  }
}
