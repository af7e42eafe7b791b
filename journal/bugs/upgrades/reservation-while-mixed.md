# An id reserved before the upgrade could become an object

**Found by** the model that fixed [reservations](../standbys/K13-reservations-become-objects.md).

**How it showed.** Standbys kept the old form of a reservation, an empty object, for as long as its session lived. A retirement while dark then handed that over.

**Fix.** When a cluster's last host is upgraded, each shard is swept, and its reservations are sent to the standbys again as the tombstones that they are. That takes
about a minute.

**What is left in 0.4.0.** No older host runs beside it, so only that first minute on older data remains. Sweeping before the first grant would not help, as the cluster can go dark before it starts at all.

**Why a standby cannot tell.** A host of 0.3.0 mints a reserved id with no word to a standby. So a standby sees the same whether that has happened or not, and must
keep the object: otherwise an acknowledged mint would be lost.

**Cost.** Nothing marks a reservation as sent, so each sweep sends it again: once an hour, and only for clients that still reserve.

**Tests.** `OlderReservationsTest`, which also shows that limit.
