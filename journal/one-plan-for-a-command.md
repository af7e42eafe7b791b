# One plan for a dry run and a real run

**The problem.** `restore` had a branch for its dry run that returned before most checks. Some checks that it did make were made only by hosts, once the group was closed. So [a dry run passed, and the run left the group closed](bugs/backups/due-time-strands-mixed-restore.md).
`apply` had a plan, but never looked again, so [it blessed a cluster that another run had added back](bugs/configuration/apply-blesses-rejoined-cluster.md).

**The design.** `RestorePlan` is made with no change to the group, and has every refusal and every harm. The dry run prints it, and the run follows it. One refusal names all that `--force` would accept; there had been three rounds of them.
`apply` ends by comparing the group with its file again. That only reports, or two pipelines with different files would undo each other's steps for ever.

**What a plan cannot know.** Games erase objects until the group is closed.

| Option | Why |
|---|---|
| Judge only before the closing | An erasure in between loses a letter in silence |
| Judge again once the group is closed for rewriting | A refusal would leave it closed, as nothing shows that no object has been rewritten |
| **Close it under a name that cannot rewrite, judge again, and then close it for good** | Chosen. A restore into an empty group did so already |

The second closing costs a change of configuration, and one of the 511 eras. So it is made only if a late erasure could do harm, and `--force` has not accepted that: the backup has a letter that waits, or is another group's, or a third group's archive is named. It is also made [while releases are mixed](roles-of-fields.md).
A restore that replaces an unfinished one never looks first, since a half rewritten group must not be opened.

**Reading the group's marks.** A listing of an open class's marks reads every state, which is an export. So the plan looks up only the senders of waiting letters. A group that is being rewritten answers no look-up, but lists its marks without states.

**What a dry run still does not refuse.** It prints harms and exits 0, and needs no `--overwrite`, since it is how an operator decides on those.
