# An atomic write within one cluster waited for another that had just gone dark

**Found by** a model tester, on real hosts, in [a fix for 0.4.1](atomic-write-undone.md).

**How it showed.** A host had once reached Bob in another cluster. He moved home, that cluster was cut off, and his next trade was `UNKNOWN` for 5 to 7 s.

**Cause.** The decision went by the `Finder`'s outdated hint, and the answer now waits for it.

**Fix.** Decisions and verdicts try the sender's own seat first, since all parts were prepared there. One whose object has left since costs a local call more.

**Test.** `AtomicWriteTest.itWaitsForNoClusterInWhichAnObjectWasOnceFound`.
