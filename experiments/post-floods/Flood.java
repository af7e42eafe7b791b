import static java.nio.charset.StandardCharsets.UTF_8;

import io.tenure.client.Claim;
import io.tenure.client.Owned;
import io.tenure.client.Options;
import io.tenure.client.Save;
import io.tenure.client.Tenure;
import io.tenure.client.TenureException;
import io.tenure.protocol.tls.CertificateFile;
import io.tenure.protocol.wire.ErrorCode;
import io.tenure.protocol.wire.Letter;

/** Arguments: the hosts, a folder with shop.pem, other.pem and twin.pem, and posts a second. */
void main(String[] args) throws Exception {
  for (String rate : List.of(args).subList(2, args.length)) {
    try (var shop = connect(args, "shop");
        var other = connect(args, "other");
        var twin = connect(args, "twin");
        var receiver = other.activate("inventory", "at-" + rate, Claim.FAIL.orCreate())) {
      flood(shop, other, twin, receiver, Integer.parseInt(rate));
    }
  }
}

Tenure connect(String[] args, String name) throws IOException {
  var file = CertificateFile.open(Path.of(args[1], name + ".pem"));
  return Tenure.connect(Options.of(List.of(args[0].split(","))), file.context());
}

void flood(Tenure shop, Tenure other, Tenure twin, Owned receiver, int rate)
    throws InterruptedException {
  var orders = new ConcurrentSkipListMap<String, Integer>();
  var delayed = new ConcurrentSkipListMap<String, Integer>();
  var repeats = new ConcurrentSkipListMap<String, Integer>();
  var over = new AtomicBoolean();
  Thread owner = Thread.ofPlatform().start(() -> consume(receiver, over));
  String to = receiver.id();
  Instant began = Instant.now();
  IntFunction<Instant> timeOf = order -> began.plusMillis(order * 1000L / rate);
  try (var calls = Executors.newVirtualThreadPerTaskExecutor()) {
    for (int order = 0; order < 30 * rate; order++) {
      Instant at = timeOf.apply(order);
      String key = "order-" + order;
      Thread.sleep(Duration.between(Instant.now(), at));
      calls.execute(() -> settle(shop, to, key, at, orders));
      if (order % (rate / 10) == 0) {
        calls.execute(() -> settle(other, to, "other-" + key, at.minusSeconds(10), delayed));
      }
    }
  }
  long seconds = Duration.between(began, Instant.now()).toSeconds();
  for (int order = 0; order < 100; order++) {
    settle(twin, to, "order-" + order, timeOf.apply(order), repeats);
  }
  over.set(true);
  owner.join();
  IO.println(
      "%d a second: orders %s in %d s, delayed %s, repeats %s"
          .formatted(rate, orders, seconds, delayed, repeats));
}

/** Repeats as the manual says, and also while the inbox is full. Counts the last answer. */
void settle(Tenure poster, String to, String key, Instant at, Map<String, Integer> answers) {
  while (true) {
    try {
      boolean isNew = poster.post("inventory", to, key, at, key.getBytes(UTF_8));
      answers.merge(isNew ? "new" : "repeat", 1, Integer::sum);
      return;
    } catch (TenureException failure) {
      if (failure.code() != ErrorCode.UNKNOWN && failure.code() != ErrorCode.FULL) {
        answers.merge(failure.code().name(), 1, Integer::sum);
        return;
      }
      LockSupport.parkNanos(100_000_000);
    }
  }
}

void consume(Owned receiver, AtomicBoolean over) {
  while (!over.get()) {
    Save save = receiver.saving(new byte[0]);
    for (Letter letter : receiver.inbox()) {
      save = save.consume(letter);
    }
    save.write();
    LockSupport.parkNanos(50_000_000);
  }
}
