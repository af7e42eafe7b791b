# Protecting a class, or adding a cluster, stopped a healthy cluster's saves

**Found by** one of the operator, moves and follow-up testers, all models. The only other cluster could not meet the rules, and became the standby that every save waits for. No `--force` was asked for.

**Cause.** The review compared each cluster's own placement before and after. Adding and retiring had no review.

**Fix.** `SaveReviewer` compares each list before and after by what a save needs: a holder that can place the class, and a standby that answers and can. `config add`, `retire` and `inject` are refused without `--force` as `class apply` is, which also catches an heir that cannot save.

**Cost.** Those commands ask each joined cluster for a preview first: a round trip, 1 s more if one is known to be dark, and up to 8 s if one has only just gone.

**Test.** `SaveReviewTest`, `ClassApplyTest.soDoesAddingAClusterThatCannotBeTheStandbyThatItWouldBe`.
