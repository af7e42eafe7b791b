# Half an emoji lost a post, and sent a letter to a stranger

**Found by** a model tester, on real hosts.

**How it showed.** JavaScript's `slice` can cut a surrogate pair, and `JSON.stringify` then escapes the half that is left. Over HTTP, two posts whose keys ended in different halves were both acknowledged, and one letter arrived. A letter to `cy` and a half went to the player `cy?`.

**Cause.** Protobuf writes half of a pair as a question mark. Ids had been guarded against that one field at a time, and the fields of transfers were added later.

**Fix.** The strict JSON reader refuses such text in any value, and names the key. That covers every request's body and every file that a command reads. Guarding the two fields would have left the next one open.

**Cost.** A label or comment with half a pair is refused, where it used to be stored with a question mark.

**Test.** `WholeTextTest`.
