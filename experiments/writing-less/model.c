// Bytes moved for each of the clients', by the garbage allowed and by where moved records go.
#include <math.h>
#include <stdio.h>
#include <stdlib.h>
enum { N = 128000, SEG = N / 256, MOST = 4000, STRIDE = N / 8 };
static int at[N], live[MOST], used[MOST], doomed[MOST], head[2], queue[N];
static long born[MOST], now;
static int aged;
static void put(int record, int stream) {
  if (head[stream] < 0 || used[head[stream]] == SEG) {
    int s = 0;
    while (used[s]) s++;
    head[stream] = s, born[s] = now;
  }
  if (at[record] >= 0) live[at[record]]--;
  at[record] = head[stream], live[head[stream]]++, used[head[stream]]++;
}
static double cost(int s) {
  double u = live[s] / (double)SEG;
  return aged ? u / (1.0001 - u) / pow(now - born[s] + 1.0, 0.5) : u;
}
static int cheaper(const void *a, const void *b) {
  double x = cost(*(int *)a), y = cost(*(int *)b);
  return (x > y) - (x < y);
}
static void run(double garbage, int apart) {
  for (int s = 0; s < MOST; s++) live[s] = used[s] = doomed[s] = 0;
  head[0] = head[1] = -1;
  for (int r = 0; r < N; r++) at[r] = -1, put(r, 0);
  long moved = 0, saved = 0, n = 0, resident = 0;
  int held[200] = {0};
  for (int lap = 0; lap < 400; lap++) {
    int order[MOST], count = 0, queued = 0, next = 0;
    long over = -garbage * N;
    for (int s = 0; s < MOST; s++) if (used[s] == SEG && s != head[0] && s != head[1]) order[count++] = s, over += SEG - live[s];
    qsort(order, count, sizeof(int), cheaper);
    for (int i = 0; i < count && over > 0; i++) doomed[order[i]] = 1, over -= SEG - live[order[i]];
    for (int r = 0; r < N; r++) if (doomed[at[r]]) queue[queued++] = r;
    for (int done = 0; done < STRIDE || next < queued; n++, now++) {
      int record = (long)(N * pow(drand48(), 2.5)) * 7919 % N;
      put(record, 0), put(held[n % 200], 0), held[n % 200] = record, done += 2;
      if (n % 10 < 7) put(resident++ % (N / 20) * 20, 0), done++;
      for (; next < queued && next < (long)queued * done / STRIDE; next++)
        if (doomed[at[queue[next]]]) put(queue[next], apart), moved += lap >= 200;
    }
    saved += lap >= 200 ? STRIDE : 0;
    for (int s = 0; s < MOST; s++) if (doomed[s]) doomed[s] = used[s] = 0;
  }
  printf(" %.2f", moved / (double)saved);
}
int main() {
  double garbage[] = {0.375, 0.5, 0.75, 1, 1.25, 1.5, 2, 2.5};
  for (int way = 0; way < 4; way++) {
    aged = way / 2;
    printf("%s, %s:", way % 2 ? "apart" : "mixed", aged ? "by age too" : "sparsest");
    for (int i = 0; i < 8; i++) run(garbage[i], way % 2);
    puts("");
  }
}
