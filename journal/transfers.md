# Letters, posts and atomic writes

## The problem

With only "own one blob and overwrite it", a face-to-face trade took 14 calls and 0.6 to 2.2 s on 475 lines of copied recipe, and the obvious two writes duplicated an item at a crash.
A shop could deliver to a player in a match only by throwing them out of it. A shared bank made 3.6 changes a second across three regions, since each change moved it.

## The design

One mechanism: a change is set aside under a ticket, and one commit of another object decides it. [The package](../core/src/main/java/io/tenure/core/transfer/package-info.java) has the steps.
It was first checked in a model, where it held for a million seeds, and each simpler variant broke. Those variants are now [planted bugs](../experiments/planted-bugs/bugs/transfer.toml), and a test catches each.

| Simpler variant | In the model, of 40,000 seeds | Planted as |
|---|---|---|
| Decide beside the prepares, which saves a round | 9,568 duplicate | `decide-beside-the-prepares` |
| Tell the verdict from the decider's version | 7,628 | `verdict-from-the-version` |
| Say no while it may still be decided | 3,656 | `no-while-it-may-still-be-decided` |
| Drop a prepared state at the next grant, or when its owner is gone | 6,198; 42 | `grant-without-settling`, `prepared-part-dropped-unasked` |
| Let a decider pass value on at once; leave out "sure" | 17; 29, once it is `LOST` | `decider-passes-value-on`, `nobody-is-told-to-be-sure` |
| Deliver in one step, and remember ids | 3,744; 1,573 even with all ids | `deliver-without-a-booking` |
| Let the sender make the ticket; return a letter that has one | 1,091; 15 | `sender-makes-the-ticket`, `letter-returns-after-its-ticket` |
| Consume in a later write; drop old keys with no `TOO_OLD` | 22,296; 6,435 | `letter-outlasts-its-consuming-write`, `old-keys-are-just-dropped` |
| Act before a standby has it; answer unconfirmed; no era fence | 285; 352; 109 | `letter-leaves-before-a-standby-has-it`, `step-answered-unconfirmed`, `step-without-its-era` |
| Keep the envelope in the head, which a move builds anew | 1,678 | `move-drops-the-envelope` |
| Delete with open tickets, or without the version; mix `survive` | 2,594; 4; 195 vanish or block | `delete-with-letters-under-way`, `delete-without-the-version`, `mixed-survive-in-one-write` |
| Skip a backup's pause | 158 | Not planted: a step has no way to commit but through the cut's witness |

## Where the product differs from the model

**A flag in the head, not a mark in the body.** The plan was 16 random bytes before an envelope, drawn by the group when the feature opens. That needs a change of configuration that nobody asks for, and
a check of every state that is written. A constant mark would be cheaper, but a state from before the upgrade could begin with it. The flag is exact, costs other objects one comparison, and also tells a sweep
which records have work. Its price is that the two places which build a head anew in a move must copy it.

**The bar is in memory.** In the model the client makes the ticket and drives the steps, so a decider must commit a bar before it says no. Here the decider's primary drives them, with a new ticket for each attempt.
Only that primary can decide it, and any later one has fenced it off, so "still undecided" is a set in its memory. That saves a commit and a field, needs no request number, and makes a failed attempt safe to repeat.
One thing had to be added: a part that is dropped pins its shard's configuration, so that no later primary of it listens to a decider that was given up and does not know.

**A planned retirement** was not modelled, and was the first thing to break on paper. The heir gets an object only after its owner's last save, which waits for the atomic write, whose steps go to the heir.
So while a retired cluster's object is owned, steps go to that cluster, with an owner's checks (`last-save-waits-for-the-heir`).

**A repeated post after a delete.** The model left this open. A time of creation on every object would close it, but costs objects that take no posts, and rests on two clocks. Instead the tombstone keeps the latest `issuedAt`
that the object took, which needs no clock.

**A repeated post after a loss.** A lost object has no tombstone to trust. It first refused what was issued before it was begun anew, by its host's clock, and then also by the clock of the host that decided the loss.
With both an hour behind, a post arrived twice. No number of clocks closes that: a cluster that is cut off can take posts and then be lost, and a repeat looks just like a new post unless somebody knows better.

