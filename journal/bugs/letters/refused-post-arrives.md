# A post that was refused arrived

**Found** in the final check of 0.4.0, once in a storm's record, as a dark retired cluster came back. A post was answered `STRANDED`, which says that it wrote nothing, and its letter was in the inbox. A shop would have refunded it.
Pausing a retired cluster that still had owners repeated that for 30 and 27 posts of 30.

**Cause.** A step is tried at several places: the retired cluster, its heir, a second contact, and wherever a survey points. Silence at one was swallowed, and the last place's refusal was passed on as certain.
That is right for a letter's steps, whose ticket stops a late copy. A post has no ticket.

| Fix | Verdict |
|---|---|
| Answer `UNKNOWN` in place of `STRANDED` | Leaves the same fault behind `FULL` and `NOT_FOUND`, since the silent try can land once there is room, or an object |
| Book each post under a ticket | A second commit for every post |
| **After any unanswered try, only success is certain** | Built, in `Finder`. Posts are no longer repeated unseen at a second contact, so one that meets a silent contact waits its 2.5 s |

`LetterTest.aPostIsNotRefusedWhileATryOfItMayYetArrive` holds the first try back, and shows it arriving after the answer.
