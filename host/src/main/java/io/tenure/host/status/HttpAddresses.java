package io.tenure.host.status;

import io.tenure.core.Node;
import io.tenure.core.controller.ClusterController.Member;
import io.tenure.core.layout.AllowedHosts;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.HttpAddress;
import io.tenure.core.wire.HttpInquiry;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Tells an operator where a cluster's hosts serve HTTP, so that an import can use them all. */
public final class HttpAddresses {
  /** One sender cannot keep more busy. */
  private static final int MOST = 64;

  private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(1);

  /**
   * One host.
   *
   * @param process tells it from whatever else answers at that address on the caller's network
   */
  public record Entry(String url, String process) {}

  /** Those of a cluster's hosts that answered. */
  public record Listing(List<Entry> hosts) {}

  private HttpAddresses() {}

  /** Has this host answer for itself, to other hosts and to whoever checks an entry. */
  public static void serve(Node node, Router router, String url) {
    var own =
        HttpAddress.newBuilder()
            .setUrl(url)
            .setIncarnation(node.ports().self().incarnation())
            .build();
    node.messenger().serve(HttpInquiry.class, Messenger.Scope.GROUP, (_, _) -> Async.of(own));
    var allowed = new AllowedHosts(node.configView().views());
    router
        .get(
            "/v1/http-address",
            Role.OPERATOR,
            call -> {
              String className = call.query("class");
              if (className != null) {
                requireAllowed(node, allowed, className);
              }
              return Async.of(entry(own));
            })
        .describe(
            "httpAddress",
            Entry.class,
            "Gives this host's HTTP address, unless the class's rules exclude it",
            "class");
  }

  private static void requireAllowed(Node node, AllowedHosts allowed, String className) {
    int table = node.configView().objectClass(className).getTable();
    String self = node.ports().self().name();
    if (allowed.mayExclude(table)
        && allowed.of(table).stream().noneMatch(host -> host.peer().name().equals(self))) {
      throw new Refusal(
          ErrorCode.RULES_UNMET,
          "%s: its rules exclude %s; send its states through another host"
              .formatted(className, self));
    }
  }

  /** A null cluster is this host's own. Of several of one name, it means the last that joined. */
  public static Async<Listing> of(
      Node node, Status status, @Nullable String cluster, boolean every) {
    if (cluster == null) {
      return of(node, node.controller().status().hosts(), every);
    }
    List<Status.Cluster> named =
        status.clusters().stream().filter(each -> each.name().equals(cluster)).toList();
    List<Member> hosts =
        named.reversed().stream()
            .min(Comparator.comparing(each -> each.state().equals("unjoined")))
            .map(Status.Cluster::hosts)
            .orElse(List.of());
    return of(node, hosts, every);
  }

  static Async<Listing> of(Node node, List<Member> hosts, boolean every) {
    List<Member> up =
        hosts.stream().filter(Member::up).collect(Collectors.toCollection(ArrayList::new));
    // So that several senders between them use every host of a large cluster.
    Collections.shuffle(up, node.ports().random());
    List<Async<Stream<Entry>>> answers =
        up.stream()
            .limit(every ? Long.MAX_VALUE : MOST)
            .map(host -> ask(node, new Address(host.address())))
            .toList();
    return Async.all(answers).map(all -> new Listing(all.stream().flatMap(each -> each).toList()));
  }

  private static Async<Stream<Entry>> ask(Node node, Address host) {
    return node.messenger()
        .call(host, HttpInquiry.getDefaultInstance(), HttpAddress.class, ASK_NANOS)
        .handle(answer -> Async.of(Stream.of(entry(answer))), silent -> Async.of(Stream.empty()));
  }

  private static Entry entry(HttpAddress address) {
    return new Entry(address.getUrl(), Long.toHexString(address.getIncarnation()));
  }
}
