package io.tenure.cli.host;

import static java.util.Objects.requireNonNullElse;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.Subcommand;
import io.tenure.cli.file.Size;
import io.tenure.cli.file.StrictFile;
import io.tenure.core.Settings;
import io.tenure.core.port.Address;
import io.tenure.host.Host;
import io.tenure.host.HostSpec;
import io.tenure.host.LoopCount;
import io.tenure.host.log.HostLog;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs one host until the process is ended. */
@Command(name = "host", description = "Run one host.", sortOptions = false)
public final class HostCommand implements Subcommand, Callable<Integer> {
  /** In the line that a host logs once it answers on both ports. */
  public static final String READY = "is listening on";

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A YAML or JSON file with these options as keys. Options override it.")
  @Nullable Path file;

  @Option(
      names = "--group",
      paramLabel = "ID",
      description = "Its group, as `tenure status` shows it. It then joins no other.")
  @Nullable String group;

  @Option(names = "--cluster", paramLabel = "NAME", description = "The cluster that it belongs to.")
  @Nullable String cluster;

  @Option(names = "--name", paramLabel = "NAME", description = "Its name, unique in the cluster.")
  @Nullable String name;

  @Option(names = "--data", paramLabel = "FOLDER", description = "Where it keeps its data.")
  @Nullable Path data;

  @Option(
      names = "--listen",
      paramLabel = "HOST:PORT",
      description = "For other hosts and the Java client. Default: 127.0.0.1:7400.")
  @Nullable String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "Where others reach it. Default: the --listen address.")
  @Nullable String advertise;

  @Option(
      names = "--http",
      paramLabel = "HOST:PORT",
      description = "For the HTTP API. Default: 127.0.0.1:7480.")
  @Nullable String http;

  @Option(
      names = "--join",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "The --listen addresses of a few hosts, of this cluster and of others.")
  @Nullable List<String> join;

  @Option(
      names = "--tag",
      // Only before another K=, so that a value may have commas.
      split = ",\\s*(?=[A-Za-z0-9][A-Za-z0-9._-]*=)",
      splitSynopsisLabel = ",",
      paramLabel = "K=V",
      description = "A tag for rules, such as rack=r1.")
  Map<String, String> tags = new TreeMap<>();

  @Option(names = "--quota", paramLabel = "SIZE", description = "The most disk to use: 200GiB.")
  @Nullable Size quota;

  @Option(
      names = "--loops",
      paramLabel = "N",
      description =
          "Threads that serve shards. A folder that has another number is dealt anew first. Default: the folder's own; for a new one, two thirds of the cores from eight up, and otherwise 1.")
  @Nullable Integer loops;

  @Option(
      names = "--tls",
      paramLabel = "FILE",
      description =
          "Its file from `tenure certs host`, or a folder of tls.crt, tls.key and ca.crt. Every caller then needs a certificate.")
  @Nullable Path tls;

  @Option(
      names = "--insecure",
      description =
          "Listen beyond loopback without TLS, where anyone who connects may do anything.")
  boolean insecure;

  @SuppressWarnings("NullAway.Init") // Set before anything reads it.
  private volatile Host host;

  @Override
  public Integer call() {

    HostSpec spec;
    try {
      HostFile given = file == null ? HostFile.EMPTY : StrictFile.read(file, HostFile.class);
      spec = spec(given);
      LoopCount count = loopCount(given);
      HostLog.install();
      host = Host.start(spec, count);
    } catch (IllegalArgumentException bad) {
      throw CommandFailure.badInput((file == null ? "" : file + ": ") + bad.getMessage());
    } catch (IOException unusable) {
      throw CommandFailure.refused(String.valueOf(unusable.getMessage()));
    }
    LoggerFactory.getLogger(Host.class)
        .info(
            "{}/{} {} {} and {}",
            spec.cluster(),
            spec.name(),
            READY,
            host.address(),
            host.httpUrl());
    HeapSizer.start(host.loops());
    Warming.start();
    var _ = host.metOlderHost().thenRunAsync(() -> restartWithOneLoop(spec));
    // Java runs this at SIGTERM and at Ctrl-C, and ends when it returns.
    var handOver =
        new Thread(
            () -> {
              host.handOver();
              HostLog.drain();
            },
            "hand-over");
    Runtime.getRuntime().addShutdownHook(handOver);
    Long owner = spec.lab() == null ? null : spec.lab().owner();
    if (owner == null) {
      new CompletableFuture<Void>().join();
    } else {
      ProcessHandle.of(owner).ifPresent(process -> process.onExit().join());
      Runtime.getRuntime().removeShutdownHook(handOver);
    }
    return 0;
  }

  private LoopCount loopCount(HostFile given) {
    Integer asked = either(loops, given.loops());
    if (asked != null) {
      return new LoopCount(asked, true);
    }
    // A lab's hosts share their machine, unless they are told which part is theirs.
    boolean shares =
        given.lab() != null
            && ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
                .noneMatch(option -> option.startsWith("-XX:ActiveProcessorCount="));
    Runtime java = Runtime.getRuntime();
    return shares ? LoopCount.ONE : LoopCount.fitting(java.availableProcessors(), java.maxMemory());
  }

  private void restartWithOneLoop(HostSpec spec) {
    LoggerFactory.getLogger(Host.class)
        .warn(
            "Its cluster has a host of 0.4.1, so this one starts again with one loop. Give it --loops once all are upgraded");
    try {
      host.close();
      host = Host.start(spec, new LoopCount(1, true));
    } catch (IOException | RuntimeException failed) {
      Host.crash(failed);
    }
  }

  private HostSpec spec(HostFile given) {
    var allTags = new TreeMap<>(requireNonNullElse(given.tags(), Map.<String, String>of()));
    allTags.putAll(tags);
    String advertised = either(advertise, given.advertise());
    Size limit = either(quota, given.quota());

    return new HostSpec(
        either(group, given.group()),
        required("cluster", either(cluster, given.cluster())),
        required("name", either(name, given.name())),
        required("data", either(data, besideFile(given.data()))),
        new Address(requireNonNullElse(either(listen, given.listen()), "127.0.0.1:7400")),
        advertised == null ? null : new Address(advertised),
        new Address(requireNonNullElse(either(http, given.http()), "127.0.0.1:7480")),
        requireNonNullElse(either(join, given.join()), List.<String>of()).stream()
            .map(Address::new)
            .toList(),
        allTags,
        limit == null ? OptionalLong.empty() : OptionalLong.of(limit.bytes()),
        file == null ? Settings.DEFAULTS : SettingsFile.resolve(given.settings(), file),
        either(tls, besideFile(given.tls())),
        insecure || given.insecure(),
        given.lab());
  }

  private @Nullable Path besideFile(@Nullable String path) {
    return file == null || path == null ? null : file.resolveSibling(path);
  }

  private static <T> @Nullable T either(@Nullable T option, @Nullable T inFile) {
    return option != null ? option : inFile;
  }

  private static <T> T required(String key, @Nullable T value) {
    if (value == null) {
      throw new IllegalArgumentException("a host needs --" + key + ", or " + key + " in its file");
    }
    return value;
  }
}
