package io.tenure.host;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.tenure.core.Node;
import io.tenure.core.controller.UnfitHost;
import io.tenure.core.gateway.Gateway;
import io.tenure.core.gateway.Origins;
import io.tenure.core.port.Address;
import io.tenure.core.port.Peer;
import io.tenure.core.port.Ports;
import io.tenure.core.port.Release;
import io.tenure.core.port.Side;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Done;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.work.Memory;
import io.tenure.host.api.ObjectRoutes;
import io.tenure.host.api.PartyRoutes;
import io.tenure.host.api.SessionRoutes;
import io.tenure.host.api.TopRoutes;
import io.tenure.host.api.TransferRoutes;
import io.tenure.host.disk.FolderDisk;
import io.tenure.host.http.Handlers;
import io.tenure.host.http.HttpConnection;
import io.tenure.host.http.OpenApi;
import io.tenure.host.http.Role;
import io.tenure.host.http.RouteSet;
import io.tenure.host.http.Router;
import io.tenure.host.lab.LabFaults;
import io.tenure.host.log.HostLog;
import io.tenure.host.monitor.ClusterTop;
import io.tenure.host.monitor.Monitor;
import io.tenure.host.monitor.Spotlight;
import io.tenure.host.net.ClientListener;
import io.tenure.host.net.Endpoints;
import io.tenure.host.net.Entrance;
import io.tenure.host.net.Guard;
import io.tenure.host.net.Listener;
import io.tenure.host.net.Loop;
import io.tenure.host.net.ProtocolDetector;
import io.tenure.host.net.TcpNetwork;
import io.tenure.host.status.HttpAddresses;
import io.tenure.host.tls.Binding;
import io.tenure.host.tls.CertificateWatch;
import io.tenure.host.tls.LimitedGateway;
import io.tenure.host.tls.LoggedGateway;
import io.tenure.host.tls.TlsGuard;
import io.tenure.protocol.tls.CertificateFile;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Objects;
import java.util.ServiceLoader;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A real host: the core on a socket, a data folder and a clock. Everything acknowledged is already
 * on disk, so it may end at any moment; {@link #handOver} first only spares its clients a failover.
 */
public final class Host implements AutoCloseable {
  /**
   * The exit status of a host that met a bug or a failed disk, or has the wrong release or heap.
   */
  public static final int CRASHED = 70;

  /** With fewer, a second loop would only add wake-ups to the same processors' work. */
  private static final int PROCESSORS_FOR_TWO_LOOPS = 3;

  private static final int LONGEST_HANDOVER_SECONDS = 20;

  private static final Logger log = LoggerFactory.getLogger(Host.class);

  private final HostSpec spec;
  private final Loop control;
  private final Loop loop;
  private final Loop clients;

  /** Apart even on a small machine, since one large body takes it for milliseconds. */
  private final Loop http;

  /** Accepts connections, so that a crowd's handshakes hold up neither calls nor leases. */
  private final Loop door;

  private final ScheduledExecutorService chores =
      Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("certificate", true));
  private final Counters counters = new Counters();
  private final Guard guard;
  private final FolderDisk disk;
  private final FolderDisk controlsDisk;
  private final Listener listener;
  private final Listener httpListener;
  private final Address address;
  // Used on control's thread only.
  private @Nullable Node running;

  private volatile boolean closing;

  private Host(HostSpec spec, Consumer<Throwable> report) throws IOException {
    // The loops close in turn, and Netty refuses work for the connections of those that have.
    Consumer<Throwable> onBug =
        cause -> {
          if (!(closing && cause instanceof RejectedExecutionException)) {
            report.accept(cause);
          }
        };
    control = new Loop("control", onBug).openToQuestions();
    loop = new Loop(onBug);
    door = new Loop("door", onBug);
    boolean roomy = Runtime.getRuntime().availableProcessors() >= PROCESSORS_FOR_TWO_LOOPS;
    clients = roomy ? loop.feeder("clients") : loop;
    http = new Loop("http", onBug);
    this.spec = spec;
    HostLog.countDropsWith(counters);
    guard = spec.tls() == null ? Guard.NONE : secure(spec.tls());
    listener = new Listener(door, spec.listen(), counters);
    httpListener = new Listener(http, spec.http(), counters);
    address =
        Objects.requireNonNullElseGet(spec.advertise(), () -> dialable(spec.listen(), listener));
    disk = FolderDisk.open(spec.data(), spec.quotaBytes(), loop);
    controlsDisk = disk.forThread(control);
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
    var wired = new CompletableFuture<Done>();
    var waiting = new CompletableFuture<Done>();
    // The shard loop stands still while control's thread builds the parts of both.
    host.loop.execute(
        () -> {
          host.loop.letClockRun();
          waiting.complete(Done.DONE);
          wired.join();
        });
    waiting.join();
    host.control.execute(
        () -> {
          try {
            host.control.letClockRun();
            host.wire();
            outcome.complete(host);
          } catch (Refusal unfit) {
            outcome.completeExceptionally(unfit);
          } finally {
            wired.complete(Done.DONE);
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
    control.execute(
        () ->
            Objects.requireNonNull(running)
                .shards()
                .handOver()
                .always(() -> over.complete(Done.DONE)));
    // In case control's thread is stuck.
    over.completeOnTimeout(Done.DONE, LONGEST_HANDOVER_SECONDS, TimeUnit.SECONDS).join();
  }

  /** Frees the ports and the folder, as abruptly as a crash. */
  @Override
  public void close() throws IOException {
    closing = true;
    chores.shutdownNow();
    http.close();
    door.close();
    clients.close();
    control.close();
    loop.close();
    controlsDisk.close();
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
    CertificateFile file =
        CertificateWatch.open(certificate, spec.cluster() + "/" + spec.name(), advertised);
    var tls = new TlsGuard(file, counters, Runtime.getRuntime().availableProcessors());
    new CertificateWatch(file, tls).start(chores);
    return tls;
  }

  private void wire() {
    var entropy = new SecureRandom();
    var self =
        new Peer(spec.cluster(), spec.name(), entropy.nextLong(1, Long.MAX_VALUE), address());
    var router = new Router();
    var tcp = new TcpNetwork(loop, Side.SHARDS, self, guard, counters);
    var controlsTcp = new TcpNetwork(control, Side.CONTROL, self, guard, counters);
    tcp.pairWith(controlsTcp);
    if (clients != loop) {
      tcp.useSender();
    }
    var lab = new LabFaults(spec.lab(), self, List.of(control, loop, clients), router);
    // The heap's limit is the one sign of how much memory this host may count on.
    long heap = Runtime.getRuntime().maxMemory();
    var spotlight = new Spotlight(self, loop, counters);
    var ofShards =
        new Ports(
            self,
            Release.CURRENT,
            loop,
            lab.afflict(loop, tcp),
            lab.afflict(loop, disk),
            heap,
            new SplittableRandom(entropy.nextLong()),
            spotlight,
            null);
    var ports =
        new Ports(
            self,
            Release.CURRENT,
            control,
            lab.afflict(control, controlsTcp),
            lab.afflict(control, controlsDisk),
            heap,
            new SplittableRandom(entropy.nextLong()),
            counters,
            () -> ofShards);
    var node = new Node(ports, spec.settings(), spec.tags(), spec.join());
    if (spec.group() != null) {
      node.messenger().nameGroup(spec.group());
    } else if (spec.needsGroup()) {
      node.messenger().namedGroup().require();
    }

    Function<Side, Gateway> gateways =
        Monitor.watch(node, spotlight, guard, router, control, counters::snapshot)
            .andThen(
                metered ->
                    guard.encrypts() ? new LimitedGateway(new LoggedGateway(metered)) : metered);
    Gateway gateway = lab.afflict(loop, gateways.apply(Side.SHARDS));
    Gateway sessions = lab.afflict(control, gateways.apply(Side.CONTROL));
    new SessionRoutes().addTo(router, sessions, new Origins(node.group()::view));
    new ObjectRoutes().addTo(router.on(Side.SHARDS), gateway);
    new TransferRoutes().addTo(router.on(Side.SHARDS), gateway);
    new PartyRoutes(node.work().memory()).addTo(router.on(Side.SHARDS), gateway);
    new TopRoutes(new ClusterTop(node, spotlight)).addTo(router);
    ServiceLoader.load(RouteSet.class)
        .forEach(routes -> routes.addTo(router.on(routes.side()), node));
    if (guard instanceof TlsGuard tls) {
      Binding.enforce(node, tls, router);
    }
    OpenApi.serve(router, control);
    HttpAddresses.serve(node, router, advertisedHttpUrl());
    router.get("/v1/counters", Role.OPERATOR, _ -> Async.of(counters.snapshot()));

    if (spec.lab() != null && spec.lab().frozenDiskReadings()) {
      node.controller().freezeDiskReading();
    }
    loop.every(TimeUnit.SECONDS.toNanos(1), () -> disk.remap(heap));
    running = node.start();
    // Control's only large answers are operators' listings.
    var controlsMemory = new Memory(counters, heap / 4);
    ProtocolDetector.serve(
        listener,
        door,
        guard,
        side -> side == Side.SHARDS ? tcp : controlsTcp,
        new ClientListener(
            clients,
            guard,
            new Entrance(clients, loop, gateway, node.work().memory()),
            new Entrance(clients, control, sessions, controlsMemory)));
    serveHttp(node, router, controlsMemory);
  }

  private void serveHttp(Node node, Router router, Memory controlsMemory) {
    var ofShards = new Handlers(loop, http, node.work().memory(), node.loop().control()::confirm);
    var ofControl = new Handlers(control, http, controlsMemory, node.group()::confirm);
    Function<Side, Handlers> handlers = side -> side == Side.SHARDS ? ofShards : ofControl;
    httpListener.accept(
        connection -> HttpConnection.setUp(http, router, guard, handlers, connection));
  }

  private static void crash(Throwable cause) {
    try {
      if (cause instanceof UnfitHost) {
        log.error("{}", cause.getMessage());
      } else {
        log.error("Stopping, as this host can no longer be trusted. Restarting it is safe.", cause);
      }
      HostLog.drain();
    } finally {
      Runtime.getRuntime().halt(CRASHED);
    }
  }
}
