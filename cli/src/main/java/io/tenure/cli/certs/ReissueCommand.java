package io.tenure.cli.certs;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.HostOption;
import io.tenure.cli.Output;
import io.tenure.host.tls.Binding;
import io.tenure.host.tls.HostNames;
import io.tenure.protocol.tls.Identity;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code tenure certs reissue}. */
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
@Command(
    name = "reissue",
    description =
        "Make a bound certificate for each host that lacks one. Once all have theirs, have the"
            + " group refuse any other, and revoke the old ones.")
final class ReissueCommand implements Runnable {
  @Mixin CertsCommand.Folder folder;
  @Mixin HostOption host;
  @Mixin Output output;

  @Option(names = "--force", description = "Go on though some hosts do not answer.")
  boolean force;

  @Override
  public void run() {
    var client = host.client();
    if (client.tls() == null) {
      throw CommandFailure.badInput("this is for a group with TLS; give --tls an operator's file");
    }
    Binding.Survey found =
        client.post("/v1/certificates/bind", new Binding.Order(force), Binding.Survey.class);
    var replaced = new Replaced(folder.path);
    if (found.done()) {
      Path revocations = replaced.revokeAll();
      output.print(
          found, () -> "The group accepts only certificates that are bound to their hosts.");
      if (revocations != null) {
        output.progress(
            "Clients, and hosts with an empty folder, accept the old ones until you append "
                + revocations
                + " to their files. Those made from now on have it");
      }
      return;
    }
    if (found.unbound().isEmpty()) {
      throw CommandFailure.refused(
          String.join(", ", found.silent())
              + " gave no answer. Start or upgrade them, and run this again. With --force, any of"
              + " them that has an unbound certificate is shut out until it gets a new one");
    }
    boolean ours = Authority.isIn(folder.path);
    if (ours) {
      found.unbound().forEach(each -> replaced.note(each.certificate()));
    }
    List<List<String>> rows =
        found.unbound().stream()
            .sorted(Comparator.comparing(Binding.Unbound::host))
            .map(
                each ->
                    List.of(
                        each.host(),
                        ours ? reissue(each) : "URI:" + HostNames.URI_PREFIX + each.host()))
            .toList();
    output.print(found, () -> Output.table(rows));
    throw CommandFailure.refused(
        (ours
                ? "copy each file over its host's own, which needs no restart"
                : "name the authority's folder with --dir, or have your own authority add those alternative names")
            + ". Then run this again: until then the group accepts unbound certificates");
  }

  /** In a folder apart, since the unbound file may have the same name. */
  private String reissue(Binding.Unbound unbound) {
    Identity holder = CertsCommand.holder(Identity.Kind.HOST, unbound.host());
    Path file = folder.path.resolve("reissued").resolve(unbound.host() + ".pem");
    if (!Files.exists(file)) {
      SecretFiles.create(file, folder.issue(holder, unbound.addresses(), CertsCommand.USUAL_LIFE));
    }
    return file.toString();
  }
}
