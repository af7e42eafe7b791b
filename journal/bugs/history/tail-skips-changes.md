# A consumer that died lost the lines in its pipe

**Found by** a review, and shown on real hosts.

**Cause.** `--cursor` was saved once lines were written.

**Fix.** The last line from each file carries a `cursor`. The consumer stores it with its own work, and gives it back with `--after`.

In 0.4.1, `--cursor FILE` watched its pipe. A consumer reads again once it has handled what it had, so the tail sends a file's last newline only when the pipe is empty, and saves once that is read too.
If the reader goes, the cursor is put back by one file, since it may have died of that last line. `--once` waits half a second for that.

| Not taken | Why |
|---|---|
| Only waiting until the pipe is empty | It leaves the consumer's own buffer |
| One more line or byte, to be read after the last | Readers would fail on it |
| A cursor that lags by a megabyte | Every `--once` would repeat that much, and a quiet feed would never save its place |

**Cost.** About 10 ms a file. A program that waits for the tail's end before it reads the pipe now hangs with any output, not only with over 64 KiB.

**That was not enough.** A pipe carries no acknowledgement. So the tail could not see a consumer that reads ahead, or one that dies on its last line with or after the tail. A consumer that has handled its line and one that died first leave the same empty pipe.

**Fix in 0.5.0.** `--cursor` is refused on a pipe or socket, and the watching is deleted. The refusal prints the file's cursor for `--after`, so nothing is read twice. Into a file it stays, and now syncs the lines before the cursor.

**Tests.** `SoundnessTest.aConsumerGoesOnFromTheLastLineThatItHandled` and `aCursorFileIsRefusedOnAPipe…`.
