package io.tenure.cli.apply;

import static java.util.Objects.requireNonNull;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostClient;
import io.tenure.host.status.Status;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Finds the group that a file's addresses lead to. One host of it is enough, so that a dark cluster
 * stops nothing. But "there is none yet" takes an answer from every address.
 */
record Lookout(GroupFile file, Map<String, HostClient> clients, Waits waits) {
  /** A status waits five seconds for a cluster that has just gone dark. */
  private static final Duration SILENCE = Duration.ofSeconds(15);

  /** The host that is to take the changes, and what it says. Its version is 0 if it has none. */
  record Found(HostClient contact, Status status) {}

  private record Answer(String cluster, @Nullable Status status, @Nullable CommandFailure failure) {
    Status told() {
      return requireNonNull(status);
    }

    boolean serves() {
      return told().problem() == null;
    }
  }

  Found find() {
    var found = new AtomicReference<Found>();
    waits.until(
        () -> {
          List<Answer> answers = askAll();
          List<Answer> told = answers.stream().filter(each -> each.status() != null).toList();
          requireRightHosts(told);
          Answer best =
              told.stream()
                  .max(
                      Comparator.comparingLong((Answer each) -> each.told().version())
                          .thenComparing(Answer::serves))
                  .orElse(null);
          if (best == null || (best.told().version() == 0 && told.size() < answers.size())) {
            return silence(answers);
          }
          found.set(new Found(requireNonNull(clients.get(best.cluster())), best.told()));
          return null;
        });
    return requireNonNull(found.get());
  }

  private List<Answer> askAll() {
    List<CompletableFuture<Answer>> asked =
        clients.keySet().stream()
            .map(name -> CompletableFuture.supplyAsync(() -> ask(name), Thread::startVirtualThread))
            .toList();
    return asked.stream().map(CompletableFuture::join).toList();
  }

  private Answer ask(String cluster) {
    HostClient client = requireNonNull(clients.get(cluster));
    try {
      return new Answer(
          cluster, client.at(client.url(), SILENCE).get("/v1/status", Status.class), null);
    } catch (CommandFailure failure) {
      return new Answer(cluster, null, failure);
    }
  }

  private static String silence(List<Answer> answers) {
    return answers.stream()
        .filter(each -> each.failure() != null)
        .map(
            each -> {
              CommandFailure failure = requireNonNull(each.failure());
              if (!Waits.passes(failure)) {
                throw failure;
              }
              return each.cluster() + ": " + Waits.explain(failure);
            })
        .collect(Collectors.joining("; "));
  }

  private void requireRightHosts(List<Answer> told) {
    String group = file.group();
    String namedBy = "the file's 'group' is";
    for (Answer each : told) {
      Status status = each.told();
      String url = requireNonNull(clients.get(each.cluster())).url();
      if (!status.host().startsWith(each.cluster() + "/")) {
        throw CommandFailure.badInput(
            "the address of %s, %s, leads to host %s; correct its 'http'"
                .formatted(each.cluster(), url, status.host()));
      }
      if (group == null) {
        group = status.group();
        namedBy = each.cluster() + " is in";
      } else if (status.group() != null && !Objects.equals(group, status.group())) {
        throw CommandFailure.badInput(
            "the address of %s, %s, leads to group %s, but %s %s; correct the file"
                .formatted(each.cluster(), url, status.group(), namedBy, group));
      }
    }
  }
}
