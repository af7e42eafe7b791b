# A drain of a host that was down stalled without saying so

**Found by** one of the operator, storage, libraries and follow-up testers, all models. With nowhere for its replicas to go, `drain --wait` waited for ever.

**Cause.** Its shards were counted, but not examined, as it was only a former member.

**Fix.** The same as for [`safe-to-stop`](safe-to-stop-former-holder.md).

**Cost.** None.

**Test.** `SafeToStopTest.aDrainOfAHostThatIsDownSaysWhyItStalls`.
