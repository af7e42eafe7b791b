# Verdicts near capacity

**Problem.** On thirty real machines a healthy cluster of 16, at 2,000 activations a second for each host, set hosts aside nine times in 150 s. Each verdict filled the next loop.
Every host that was judged had a loop that ran or waited for a core for over 90% of the time. So where the witnesses' loops have no room for a verdict, the accused is now examined first.
