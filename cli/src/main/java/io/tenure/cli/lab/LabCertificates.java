package io.tenure.cli.lab;

import io.tenure.cli.CommandFailure;
import io.tenure.cli.certs.Authority;
import io.tenure.cli.certs.SecretFiles;
import io.tenure.protocol.tls.Identity;
import io.tenure.protocol.tls.Identity.Kind;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** A lab's {@code certs} folder. What it already holds is kept, so a lab can start again. */
final class LabCertificates {
  private static final Duration LIFE = Duration.ofDays(3650);
  private static final Identity GAME_SERVER = new Identity(Kind.GAME_SERVER, "lab");

  private final Path folder;
  private final Authority authority;

  LabCertificates(Path folder, boolean severalMachines) {
    this.folder = folder;
    if (severalMachines && !Authority.isIn(folder)) {
      throw CommandFailure.badInput(
          "the machines of a lab with TLS need one authority; make it with `tenure certs authority`"
              + " and copy its folder to "
              + folder
              + " on each");
    }
    authority = Authority.isIn(folder) ? Authority.open(folder) : Authority.create(folder, LIFE);
    file(GAME_SERVER, List.of());
  }

  static Path gameServerBeside(Path operator) {
    return operator.resolveSibling(Authority.fileName(GAME_SERVER));
  }

  Path operator() {
    return file(new Identity(Kind.OPERATOR, "lab"), List.of());
  }

  Path host(Slot slot, String machine) {
    var holder = new Identity(Kind.HOST, slot.cluster() + "/" + slot.name());
    return file(holder, List.of(machine, "localhost"));
  }

  private Path file(Identity holder, List<String> addresses) {
    Path file = folder.resolve(Authority.fileName(holder));
    if (!Files.exists(file)) {
      SecretFiles.create(file, authority.issue(holder, addresses, Instant.now().plus(LIFE)));
    }
    return file;
  }
}
