package io.tenure.host.tls;

import io.tenure.core.Node;
import io.tenure.core.config.ChangeRequest;
import io.tenure.core.config.change.ConfigChange;
import io.tenure.core.port.Address;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Messenger;
import io.tenure.core.rpc.Refusal;
import io.tenure.core.wire.CertificateInquiry;
import io.tenure.core.wire.CertificateNames;
import io.tenure.host.http.Role;
import io.tenure.host.http.Router;
import io.tenure.host.status.AllClusters;
import io.tenure.host.status.Reporter;
import io.tenure.host.status.Status;
import io.tenure.protocol.wire.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends the time in which a group that was founded before 0.5.0 accepts hosts' certificates that are
 * bound to no name. The configuration says so, for good, once no host has one.
 */
public final class Binding {
  private static final long ASK_NANOS = TimeUnit.SECONDS.toNanos(5);

  /**
   * The body of {@code POST /v1/certificates/bind}.
   *
   * @param force goes on though some hosts do not answer
   */
  public record Order(@Nullable Boolean force) {}

  /**
   * A host, as {@code cluster/name}, and the addresses in its certificate.
   *
   * @param certificate in PEM; null or empty if a host is older than 0.5.1
   */
  public record Unbound(String host, List<String> addresses, @Nullable String certificate) {}

  /**
   * The answer.
   *
   * @param done whether the group refuses unbound certificates by now
   * @param silent hosts and whole clusters
   */
  public record Survey(boolean done, List<Unbound> unbound, List<String> silent) {}

  private final Node node;

  private Binding(Node node) {
    this.node = node;
  }

  /** After the other routes, and before the node starts. */
  public static void enforce(Node node, TlsGuard guard, Router router) {
    Runnable follow =
        () -> guard.refuseUnbound(node.group().configuration().getBoundCertificates());
    follow.run();
    node.group().onChange(follow);
    node.messenger()
        .serve(
            CertificateInquiry.class,
            Messenger.Scope.GROUP,
            (_, _) ->
                Async.of(
                    CertificateNames.newBuilder()
                        .setBound(!guard.isUnbound())
                        .setCertificate(guard.isUnbound() ? guard.certificate().text() : "")
                        .addAllAddresses(guard.names().addresses())
                        .build()));
    router.precede(
        "/v1/cluster/init",
        () -> {
          if (guard.isUnbound()) {
            throw new Refusal(ErrorCode.INVALID, "this host's certificate " + HostNames.UNBOUND);
          }
        });
  }

  public static void addRoute(Router router, Node node, Reporter reporter) {
    var binding = new Binding(node);
    router
        .post(
            "/v1/certificates/bind",
            Role.OPERATOR,
            Order.class,
            (call, order) ->
                reporter
                    .status()
                    .then(status -> reporter.allClusters().then(all -> binding.survey(all, status)))
                    .then(
                        found ->
                            binding.end(
                                found, Boolean.TRUE.equals(order.force()), call.principal())))
        .describe(
            "bindCertificates", Survey.class, "Refuses unbound certificates, once no host has one");
  }

  private Async<Survey> survey(AllClusters all, Status status) {
    var found =
        new Survey(
            node.group().configuration().getBoundCertificates(),
            new ArrayList<>(),
            new ArrayList<>());
    if (found.done()) {
      return Async.of(found);
    }
    var answers = new ArrayList<Async<Boolean>>();
    for (AllClusters.Entry cluster : all.clusters()) {
      if (cluster.hosts().isEmpty() && isNeeded(cluster, status)) {
        found.silent().add(cluster.name());
      }
      for (var member : cluster.hosts()) {
        String host = cluster.name() + "/" + member.name();
        answers.add(
            node.messenger()
                .call(
                    new Address(member.address(), host),
                    CertificateInquiry.getDefaultInstance(),
                    CertificateNames.class,
                    ASK_NANOS)
                .handle(
                    names ->
                        Async.of(
                            names.getBound()
                                || found
                                    .unbound()
                                    .add(
                                        new Unbound(
                                            host,
                                            names.getAddressesList(),
                                            names.getCertificate()))),
                    _ -> Async.of(found.silent().add(host))));
      }
    }
    return Async.all(answers).map(_ -> found);
  }

  /** A spare must be able to join, and a retired cluster to return while it has objects. */
  private static boolean isNeeded(AllClusters.Entry cluster, Status status) {
    return cluster.leftIn() == 0
        || (!status.safeToSwitchOff().contains(cluster.name())
            && status.clusters().stream()
                .anyMatch(
                    shown ->
                        shown.name().equals(cluster.name()) && shown.state().equals("retired")));
  }

  private Async<Survey> end(Survey found, boolean force, String author) {
    if (found.done() || !found.unbound().isEmpty() || !(force || found.silent().isEmpty())) {
      return Async.of(found);
    }
    return node.group()
        .operator()
        .change(new ChangeRequest(new ConfigChange.BindCertificates(), null, "", author, false))
        .map(_ -> new Survey(true, List.of(), found.silent()));
  }
}
