import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.Loss;
import io.tenure.client.ObjectName;
import io.tenure.client.Options;
import io.tenure.client.Owned;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.protocol.tls.CertificateFile;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Lends the Java client to {@code blackbox/library.py}, and decides nothing.
 *
 * <p>The arguments are {@code LABEL HOST,HOST… [CERTIFICATE]}. A line in is {@code NUMBER VERB
 * ARGUMENT…}, and a line out is {@code NUMBER OUTCOME VALUE…}, with tabs between. A grant is named
 * by the number of the line that asked for it.
 */
final class GameServer implements AutoCloseable {
  private record Grant(Owned owned, List<Loss> losses) {}

  private final Map<String, Grant> grants = new ConcurrentHashMap<>();
  private final PrintStream out = new PrintStream(System.out, true, UTF_8);
  private final List<Tenure> clients = new CopyOnWriteArrayList<>();
  private final List<String> arguments;

  private GameServer(List<String> arguments) {
    this.arguments = arguments;
  }

  public static void main(String[] args) throws IOException {
    try (var server = new GameServer(List.of(args))) {
      server.addClient();
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .forEach(line -> Thread.startVirtualThread(() -> server.answer(line.split("\t"))));
    }
  }

  static Tenure connect(String label, String hosts, List<String> certificate) throws IOException {
    var options = Options.of(List.of(hosts.split(","))).withLabel(label);
    return certificate.isEmpty()
        ? Tenure.connect(options)
        : Tenure.connect(options, CertificateFile.open(Path.of(certificate.getFirst())).context());
  }

  private void addClient() throws IOException {
    var certificate = arguments.subList(2, arguments.size());
    clients.add(connect(arguments.get(0), arguments.get(1), certificate));
  }

  @Override
  public void close() {
    clients.forEach(Tenure::close);
  }

  private void answer(String[] words) {
    String answer;
    try {
      answer = "OK\t" + obey(words);
    } catch (TenureException refusal) {
      answer = refusal.code() + "\t" + refusal.getMessage();
    } catch (IOException | RuntimeException bug) {
      answer = "EXCEPTION\t" + bug;
    }
    out.println(words[0] + "\t" + answer.replace('\n', ' '));
  }

  private String obey(String[] words) throws IOException {
    var tenure = clients.getLast();
    return switch (words[1]) {
      case "connected" -> "";
      case "add-client" -> {
        addClient();
        yield "";
      }
      case "mint" ->
          keep(
              words[0],
              words.length > 3
                  ? tenure.mint(words[2], Base64.getDecoder().decode(words[3]))
                  : tenure.mint(words[2]));
      case "prefetch" -> String.valueOf(tenure.prefetch(words[2], words[3]));
      case "activate" -> keep(words[0], tenure.activate(words[2], words[3], claim(words, 4)));
      case "together" -> together(tenure, claim(words, 2), Stream.of(words).skip(5).toList());
      case "close" -> {
        close();
        yield "";
      }
      default -> use(grants.get(words[2]), words);
    };
  }

  private static Claim claim(String[] words, int at) {
    var claim = Map.of("fail", Claim.FAIL, "wait", Claim.WAIT, "take", Claim.TAKE).get(words[at]);
    claim = claim.upTo(Duration.ofMillis(Long.parseLong(words[at + 1])));
    return words[at + 2].equals("True") ? claim.orCreate() : claim;
  }

  /** Each member is {@code NUMBER/CLASS/ID}, and its grant is named by that number. */
  private String together(Tenure tenure, Claim claim, List<String> members) {
    List<String[]> parts = members.stream().map(member -> member.split("/", 3)).toList();
    ObjectName[] names =
        parts.stream().map(part -> new ObjectName(part[1], part[2])).toArray(ObjectName[]::new);
    List<Owned> all = tenure.activateTogether(claim, names).all();
    return IntStream.range(0, all.size())
        .mapToObj(at -> keep(parts.get(at)[0], all.get(at)))
        .collect(Collectors.joining("\t"));
  }

  private String keep(String number, Owned owned) {
    var grant = new Grant(owned, new CopyOnWriteArrayList<>());
    owned.onLost(grant.losses()::add);
    grants.put(number, grant);
    return show(owned, owned.state());
  }

  private static String use(Grant grant, String[] words) {
    var owned = grant.owned();
    byte[] read = null;
    switch (words[1]) {
      case "glance" -> {
        var losses = grant.losses().stream().map(Loss::name).collect(Collectors.joining(","));
        return owned.isOwned() + "\t" + losses;
      }
      case "write" -> owned.write(Base64.getDecoder().decode(words[3]));
      case "write-and-release" -> owned.writeAndRelease(Base64.getDecoder().decode(words[3]));
      case "read" -> read = owned.read();
      case "release" -> owned.release();
      case "delete" -> owned.delete();
      default -> throw new IllegalArgumentException("no such verb: " + words[1]);
    }
    return show(owned, read == null ? owned.state() : read);
  }

  private static String show(Owned owned, byte[] state) {
    var encoded = Base64.getEncoder().encodeToString(state);
    return "%s/%s\t%d\t%d\t%s"
        .formatted(owned.className(), owned.id(), owned.epoch(), owned.version(), encoded);
  }
}
