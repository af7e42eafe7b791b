package io.tenure.client;

import com.google.protobuf.ByteString;
import io.tenure.client.net.EventLoop;
import io.tenure.protocol.wire.Contents;
import io.tenure.protocol.wire.Mint;
import io.tenure.protocol.wire.Updated;
import io.tenure.protocol.wire.Written;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A game server's link to its cluster. One is enough for a process, and any thread may use it.
 *
 * <pre>{@code
 * try (var tenure = Tenure.connect("eu-1:7400", "eu-2:7400", "eu-3:7400");
 *     var inventory = tenure.activate("inventory", playerId)) {
 *   inventory.write(addItem(inventory.state(), sword));
 * }
 * }</pre>
 *
 * <p>Calls fail with {@link TenureException}. Futures complete on the client's own thread, so a
 * stage that blocks or runs long needs an executor.
 */
public final class Tenure implements AutoCloseable {
  /** In place of a due time, this clears it. */
  public static final Instant NOT_DUE = Instant.EPOCH;

  private static final Duration LONGEST_DUE_WAIT = Duration.ofDays(1);

  private final Bridge bridge;
  private final ClientCore core;
  private final Duration timeout;
  private final AtomicBoolean closing = new AtomicBoolean();

  Tenure(Options options, EventLoop loop) {
    timeout = options.timeout();
    bridge = new Bridge(loop);
    core = CompletableFuture.supplyAsync(() -> new ClientCore(loop, options), loop).join();
    loop.onCrash(this::crashed);
  }

  /**
   * Returns once a session is open. The hosts, as {@code host:port}, are any of one cluster. Beyond
   * loopback, {@code TENURE_GROUP} must hold the id of their {@linkplain Options#group group}.
   */
  public static Tenure connect(String... hosts) {
    return connect(Options.of(List.of(hosts)));
  }

  public static Tenure connect(Options options) {
    return new Tenure(options.withRequiredGroup(), new EventLoop(null)).awaitSession();
  }

  /**
   * Over TLS, as with {@code CertificateFile.open(path).context()}. A host's certificate must name
   * the address at which it is reached.
   */
  public static Tenure connect(Options options, SSLContext tls) {
    return new Tenure(options, new EventLoop(Objects.requireNonNull(tls, "tls"))).awaitSession();
  }

  /** Becomes the owner of an object that exists and has no owner. */
  public Owned activate(String className, String id) {
    return activate(className, id, Claim.FAIL);
  }

  public Owned activate(String className, String id, Claim claim) {
    return bridge.await(() -> activateAsync(className, id, claim));
  }

  public CompletableFuture<Owned> activateAsync(String className, String id) {
    return activateAsync(className, id, Claim.FAIL);
  }

  /** If the future is cancelled or timed out, the claim is withdrawn, and any grant released. */
  public CompletableFuture<Owned> activateAsync(String className, String id, Claim claim) {
    Objects.requireNonNull(className, "className");
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(claim, "claim");
    return claimOne(done -> core.activate(className, id, claim, done), Holding::releaseUnwatched);
  }

  /**
   * Becomes the owner of up to 100 objects, of any classes, or of none. Rivals for the same objects
   * neither split them nor deadlock. The claim's patience is for the whole call.
   *
   * <p>On the way an object may be granted and released again, and a creation, move or eviction is
   * not undone. So know a new object by {@code version() == 0}, and not by {@link Owned#created}.
   *
   * @throws TenureException that of the first object to be refused or lost, whose index is the
   *     failure's {@code part}. The others are released
   */
  public OwnedSet activateTogether(Claim claim, ObjectName... names) {
    return bridge.await(() -> activateTogetherAsync(claim, List.of(names)));
  }

  /** If the future is given up, each claim is withdrawn, and what is granted is released. */
  public CompletableFuture<OwnedSet> activateTogetherAsync(Claim claim, List<ObjectName> names) {
    Objects.requireNonNull(claim, "claim");
    List<ObjectName> copy = List.copyOf(names);
    return claim(
        (Callback<List<Holding>> done) -> core.activateTogether(copy, claim, done),
        all -> new OwnedSet(all.stream().map(each -> new Owned(bridge, each)).toList()),
        unclaimed -> unclaimed.forEach(Holding::releaseUnwatched));
  }

