# One lost block of a sole voter's log went unnoticed, and two game servers owned one object

Found by the storage tester, a model.

**How it showed.** The last block of `controller.log` read back as zeros. The voter led again from its checkpoint, gave a session's number out twice,
and both holders' writes were accepted.

**Cause.** The empty record that vouched for a change, and the parity, lay in the same block as the change. With three voters the same block lost on
all of them was noticed by none, or they waited for each other and then went on without it.

**Fix.** Every voter writes a mark with each record, through the store's `MarkFiles`. It has the log's end, the last entry's number, and a copy of the
record from the start of its page. A log that cannot be read up to its mark is short. That entry's number is kept through checkpoints, and the voter
backs no candidate below it. If no voter has it, nobody leads until `cluster recover`.

**A failed attempt.** The mark first followed the record's sync. With syncs of 300 ms a leader then lost its quorum. Since the mark has a copy of the record, it
is true by itself, and the two are written side by side. The slower of two syncs still cost the leader its office in 9 seeds of 60, against none before,
so a leader now also allows two of its own syncs for an answer: none of 60.

**Cost.** Twice the syncs, in parallel, and each record is written twice, with up to 4 KiB before it. Two more files, and one optional field in the checkpoint.

**Test.** `controller.BadBlockTest` spoils each block in turn on one voter and on three.
