# Voting after a controller was recovered

`cluster recover` rebuilds a controller from what survives, which may lack a promise or a vote on the next
configuration. If the cluster then voted as if nothing had happened, two majorities could choose two values.

| Option | Trouble |
|---|---|
| Abstain on the next version | A group of one or two clusters has no majority without it, and can never change again. In a group of three, a cluster that goes dark weeks later cannot be retired. And the controller may have forgotten which version is next |
| Ask the others what they voted, and go on | A ballot that is still under way can collect their votes after they answered, and count the forgotten one |
| Run phase 1 among the others | Chosen |

The recovered leader prepares, a million rounds above any that the others have seen, at enough other
clusters to meet every majority that it could have been part of. Their answers show any vote that
mattered, and their promises end the ballots in which a forgotten vote could still count. If none has
voted, the doubt is over. If one has, the leader adopts that vote for this version and asks again about
the next, since this one may have been decided and the forgotten vote may be on its successor.

Until then the cluster grants no standing either, as it may have voted for the version that ends it.

If too few of the others are sure of themselves, because they were recovered too, answers from all of them
are accepted: there is no more evidence to wait for.
