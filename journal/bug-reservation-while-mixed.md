# An id reserved before the upgrade could become an object (fixed after the upgrade; open during it)

**Found by** the model that fixed [reservations](bug-K13-reservations-become-objects.md).

**How it showed.** Standbys kept the old form of a reservation, an empty object, for as long as its session lived. A retirement while dark then handed that over.

**Fix.** When a cluster's last host is upgraded, each shard is swept, and its reservations are sent to the standbys again as the tombstones that they are. That takes
about a minute.

**Why the rest is open.** A host of 0.3.0 mints a reserved id with no word to a standby. So a standby sees the same whether that has happened or not, and must
keep the object: otherwise an acknowledged mint would be lost.

**Cost.** Nothing marks a reservation as sent, so each sweep sends it again: once an hour, and only for clients that still reserve.

**Tests.** `OlderReservationsTest`, whose second case is expected to fail.