  /**
   * Activates objects side by side, so that it takes as long as the slowest. Some may fail, and
   * rivals may end with some each: see {@link #activateTogether}.
   */
  public Party activateAll(String className, Collection<String> ids, Claim claim) {
    return bridge.await(() -> activateAllAsync(className, ids, claim));
  }

  /** If the future is given up, each claim is withdrawn, and what is granted is released. */
  public CompletableFuture<Party> activateAllAsync(
      String className, Collection<String> ids, Claim claim) {
    var claims = new LinkedHashMap<String, CompletableFuture<Owned>>();
    List.copyOf(ids)
        .forEach(id -> claims.computeIfAbsent(id, same -> activateAsync(className, id, claim)));
    var party = new CompletableFuture<Party>();
    var gathered = new AtomicReference<Party>();
    var unused =
        CompletableFuture.allOf(claims.values().toArray(CompletableFuture[]::new))
            .whenComplete(
                (all, someFailed) -> {
                  if (!party.isDone()) {
                    gathered.set(Party.of(claims));
                    party.complete(gathered.get());
                  }
                });
    var unusedToo =
        party.whenComplete(
            (result, failure) -> {
              if (result == null || !result.equals(gathered.get())) {
                claims.values().forEach(Tenure::withdraw);
              }
            });
    return party;
  }

  private static void withdraw(CompletableFuture<Owned> claim) {
    claim.cancel(false);
    var unused = claim.thenCompose(Owned::releaseAsync);
  }

  /** Activates an object as the only copy of its state, which is the safe way to hold one. */
  public <T> Live<T> open(String className, String id, Claim claim, Live.Codec<T> codec) {
    return open(activate(className, id, claim), codec);
  }

  /** The same for an object that was just granted. From here on, do not use {@code owned}. */
  public <T> Live<T> open(Owned owned, Live.Codec<T> codec) {
    try {
      return new Live<>(owned, codec);
    } catch (RuntimeException undecodable) {
      owned.close();
      throw undecodable;
    }
  }

  /**
   * Changes two to eight live objects and saves them, all or none. If a change throws or the write
   * is refused, none is changed.
   *
   * @throws TenureException with {@code UNKNOWN} if all may have been saved. All are given up
   */
  public void together(Live.Change<?>... changes) {
    bridge.await(() -> togetherAsync(List.of(changes)));
  }

  public CompletableFuture<@Nullable Void> togetherAsync(List<Live.Change<?>> changes) {
    return Live.exclusively(List.copyOf(changes), bridge::runStep, this::writeAllAsync);
  }

  /** Creates and owns an object whose id Tenure chooses. It needs no other cluster's consent. */
  public Owned mint(String className) {
    return bridge.await(() -> mintAsync(className));
  }

  public CompletableFuture<Owned> mintAsync(String className) {
    Objects.requireNonNull(className, "className");
    return claimOne(done -> core.mint(className, done), core::deleteUnclaimed);
  }

  /** Mints an object whose first state is saved, as version 1, in the same commit. */
  public Owned mint(String className, byte[] state) {
    return bridge.await(() -> mintAsync(className, state));
  }

  public CompletableFuture<Owned> mintAsync(String className, byte[] state) {
    return mintAsync(className, state, NOT_DUE);
  }

  /** The same, with a {@linkplain Save#dueAt due time}. */
  public Owned mint(String className, byte[] state, Instant dueAt) {
    return bridge.await(() -> mintAsync(className, state, dueAt));
  }

  public CompletableFuture<Owned> mintAsync(String className, byte[] state, Instant dueAt) {
    Mint draft =
        Mint.newBuilder()
            .setClassName(Objects.requireNonNull(className, "className"))
            .setState(ByteString.copyFrom(state))
            .setDueAtMs(dueAt.toEpochMilli())
            .build();
    return claimOne(done -> core.mint(draft, done), core::deleteUnclaimed);
  }

  /**
   * Becomes the owner of an object of this cluster whose {@linkplain Save#dueAt due time} has come,
   * and which has no owner. It stays due, and is given out again, until it is deleted or a write
   * changes its time.
   *
   * @param wait how long to wait for one; a day at most
   */
  public Optional<Owned> claimDue(String className, Duration wait) {
    return bridge.await(() -> claimDueAsync(className, wait));
  }

