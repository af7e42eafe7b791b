# Any number was taken for true

**Found by** a model tester: `"acceptLoss": 2` was accepted. Someone who meant "at most two" consented to any loss.

**Cause.** Jackson's default, for every boolean in a request or a file.

**Fix.** Only 0 and 1 pass. Refusing those too takes one setting, but an upgrade would then stop games that send `"create": 1`.

**Test.** `FlagTest`.
