package io.tenure.cli.load;

/** One driver's part of each pool: every index that leaves its number when divided by the count. */
record Stripe(int number, int count) {
  int size(int poolSize) {
    return Math.max(0, (poolSize - number + count - 1) / count);
  }

  int index(int position) {
    return position * count + number;
  }
}
