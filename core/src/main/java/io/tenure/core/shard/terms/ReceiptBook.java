package io.tenure.core.shard.terms;

import io.tenure.core.controller.StateMachine;
import io.tenure.core.port.Release;
import io.tenure.core.wire.CommitReceipt;
import io.tenure.core.wire.CommitReceipts;
import java.util.Comparator;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/** The latest receipt of each shard, in memory or as a part of the controller's state. */
final class ReceiptBook implements StateMachine<CommitReceipts, CommitReceipts, CommitReceipts> {
  private static final BinaryOperator<CommitReceipt> LATER =
      BinaryOperator.maxBy(
          Comparator.comparingLong(CommitReceipt::getTerm)
              .thenComparingLong(CommitReceipt::getPosition));

  private final Map<Long, CommitReceipt> byShard = new TreeMap<>();

  void add(CommitReceipts more) {
    more.getReceiptsList().forEach(each -> byShard.merge(each.getShard(), each, LATER));
  }

  /** Zero if there is no receipt from that term. */
  long committed(long shard, long term) {
    CommitReceipt receipt = byShard.get(shard);
    return receipt != null && receipt.getTerm() == term ? receipt.getPosition() : 0;
  }

  @Override
  public CommitReceipts apply(long position, CommitReceipts more) {
    add(more);
    return CommitReceipts.getDefaultInstance();
  }

  @Override
  public CommitReceipts snapshot() {
    return CommitReceipts.newBuilder().addAllReceipts(byShard.values()).build();
  }

  @Override
  public void restore(CommitReceipts snapshot) {
    byShard.clear();
    add(snapshot);
  }

  @Override
  public void recovered(long position) {}

  @Override
  public Release since() {
    return Release.V0_3_1;
  }
}