  /** If the future is given up, any grant is released, and its object is offered again in 30 s. */
  public CompletableFuture<Optional<Owned>> claimDueAsync(String className, Duration wait) {
    Objects.requireNonNull(className, "className");
    if (wait.isNegative() || wait.compareTo(LONGEST_DUE_WAIT) > 0) {
      throw new IllegalArgumentException("claimDue waits between 0 and a day, not " + wait);
    }
    return claim(
        (Callback<Optional<Holding>> done) -> core.claimDue(className, wait, done),
        due -> due.map(holding -> new Owned(bridge, holding)),
        unclaimed -> unclaimed.ifPresent(Holding::releaseUnwatched));
  }

  /**
   * Says that this server will soon activate the object, which is then brought to this cluster once
   * it is free. That grants nothing, disturbs no owner, and is not waited for.
   *
   * @return false if the cluster cannot do it just now; the activation then only takes longer
   */
  public boolean prefetch(String className, String id) {
    return prefetch(className, id, false);
  }

  /** With {@code create} the name may be new. It is still the activation that creates it. */
  public boolean prefetch(String className, String id, boolean create) {
    return bridge.await(() -> prefetchAsync(className, id, create));
  }

  public CompletableFuture<Boolean> prefetchAsync(String className, String id) {
    return prefetchAsync(className, id, false);
  }

  public CompletableFuture<Boolean> prefetchAsync(String className, String id, boolean create) {
    Objects.requireNonNull(className, "className");
    Objects.requireNonNull(id, "id");
    return bridge.call(
        (Callback<Boolean> done) -> core.prefetch(className, id, create, done), taken -> taken);
  }

  /**
   * Saves two to eight objects of this client, all or none, whoever dies. They may consume letters,
   * but send none.
   *
   * @throws TenureException with {@code UNKNOWN} if all may have been saved. All are then given up,
   *     and activating them again shows which
   */
  public void writeAll(Save... saves) {
    bridge.await(() -> writeAllAsync(List.of(saves)));
  }

  public CompletableFuture<@Nullable Void> writeAllAsync(List<Save> saves) {
    List<AtomicWrite.Entry> entries = saves.stream().map(save -> save.entry(bridge)).toList();
    return bridge.<Written, @Nullable Void>call(
        done -> AtomicWrite.start(entries, done), written -> null);
  }

  /**
   * Puts a letter in the inbox of an object that this client need not own. It is safe to repeat
   * with the same key and time, from any process. An object that was lost and begun anew answers
   * {@code TOO_OLD} unless the key begins with the last word of that refusal's message.
   *
   * @param issuedAt when the key was made, such as the time of an order
   * @return false if it had been delivered before
   * @throws TenureException with {@code UNKNOWN} for every failure that may pass, so repeat it
   */
  public boolean post(String className, String id, String key, Instant issuedAt, byte[] body) {
    return bridge.await(() -> postAsync(className, id, key, issuedAt, body));
  }

  public CompletableFuture<Boolean> postAsync(
      String className, String id, String key, Instant issuedAt, byte[] body) {
    Objects.requireNonNull(className, "className");
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(key, "key");
    long issuedAtMs = issuedAt.toEpochMilli();
    ByteString copy = ByteString.copyFrom(body);
    return bridge.post(
        done -> core.post(className, id, key, issuedAtMs, copy, done),
        posted -> !posted.getRepeat());
  }

  /** An object's last saved state and version. It is neither owned, moved nor disturbed. */
  public Contents look(String className, String id) {
    return bridge.await(() -> lookAsync(className, id));
  }

  public CompletableFuture<Contents> lookAsync(String className, String id) {
    Objects.requireNonNull(className, "className");
    Objects.requireNonNull(id, "id");
    return bridge.call((Callback<Contents> done) -> core.look(className, id, done), seen -> seen);
  }

  /**
   * Changes an object that has no owner, where it lies. The function gets the last saved state, and
   * runs again after each conflict until the timeout, so it must do nothing else. It runs on a
   * thread of the library's.
   *
   * @throws TenureException with {@code OWNED} if the object has an owner, {@code CONFLICT} if
   *     rivals kept coming first, and {@code UNKNOWN} if the last result may have been saved
   */
  public Updated update(String className, String id, UnaryOperator<byte[]> change) {
    return bridge.await(() -> updateAsync(className, id, change));
  }

