package io.tenure.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tenure.client.net.EventLoop;
import io.tenure.client.testing.InProcessTenure;
import io.tenure.protocol.wire.Request;
import io.tenure.protocol.wire.Response;
import io.tenure.protocol.wire.Tenancy;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Calls that the game or the client ends before a host has seen them. */
@Timeout(60)
class GivingUpTest {
  private final InProcessTenure cluster = new InProcessTenure("purse");
  private final EventLoop loop = new EventLoop(null);
  private final Tenure client = new Tenure(Options.of(cluster.hosts()), loop);
  private final CompletableFuture<Boolean> resume = new CompletableFuture<>();

  @AfterEach
  void close() {
    resume.complete(true);
    client.close();
    cluster.close();
  }

  @Test
  void aCancelledMintIsDeletedThoughTheClientClosesAtOnce() {
    String first = client.mint("purse").id();
    int number = first.lastIndexOf('-') + 1;
    String next = first.substring(0, number) + (Long.parseLong(first.substring(number)) + 1);
    loop.execute(resume::join);
    assertThat(client.mintAsync("purse", new byte[1]).cancel(false)).isTrue();
    resume.complete(true);
    client.close();
    try (Tenure other = cluster.connect()) {
      assertThatThrownBy(() -> other.look("purse", next)).hasMessageStartingWith("NOT_FOUND");
    }
  }

  @Test
  void aCloseWaitsForAMintThatIsUnderWay() throws InterruptedException {
    client.mint("purse").close();
    loop.execute(resume::join);
    CompletableFuture<Owned> mint = client.mintAsync("purse", new byte[1]);
    var closer = new Thread(client::close);
    closer.start();
    while (closer.getState() == Thread.State.RUNNABLE) {
      closer.join(1);
    }
    resume.complete(true);
    closer.join();
    assertThat(mint.handle((owned, failure) -> failure).join()).isNull();
  }

  @Test
  void aGrantThatArrivesAsItsMintIsCancelledIsDeletedThoughThatIsRefusedAtFirst() {
    var mint = new CompletableFuture<CompletableFuture<Owned>>();
    var id = new CompletableFuture<String>();
    var canceller =
        new Observer() {
          @Override
          public Consumer<Response> began(Request request) {
            return verdict -> {
              if (request.hasMint() && mint.join().cancel(false)) {
                id.complete(verdict.getGrant().getId());
              }
            };
          }

          @Override
          public void ceased(Tenancy tenancy, long atNanos, @Nullable Loss why) {}
        };
    cluster.failNextWrite(InProcessTenure.Fault.REFUSED);
    try (Tenure game = Tenure.connect(Options.of(cluster.hosts()).withObserver(canceller))) {
      mint.complete(game.mintAsync("purse"));
      id.join();
    }
    assertThat(cluster.cancelFault()).isFalse();
    assertThatThrownBy(() -> client.look("purse", id.join())).hasMessageStartingWith("NOT_FOUND");
  }

  @Test
  void aPostIsNotDeniedForTheNumberOfOtherCalls() {
    loop.execute(resume::join);
    CompletableFuture<?> look;
    do {
      look = client.lookAsync("purse", "\ud83d");
    } while (!look.isDone());
    assertThatThrownBy(look::join).hasMessageContaining("OVERLOADED");
    assertThatThrownBy(() -> client.post("purse", "ann", "order", Instant.now(), new byte[1]))
        .hasMessageStartingWith("UNKNOWN");
  }

  @Test
  void anAtomicWriteThatFitsNoFrameBlamesItsStates() {
    Save one = client.mint("purse").saving(new byte[3 << 20]);
    Save other = client.mint("purse").saving(new byte[3 << 20]);
    assertThatThrownBy(() -> client.writeAll(one, other))
        .hasMessageContainingAll("TOO_LARGE", "4 MiB");
  }
}
