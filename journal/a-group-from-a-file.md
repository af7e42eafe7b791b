# A group from a file

A tester, a model, tried to run 0.4.1 from git, and could not. A repeated `cluster init` or `config add` failed. Each
`class apply` made a version, so after 66 runs `config history` had only 64 lines of "no change". A dry run with
`replicas: 4` on three hosts exited 0 where the change exited 1. And the dry run of `rack` to `cluster` never said that
there is no way back.

## Where the logic lives

| Option | Outcome |
|---|---|
| The hosts take the whole file, and work towards it | A cluster that is not formed has no controller to hold the wish, and a wish that outlives its command would undo an operator's retirement in an outage |
| The command keeps a state file, as Terraform does | A second truth, which can be lost or stale. The group already knows all of it |
| The command reads the group, and makes the existing changes one by one | Chosen. It adds no message, and each step names the version that it follows, so two runs at once cannot both win |

## How a cluster is retired

| Option | Outcome |
|---|---|
| By leaving it out | A bad merge or a cut file retires a region |
| By leaving it out, with a flag such as `--prune` | A pipeline would have the flag always or never, and there is no place for an heir |
| By `retired: true` | Chosen. A reviewer sees it. A joined cluster that is left out stops the command before any change |

## Never a second group

Blank hosts under the file's addresses look the same on the first day as after a disaster, or when an address has
changed hands. So the command founds a group only if every address answers and none knows of one. It also refuses if the
file has a `group` id or a retired cluster, since either says that the group exists. The hosts' own checks, in
[blank-hosts](blank-hosts.md), still apply. It forms no cluster whose name is joined, whatever that address says.

## An honest dry run

The real run begins with the same dry runs, so the two cannot differ up to the first change. After that they can: no host
can say whether rules will be met in a cluster that is not formed, or try a retirement whose heir is not yet joined.
Modelling those in the command would have been a second planner. The plan lists them as not checked.

Over HTTP a dry run of classes still answers 200 with its `harms`, because programs read them from there. Only the
command's exit status changed. `config inject` with the present list still makes a version, since that is how an operator
asks for one on purpose.

## Wrong guesses

- The first version checked a cluster's keys in its record's constructor. `htp:` was then reported as a missing `http`,
  because the parser builds the record before it objects to unknown keys. The checks now come after reading.
- A run that finds nothing to change first exited 0 at once. But the run before it may have been cut short in a handover,
  and a script switches the cluster off next. It now waits, and exits 1 while a retired cluster is not safe.
- The audit took every accepted change for a new version. It now checks that "unchanged" made none.
