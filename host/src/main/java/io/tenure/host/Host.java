package io.tenure.host;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.core.Node;
import io.tenure.core.controller.WrongRelease;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Origins;
import io.tenure.core.port.Address;
import io.tenure.core.port.Disk;
import io.tenure.core.port.Network;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.host.api.ObjectRoutes;
import io.tenure.host.api.PartyRoutes;
import io.tenure.host.api.SessionRoutes;
import io.tenure.host.api.TransferRoutes;
import io.tenure.host.disk.FolderDisk;
import io.tenure.host.http.Handlers;
import io.tenure.host.http.HttpConnection;
import io.tenure.host.http.OpenApi;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.host.lab.LabNetwork;
import io.tenure.host.lab.Sickness;
import io.tenure.host.monitor.Monitor;
import io.tenure.host.net.ClientListener;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.net.TcpNetwork;
import io.tenure.host.status.HttpAddresses;
import io.tenure.host.tls.CertificateWatch;
import io.tenure.host.tls.LimitedGateway;
import io.tenure.host.tls.TlsGuard;
import io.tenure.protocol.tls.CertificateFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A real host: the core on a socket, a data folder and a clock. Everything acknowledged is already
 * on disk, so it may end at any moment; {@link #handOver} first only spares its clients a failover.
 */
public final class Host implements AutoCloseable {
  /** The exit status of a host that met a bug or a failed disk, or has the wrong release. */
  public static final int CRASHED = 70;

  /** With fewer, a second loop would only add wake-ups to the same processors' work. */
  private static final int PROCESSORS_FOR_TWO_LOOPS = 3;

  private static final int LONGEST_HANDOVER_SECONDS = 20;

  private static final Logger log = LoggerFactory.getLogger(Host.class);

  private final HostSpec spec;
  private final Loop loop;
  private final Loop clients;

  /** Apart even on a small machine, since one large body takes it for milliseconds. */
  private final Loop http;

  private final ScheduledExecutorService chores =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("certificate", true));
  private final Counters counters = new Counters();
  private final Guard guard;
  private final FolderDisk disk;
  private final Listener listener;
  private final Listener httpListener;
  private final Address address;
  // Used on the core's thread only.
  private @Nullable Node running;

  private Host(HostSpec spec, Consumer<Throwable> onBug) throws IOException {
    loop = new Loop(onBug);
    boolean roomy = Runtime.getRuntime().availableProcessors() >= PROCESSORS_FOR_TWO_LOOPS;
    clients = roomy ? loop.feeder("clients") : loop;
    http = new Loop("http", onBug);
    this.spec = spec;
    guard = spec.tls() == null ? Guard.NONE : secure(spec.tls());
    listener = new Listener(loop, spec.listen(), counters);
    httpListener = new Listener(http, spec.http(), counters);
    address =
        Objects.requireNonNullElseGet(spec.advertise(), () -> dialable(spec.listen(), listener));
    disk = FolderDisk.open(spec.data(), spec.quotaBytes(), loop);
  }

  /**
   * Returns once the host answers on both its ports. If it cannot start, the process must exit.
   *
   * @throws IOException if a port or the data folder cannot be used, in words for the operator
   */
  public static Host start(HostSpec spec) throws IOException {
    Listener.growDescriptorTable();
    return start(spec, Host::crash);
  }

  /** For a host that shares its process. It must not be used after {@code onBug} is called. */
  public static Host start(HostSpec spec, Consumer<Throwable> onBug) throws IOException {
    var host = new Host(spec, onBug);
    var outcome = new CompletableFuture<Host>();
    host.loop.execute(
        () -> {
          try {
            host.loop.letClockRun();
            host.wire();
            outcome.complete(host);
          } catch (Refusal unfit) {
            outcome.completeExceptionally(unfit);
          }
        });
    try {
      return outcome.join();
    } catch (CompletionException unfit) {
      throw new IOException(
          spec.data() + ": " + Objects.requireNonNull(unfit.getCause()).getMessage(), unfit);
    }
  }

  public Address address() {
    return address;
  }

  public String httpUrl() {
    return httpUrl(dialable(spec.http(), httpListener));
  }

  /** Has other hosts take this one's work, and returns within seconds whether or not they could. */
  public void handOver() {
    var over = new CompletableFuture<Done>();
    loop.execute(
        () ->
            Objects.requireNonNull(running)
                .shards()
                .handOver()
                .always(() -> over.complete(Done.DONE)));
    // In case the core's thread is stuck.
    over.completeOnTimeout(Done.DONE, LONGEST_HANDOVER_SECONDS, TimeUnit.SECONDS).join();
  }

  /** Frees the ports and the folder, as abruptly as a crash. */
  @Override
  public void close() throws IOException {
    chores.shutdownNow();
    http.close();
    clients.close();
    loop.close();
    disk.close();
  }

  /** A port that is open on every interface is reached where the host's other port is. */
  private String advertisedHttpUrl() {
    InetSocketAddress bound = Endpoints.resolve(httpListener.address());
    return bound.getAddress().isAnyLocalAddress()
        ? httpUrl(Endpoints.join(address, httpListener.address()))
        : httpUrl();
  }

  /** A port's IP address, which {@code ip} rules go by, unless the certificate is for its name. */
  private Address dialable(Address given, Listener port) {
    Address bound = port.address();
    return !guard.isAcceptedAt(bound) && guard.isAcceptedAt(given)
        ? Endpoints.join(given, bound)
        : bound;
  }

  private String httpUrl(Address at) {
    return (guard.encrypts() ? "https://" : "http://") + at;
  }

  private Guard secure(Path certificate) throws IOException {
    Address advertised = Objects.requireNonNullElse(spec.advertise(), spec.listen());
    CertificateFile file = CertificateWatch.open(certificate, advertised);
    var tls = new TlsGuard(file, counters);
    new CertificateWatch(file, tls).start(chores);
    return tls;
  }

  private void wire() {
    var entropy = new SecureRandom();
    var self =
        new Peer(spec.cluster(), spec.name(), entropy.nextLong(1, Long.MAX_VALUE), address());
    var router = new Router();
    var tcp = new TcpNetwork(loop, self, guard, counters);
    Network network = tcp;
    Disk coresDisk = disk;
    UnaryOperator<Gateway> inLab = UnaryOperator.identity();
    if (spec.lab() != null) {
      var sickness = new Sickness(loop, clients, router);
      network =
          new LabNetwork(sickness.afflict(tcp), loop, self, spec.lab()).controlledThrough(router);
      coresDisk = sickness.afflict(disk);
      inLab = sickness::afflict;
    }
    var random = new SplittableRandom(entropy.nextLong());
    // The heap's limit is the one sign of how much memory this host may count on.
    long heap = Runtime.getRuntime().maxMemory();
    var ports = new Ports(self, Release.CURRENT, loop, network, coresDisk, heap, random, counters);
    var node = new Node(ports, spec.settings(), spec.tags(), spec.join());
    if (spec.group() != null) {
      node.messenger().nameGroup(spec.group());
    }

    Gateway metered = inLab.apply(Monitor.watch(node, guard, router, loop, counters::snapshot));
    Gateway gateway = guard.encrypts() ? new LimitedGateway(metered) : metered;
    new SessionRoutes().addTo(router, gateway, new Origins(node.group()::view));
    new ObjectRoutes().addTo(router, gateway);
    new TransferRoutes().addTo(router, gateway);
    new PartyRoutes().addTo(router, gateway);
    ServiceLoader.load(RouteSet.class).forEach(routes -> routes.addTo(router, node));
    OpenApi.serve(router, loop);
    HttpAddresses.serve(node, router, advertisedHttpUrl());
    router.get("/v1/counters", Role.OPERATOR, _ -> Async.of(counters.snapshot()));

    if (spec.lab() != null && spec.lab().frozenDiskReadings()) {
      node.controller().freezeDiskReading();
    }
    loop.every(TimeUnit.SECONDS.toNanos(1), () -> disk.remap(heap));
    running = node.start();
    tcp.serve(listener, new ClientListener(loop, clients, guard, gateway));
    var handlers = new Handlers(loop, http, node.work().memory(), node.group()::confirm);
    httpListener.accept(
        connection -> HttpConnection.setUp(http, router, guard, handlers, connection));
  }

  private static void crash(Throwable cause) {
    try {
      if (cause instanceof WrongRelease) {
        log.error("{}", cause.getMessage());
      } else {
        log.error("Stopping, as this host can no longer be trusted. Restarting it is safe.", cause);
      }
    } finally {
      Runtime.getRuntime().halt(CRASHED);
    }
  }
}