  /** If the future is given up, no further update is sent. One that is under way may be saved. */
  public CompletableFuture<Updated> updateAsync(
      String className, String id, UnaryOperator<byte[]> change) {
    Objects.requireNonNull(change, "change");
    return new UpdateLoop(this, new ObjectName(className, id), change, bridge::runStep, timeout)
        .start();
  }

  /**
   * The same in one try.
   *
   * @param tag from a {@link #look}, or from the update before
   * @throws TenureException with {@code CONFLICT} if the object was changed, activated or moved
   *     since then
   */
  public Updated update(String className, String id, String tag, byte[] state) {
    return bridge.await(() -> updateAsync(className, id, tag, state));
  }

  public CompletableFuture<Updated> updateAsync(
      String className, String id, String tag, byte[] state) {
    return sendUpdate(className, id, tag, state, OptionalLong.empty());
  }

  /** The same, with a new {@linkplain Save#dueAt due time} or {@link #NOT_DUE}. */
  public Updated update(String className, String id, String tag, byte[] state, Instant dueAt) {
    return bridge.await(() -> updateAsync(className, id, tag, state, dueAt));
  }

  public CompletableFuture<Updated> updateAsync(
      String className, String id, String tag, byte[] state, Instant dueAt) {
    return sendUpdate(className, id, tag, state, OptionalLong.of(dueAt.toEpochMilli()));
  }

  private CompletableFuture<Updated> sendUpdate(
      String className, String id, String tag, byte[] state, OptionalLong dueAtMs) {
    Objects.requireNonNull(className, "className");
    Objects.requireNonNull(id, "id");
    Objects.requireNonNull(tag, "tag");
    ByteString copy = ByteString.copyFrom(state);
    return bridge.call(
        (Callback<Updated> done) -> core.update(className, id, tag, copy, dueAtMs, done),
        made -> made);
  }

  /**
   * Ends the session, which frees all its objects. It waits for mints, for one timeout at most.
   * Wait for writes first, or they end unknown. In a future's stage it does not wait for the end.
   */
  @Override
  public void close() {
    if (closing.compareAndSet(false, true)) {
      bridge.tryRun(() -> core.tidyAndClose(bridge::close));
    }
    bridge.awaitIfAble(bridge.closed());
  }

  /** After an error such as a full heap nothing is sure, but owners and callers must hear. */
  private void crashed() {
    try {
      core.close(() -> {});
    } finally {
      bridge.close();
    }
  }

  private static <T> Callback<T> noting(AtomicBoolean answered, Callback<T> callback) {
    return Callback.of(
        result -> {
          answered.set(true);
          callback.done(result);
        },
        failure -> {
          answered.set(true);
          callback.failed(failure);
        });
  }

  private CompletableFuture<Owned> claimOne(
      Function<Callback<Holding>, Runnable> call, Consumer<Holding> unclaimed) {
    return claim(call, holding -> new Owned(bridge, holding), unclaimed);
  }

  /** The call gives what withdraws it. {@code unclaimed} gets a grant that comes all the same. */
  @SuppressWarnings("FutureReturnValueIgnored") // The stage only watches the one that is returned.
  private <T, R> CompletableFuture<R> claim(
      Function<Callback<T>, Runnable> call, Function<T, R> convert, Consumer<T> unclaimed) {
    var cancel = new CompletableFuture<Runnable>();
    var answered = new AtomicBoolean();
    CompletableFuture<R> future =
        bridge.call(
            done -> cancel.complete(call.apply(noting(answered, done))), convert, unclaimed);
    // If it ends with no answer, the application has given up, whatever it completed it with.
    future.whenComplete(
        (owned, failure) -> {
          if (!answered.get()) {
            bridge.tryRun(() -> cancel.getNow(() -> {}).run());
          }
        });
    return future;
  }

  private Tenure awaitSession() {
    try {
      bridge.await(() -> bridge.call(core::awaitSession, (Long session) -> session));
      return this;
    } catch (TenureException failure) {
      close();
      throw failure;
    }
  }
}
