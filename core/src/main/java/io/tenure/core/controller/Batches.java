package io.tenure.core.controller;

import io.tenure.core.port.Scheduler;
import io.tenure.core.rpc.Async;
import io.tenure.core.rpc.Paced;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Gathers questions into batches that leave some time apart, and deals out the answers. */
public final class Batches<Q, A> {
  private final LongSupplier restNanos;
  private final A noAnswer;
  private final Function<List<Q>, Async<List<A>>> send;
  private final Paced sending;
  private List<Q> next = new ArrayList<>();
  private List<Async<A>> waiting = new ArrayList<>();

  /**
   * @param noAnswer what a question gets if its batch fails
   */
  public Batches(
      Scheduler scheduler,
      LongSupplier restNanos,
      A noAnswer,
      Function<List<Q>, Async<List<A>>> send) {
    this.restNanos = restNanos;
    this.noAnswer = noAnswer;
    this.send = send;
    sending = new Paced(scheduler, this::flush);
  }

  /** Never refused. Its batch leaves after this call. */
  public Async<A> add(Q question) {
    next.add(question);
    waiting.add(new Async<>());
    sending.request();
    return waiting.getLast();
  }

  private void flush() {
    List<Q> batch = next;
    List<Async<A>> asked = waiting;
    next = new ArrayList<>();
    waiting = new ArrayList<>();
    sending.rest(restNanos.getAsLong());
    send.apply(batch).whenDone(answers -> deal(asked, answers), _ -> deal(asked, List.of()));
  }

  private void deal(List<Async<A>> asked, List<A> answers) {
    for (int at = 0; at < asked.size(); at++) {
      asked.get(at).complete(at < answers.size() ? answers.get(at) : noAnswer);
    }
  }
}
