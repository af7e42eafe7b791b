# 0.4.0 refused a backup that had met a trade

**Found by** a model tester, on real hosts. It came with [another fix](export-drops-older-part.md).

**How it showed.** Hosts of 0.4.0 refused a moment of 0.4.1 after their group had closed, and it stayed closed. 0.4.0's `restore --archive` refused such backups too.

**Cause.** A prepared part's new field, `awaited`, went into backups and archives, and 0.4.0 refuses an envelope with an unknown field.

**Fix.** It is left out of every exported envelope. A restored part without it is settled before it is listed.

**Test.** `WrappedTest.anExportedPartDoesNotSayThatItIsAwaited`.
