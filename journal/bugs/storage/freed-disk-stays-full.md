# A disk that was full for a few seconds never took a replica again

Found by the storage tester, a model.

**How it showed.** With 127 of 128 MiB free, a host never copied what it had missed, and said nothing.

**Cause.** `Gatekeeper` noted how much was free whenever the store had no room, and kept copies clear of twice the highest figure. The store's answer could be a second old. If space was freed
in that second, the figure was the whole disk, for good.

**Fix.** The figure is gone. The gatekeeper asks the store what a copy must leave, which follows from [its reserve](full-disk-never-compacts.md).

**Cost.** A host that never was full also keeps copies that far from the end of its disk.

**Test.** `FreedDiskTest` frees the space at each tenth of the second.
