package io.tenure.cli.conformance;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.ObjectName;
import io.tenure.client.Options;
import io.tenure.client.Owned;
import io.tenure.client.Save;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Updated;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Puts the Java client under the conformance suite, by the line protocol of docs/wire.md. */
public final class JavaAdapter {
  private static final Map<String, Claim> CLAIMS =
      Map.of("fail", Claim.FAIL, "wait", Claim.WAIT, "take", Claim.TAKE);

  private final Tenure tenure;
  private final Map<String, Owned> held = new HashMap<>();
  private final Set<Owned> wanted = ConcurrentHashMap.newKeySet();
  private final Set<Owned> mailed = ConcurrentHashMap.newKeySet();
  private int blamed;

  private JavaAdapter(Tenure tenure) {
    this.tenure = tenure;
  }

  public static void main(String[] args) throws IOException {
    var timeout = Duration.ofSeconds(Long.parseLong(args[0]));
    var options = Options.of(List.of(args).subList(1, args.length)).withTimeout(timeout);
    String group = System.getenv("ADAPTER_GROUP");
    var out = new PrintStream(System.out, true, UTF_8);
    try (var tenure = connect(group == null ? options : options.withGroup(group))) {
      var adapter = new JavaAdapter(tenure);
      new BufferedReader(new InputStreamReader(System.in, UTF_8))
          .lines()
          .forEach(line -> out.println(adapter.answer(List.of(line.split(" ", -1)))));
    }
  }

  private static Tenure connect(Options options) throws IOException {
    String file = System.getenv("ADAPTER_TLS");
    return file == null
        ? Tenure.connect(options)
        : Tenure.connect(options, CertificateFile.open(Path.of(file)).context());
  }

  private String answer(List<String> words) {
    try {
      return ("ok " + obey(words)).strip();
    } catch (TenureException failed) {
      blamed = failed.failure().getPart();
      return "error " + failed.code();
    }
  }

  private String obey(List<String> words) {
    Owned object = held.get(words.get(1));
    return switch (words.getFirst()) {
      case "activate" -> {
        Claim claim = CLAIMS.get(words.get(3));
        claim = words.size() > 4 ? claim.orCreate() : claim;
        Owned granted = keep(tenure.activate(words.get(1), words.get(2), claim));
        yield granted.version() + " " + new String(granted.state(), UTF_8);
      }
      case "activate-together" -> {
        ObjectName[] names =
            IntStream.range(1, words.size() / 2)
                .mapToObj(i -> new ObjectName(words.get(2 * i), words.get(2 * i + 1)))
                .toArray(ObjectName[]::new);
        yield tenure.activateTogether(CLAIMS.get(words.get(1)), names).all().stream()
            .map(granted -> Long.toString(keep(granted).version()))
            .collect(Collectors.joining(" "));
      }
      case "blamed" -> Integer.toString(blamed);
      case "prefetch" -> Boolean.toString(tenure.prefetch(words.get(1), words.get(2), true));
      case "mint" ->
          keep(switch (words.size()) {
                case 2 -> tenure.mint(words.get(1));
                case 3 -> tenure.mint(words.get(1), bytes(words, 2));
                default -> tenure.mint(words.get(1), bytes(words, 2), time(words, 3));
              })
              .id();
      case "write-due" ->
          Long.toString(object.saving(bytes(words, 2)).dueAt(time(words, 3)).write().getVersion());
      case "due" -> Long.toString(object.dueAt().orElse(Tenure.NOT_DUE).toEpochMilli());
      case "look-due" -> Long.toString(tenure.look(words.get(1), words.get(2)).getDueAtMs());
      case "claim-due" ->
          tenure
              .claimDue(words.get(1), Duration.ofMillis(Long.parseLong(words.get(2))))
              .map(granted -> keep(granted).id())
              .orElse("");
      case "write" -> Long.toString(object.write(words.get(2).getBytes(UTF_8)).getVersion());
      case "write-and-release" ->
          Long.toString(object.writeAndRelease(words.get(2).getBytes(UTF_8)).getVersion());
      case "read" -> new String(object.read(), UTF_8);
      case "release" -> {
        object.release();
        yield "";
      }
      case "delete" -> {
        object.delete();
        yield "";
      }
      case "status" -> !object.isOwned() ? "gone" : wanted.contains(object) ? "wanted" : "owned";
      case "send" ->
          Long.toString(
              object
                  .saving(bytes(words, 2))
                  .send(words.get(3), words.get(4), bytes(words, 5))
                  .write()
                  .getVersion());
      case "mail" -> Boolean.toString(mailed.contains(object));
      case "inbox" ->
          String.join(
              " ", object.inbox().stream().map(letter -> letter.getBody().toStringUtf8()).toList());
      case "consume" -> {
        Save save = object.saving(bytes(words, 2));
        object.inbox().forEach(save::consume);
        yield Long.toString(save.write().getVersion());
      }
      case "write-all" -> {
        Save other = held.get(words.get(3)).saving(bytes(words, 4));
        tenure.writeAll(
            object.saving(bytes(words, 2)), words.size() > 5 ? other.dueAt(time(words, 5)) : other);
        yield "";
      }
      case "post" ->
          tenure.post(words.get(1), words.get(2), words.get(3), time(words, 4), bytes(words, 5))
              ? "new"
              : "repeat";
      case "look" -> {
        Contents seen = tenure.look(words.get(1), words.get(2));
        yield seen.getVersion() + " " + seen.getState().toStringUtf8();
      }
      case "tag" -> tenure.look(words.get(1), words.get(2)).getTag();
      case "update" ->
          shown(
              words.size() > 5
                  ? tenure.update(
                      words.get(1), words.get(2), words.get(3), bytes(words, 4), time(words, 5))
                  : tenure.update(words.get(1), words.get(2), words.get(3), bytes(words, 4)));
      case "add" ->
          shown(tenure.update(words.get(1), words.get(2), sum -> plus(sum, words.get(3))));
      default -> throw new IllegalArgumentException("no such command: " + words);
    };
  }

  private static String shown(Updated made) {
    return made.getVersion() + " " + made.getTag();
  }

  private static byte[] plus(byte[] sum, String amount) {
    return Long.toString(Long.parseLong(new String(sum, UTF_8)) + Long.parseLong(amount))
        .getBytes(UTF_8);
  }

  private static byte[] bytes(List<String> words, int index) {
    return words.get(index).getBytes(UTF_8);
  }

  private static Instant time(List<String> words, int index) {
    return Instant.ofEpochMilli(Long.parseLong(words.get(index)));
  }

  private Owned keep(Owned granted) {
    held.put(granted.id(), granted);
    return granted.onWanted(() -> wanted.add(granted)).onMail(() -> mailed.add(granted));
  }
}