| Who could know | Why not, or at what price |
|---|---|
| The group, by a bound on `issuedAt` that it agrees on ahead of time | A change of configuration every few minutes, and no posts in a cluster that is cut off |
| The directory, by such a bound for each object | A wide-area round for most posts. Minted ids have no entry, and entries can be lost too |
| **The poster** | Chosen. The new object draws a number, and takes only keys that begin with it, which cannot be from before. The refusal names it |

The price is that a name which was once lost refuses plain keys for good, so a shop needs a way to post again. It needed one anyway, since the clocks' rule refused new posts for up to ten minutes.
The number shares the 64 bits of the latest `issuedAt`, so moves, tombstones, backups and the archive carry it unchanged. An object that is lost twice draws the same number once in two million times.

**Finding open tickets after a failover.** At first only the tidying sweep did. It begins within 30 s, and gets half a percent of a busy thread for all of a host's shards in turn.
Sweeping every shard at once would add a read of each head to the worst seconds of every failover, also for games that send no letters. An index of open tickets would add a commit to each letter.
So a shard's mark notes its first ticket, and a new primary searches only marked shards, after a second. Nothing waits for that mark, so the very first letter of a shard may still be left to the sweep.

**The inbox is not in the grant.** Released clients hang up on a frame past 4 MiB + 64 KiB, so a grant has only a count. For the same reason `transact` is a new call and not new fields of `write`: an older host
drops unknown fields, and would have saved the state without its letter.

## What it costs, and the roofline

Each call is within 1.3 times [its round trips](#first-timings), but for a party of `rack` objects at 1.4. A face-to-face trade went from 14 calls to one of two commits.

One busy object takes as many letters a second as its inbox has places, over the time that each holds one: from booking until a write has consumed it. With a standby 95 ms away and senders in three regions that is 1.7 to 2 s, as the
object's steps, its owner's writes and its inbox's reads take turns at one commit each. Without steps that share a commit, the bound would be a third of ten commits a second.

| Inbox | `survive: rack` | `survive: cluster` | |
|---|---|---|---|
| 256 places, as first designed | | About 150 | Computed, not run |
| 1,024 | 2,667 | 618 | One run, on a busy machine |
| 2,048 | 2,958 | 1,016 | The same |

The benchmark's senders hold back when that many are under way. Real ones would find the inbox full, and their couriers try again after half a second and more, which is slower.
Next would be to let the owner's write share the steps' commit. What an object with no envelope pays was not measured apart: by the code it is one comparison at each grant and call, and no stored byte.

## Wrong guesses

- The first test of a new primary passed with the sweep's hook removed: the receiver's check of its booking woke the sender's courier. Only a letter that is not yet booked depends on the sweep.
- The housekeeper dropped a sweep that was refused, as it is after a cold start until other clusters answer. That had cost only space. Now it left letters waiting for an hour; a reading of the code found it, and 350 seeds had not.
- In the first seeded runs every market failed, with no fault in the hosts. The client took the new answers for ones that did not fit their requests, and hung up.

## First timings

`bench/run --only transfers`: nine hosts in `use`, `deu` and `jpn`, on 8 cores of an AMD EPYC that other work kept busy. Medians of nine calls in ms, from one run, with the round trips that each must make in brackets.
"Away" is from `deu` to `use`, 95 ms, which is also each one's trip to its standby.

| | `survive: rack` | `survive: cluster` |
|---|---|---|
| A plain write | 4.9 | 108 (95) |
| A write that sends a letter; a post | 6.5; 6.5 | 109; 111 (95) |
| An atomic write of two | 14 | 221 (190) |
| A look at home, and away | 2.2; 103 (95) | 2.3; 104 (95) |
| A post away | 105 (95) | 205 (190) |
| A letter away, from the start of its write until it is read | 181 (143) | 682 (618) |
| A party of 40 away | 137 (95) | 333 (285) |
| Letters a second that one object consumes, from 600 senders in three regions | 2,958 | 1,016 |

That rate is bound by the inbox's places, so letters of more than about 50 bytes reach less. Every step rewrites the whole record, so keep a busy object's state small.
