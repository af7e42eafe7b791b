# C#: `Mail` stayed pending after a failed `InboxAsync`

A model tester saw it once: a loop that awaits `Mail` and then asks for the inbox never heard of its letter again.

**Cause.** `InboxAsync` begins the next wait before its call, so that no notice is missed. A failure did not undo that.

**Fix.** A failed inbox call ends `Mail` before the game hears of the failure. A loop that ignores the failure therefore asks again at once.

**Test.** `LayerTests.MailIsDueAgainAfterAnInboxCallThatFailed`.
