# Two gaps in the states that are set aside

**Found by** a model tester, on real hosts.

**An heir of 0.5.0 emptied them.** It keeps a head's unknown field, but takes a body along only if that is an object's. `object rivals` then exported an empty state. A holder now refuses an older heir's recall of such a record; parcels carry it whole. *Test:* `SetAsideTest.anOlderHeirMayNotRecall…`.

**Open:** an older cluster that has got one in a parcel still empties it, if it is rebuilt or hands it to another older cluster before its upgrade. Setting nothing aside until the whole group runs 0.5.1 would close that. It was not built for want of time: the returning cluster itself counts, and the stories of 0.4.1 need an upgrade in mid-course.

**Open: `deleted-mint-stays-aside`.** If a minted id is deleted and forgotten, a later erasure finds nothing and leaves no mark, so the state stays. By reading, `history erase` then times out. Dropping the state at the deletion would lose it a minute after an escrow ends. The fix is for such an erasure to mark the directory too. *Test:* `SetAsideTest.aStateThatWasSetAsideGoesOnceItsForgottenMint…`, expected to fail.
