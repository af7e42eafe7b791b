using System.Runtime.CompilerServices;

namespace Tenure.Tools;

/// <summary>What the layer adds to the library, against running hosts. The first failure ends the process.</summary>
internal sealed class LayerTests(string hosts)
{
    private const string Class = "inventory";
    private static readonly byte[] Sword = [1, 2, 3];
    private static readonly TimeSpan Tick = TimeSpan.FromMilliseconds(50);

    internal static async Task Run(string hosts)
    {
        var tests = new LayerTests(hosts);
        await tests.AThreadWithNoContextMayNotPoll();
        using (new LoopContext())
        {
            tests.APolledClientEndsTasksOnlyInsidePoll();
            tests.EveryAwaiterOfOneTaskGoesOnInsidePoll();
            tests.APolledClientMayBeDisposedOfFromInsidePoll();
            tests.OrByAThreadThatCodeInsidePollWaitsFor();
        }
        await tests.AnOwnerHearsThatItIsWantedAndThenThatItHasLost();
        await tests.APartyHasAnOutcomeForEachAndAFailedOneKeepsNothing();
        await tests.ACancelledClaimLeavesTheObjectFree();
        await tests.AJointClaimThatIsRefusedOrCancelledKeepsNothing();
        await tests.ATokenThatIsCancelledAlreadyStartsNothing();
        await tests.MailIsDueAgainAfterAnInboxCallThatFailed();
        await tests.DisposingOfAClientEndsItsWritesFirst();
        await tests.ACollectionReleasesNothing();
        await tests.WhatWasDisposedOfGivesErrors();
        await tests.EachLetterIsHeardOfAndOneForNobodyReturns();
        await tests.ASaveKeepsWhatItWasGiven();
        await tests.BadSavesGiveErrors();
        await tests.BadArgumentsGiveErrors();
    }

    private static void Check(bool holds, [CallerArgumentExpression(nameof(holds))] string claim = "")
    {
        if (!holds)
        {
            throw new InvalidOperationException("Expected " + claim);
        }
    }

    private static async Task<T> Thrown<T>(Func<Task> call) where T : Exception
    {
        try
        {
            await call();
        }
        catch (T expected)
        {
            return expected;
        }
        throw new InvalidOperationException("Expected a " + typeof(T).Name);
    }

    private static async Task<ErrorCode> Refusal(Func<Task> call) => (await Thrown<TenureException>(call)).Code;

    private Client Connect(bool polled = false) => new(new Options(hosts) { Polled = polled, Label = "C# tests" });

    private void APolledClientEndsTasksOnlyInsidePoll()
    {
        using var client = Connect(polled: true);
        async Task<int> ThreadAfterACall()
        {
            using var minted = await client.MintAsync(Class);
            return Environment.CurrentManagedThreadId;
        }
        var thread = ThreadAfterACall();
        Check(!thread.Wait(10 * Tick));
        while (!thread.IsCompleted)
        {
            Check(client.Poll(Tick));
        }
        Check(thread.Result == Environment.CurrentManagedThreadId);
    }

    private void APolledClientMayBeDisposedOfFromInsidePoll()
    {
        var client = Connect(polled: true);
        async Task<Task<Saved>> SaveAndLeave()
        {
            var write = (await client.MintAsync(Class)).WriteAsync(Sword);
            client.Dispose();
            return write;
        }
        var left = SaveAndLeave();
        while (client.Poll(Tick))
        {
        }
        Check(left.IsCompletedSuccessfully && left.Result.IsCompletedSuccessfully);
    }

    private void OrByAThreadThatCodeInsidePollWaitsFor()
    {
        var client = Connect(polled: true);
        async Task<bool> Exit()
        {
            var write = (await client.MintAsync(Class)).WriteAsync(Sword);
            var handler = new Thread(client.Dispose);
            handler.Start();
            return handler.Join(TimeSpan.FromSeconds(20)) && write.IsCompletedSuccessfully;
        }
        var exited = Exit();
        while (client.Poll(Tick))
        {
        }
        Check(exited.Result);
    }

    private async Task AThreadWithNoContextMayNotPoll()
    {
        using var client = Connect(polled: true);
        var refusal = await Thrown<InvalidOperationException>(() => Task.FromResult(client.Poll()));
        Check(refusal.Message.Contains("new LoopContext()", StringComparison.Ordinal));
    }

    private void EveryAwaiterOfOneTaskGoesOnInsidePoll()
    {
        using var client = Connect(polled: true);
        async Task<int> ThreadAfterConnecting()
        {
            await client.Connected;
            return Environment.CurrentManagedThreadId;
        }
        var threads = Task.WhenAll(ThreadAfterConnecting(), ThreadAfterConnecting());
        while (!threads.IsCompleted)
        {
            Check(client.Poll(Tick));
        }
        Check(threads.Result.All(thread => thread == Environment.CurrentManagedThreadId));
    }

    private async Task AnOwnerHearsThatItIsWantedAndThenThatItHasLost()
    {
        await using Client one = Connect(), other = Connect();
        using var first = await one.MintAsync(Class, Sword);
        var refusal = await Thrown<TenureException>(() => other.ActivateAsync(Class, first.Id));
        Check(refusal is { Code: ErrorCode.Owned, OwnerLabel: "C# tests" });
        using var second = await other.ActivateAsync(Class, first.Id, Claim.Take);
        Check(!first.IsOwned && second.Epoch > first.Epoch && second.Snapshot().State.SequenceEqual(Sword));
        Check(await first.Lost == Loss.Taken && first.Wanted.IsCompletedSuccessfully && first.Taking.IsCompletedSuccessfully);
        await Thrown<OperationCanceledException>(() => first.Mail);
    }

    private async Task APartyHasAnOutcomeForEachAndAFailedOneKeepsNothing()
    {
        await using Client one = Connect(), other = Connect();
        using Owned busy = await one.MintAsync(Class), free = await one.MintAsync(Class, Sword);
        await free.ReleaseAsync();
        using (var party = await other.ActivateAllAsync(Class, [busy.Id, free.Id, free.Id]))
        {
            Check(party.Refused.Count == 1 && party.Refused[busy.Id].Code == ErrorCode.Owned && party.Owned[free.Id].IsOwned);
        }
        await Thrown<ArgumentNullException>(() => other.ActivateAllAsync(Class, [free.Id, null!], Claim.Wait));
        using var again = await one.ActivateAsync(Class, free.Id, Claim.Wait);
        Check(again.Epoch == free.Epoch + 3);
    }

    private async Task ACancelledClaimLeavesTheObjectFree()
    {
        await using Client one = Connect(), other = Connect();
        using var first = await one.MintAsync(Class);
        using var giveUp = new CancellationTokenSource();
        var claim = other.ActivateAsync(Class, first.Id, Claim.Wait, giveUp.Token);
        await first.Wanted;
        giveUp.Cancel();
        await Thrown<OperationCanceledException>(() => claim);
        Check(!first.Taking.IsCompleted);
        await first.ReleaseAsync();
        using var again = await one.ActivateAsync(Class, first.Id, Claim.Wait);
        Check(again.IsOwned);
    }

    private async Task AJointClaimThatIsRefusedOrCancelledKeepsNothing()
    {
        await using Client one = Connect(), other = Connect();
        string id = Guid.NewGuid().ToString();
        (string, string)[] both = [(Class, id + "a"), (Class, id + "b")];
        using var busy = await one.ActivateAsync(Class, id + "b", Claim.Fail.OrCreate());
        var refusal = await Thrown<TenureException>(() => other.ActivateTogetherAsync(both, Claim.Fail.OrCreate()));
        Check(refusal is { Code: ErrorCode.Owned, Part: 1 });
        using var giveUp = new CancellationTokenSource();
        var claim = other.ActivateTogetherAsync(both, Claim.Wait.OrCreate(), giveUp.Token);
        await busy.Wanted;
        giveUp.Cancel();
        await Thrown<OperationCanceledException>(() => claim);
        await busy.ReleaseAsync();
        using var again = await one.ActivateTogetherAsync(both, Claim.Wait);
        Check(again.All.Select(each => each.Id).SequenceEqual([id + "a", id + "b"]) && again.All.All(each => each.IsOwned));
        Check((await Thrown<TenureException>(() => one.ActivateTogetherAsync([]))).Code == ErrorCode.Invalid);
    }

    private async Task ATokenThatIsCancelledAlreadyStartsNothing()
    {
        using Client one = Connect(), other = Connect(polled: true);
        using var first = await one.MintAsync(Class);
        var cancelled = new CancellationToken(true);
        // A call that had started could end only inside Poll.
        Check(other.ActivateAsync(Class, first.Id, Claim.Take, cancelled).IsCanceled);
        Check(other.ActivateAllAsync(Class, [first.Id], Claim.Take, cancelled).IsCanceled);
        Check(other.MintAsync(Class, Sword, cancelled).IsCanceled);
    }

    private async Task MailIsDueAgainAfterAnInboxCallThatFailed()
    {
        await using var client = Connect();
        using var ann = await client.MintAsync(Class, []);
        Task<Letter[]> inbox;
        do
        {
            await client.PostAsync(Class, ann.Id, Guid.NewGuid().ToString(), DateTimeOffset.UtcNow, Sword);
            await ann.Mail;
            // These fill the object's queue of calls.
            var reads = Enumerable.Range(0, 5_000).Select(_ => (Task)ann.ReadAsync()).ToList();
            inbox = ann.InboxAsync();
            await Task.WhenAny(Task.WhenAll(reads.Append(inbox)));
        }
        while (!inbox.IsFaulted);
        Check(ann.Mail.IsCompletedSuccessfully);
    }

    private async Task DisposingOfAClientEndsItsWritesFirst()
    {
        var one = Connect();
        using var first = await one.MintAsync(Class);
        var write = first.WriteAsync(Sword);
        one.Dispose();
        Check(write.IsCompletedSuccessfully && !first.IsOwned && first.Mail.IsCanceled && first.Wanted.IsCanceled);
        await using var other = Connect();
        using var second = await other.ActivateAsync(Class, first.Id, Claim.Wait);
        Check(second.Snapshot().State.SequenceEqual(Sword));
    }

    private async Task ACollectionReleasesNothing()
    {
        await using Client one = Connect(), other = Connect();
        string id = (await one.MintAsync(Class)).Id;
        GC.Collect();
        GC.WaitForPendingFinalizers();
        Check(await Refusal(() => other.ActivateAsync(Class, id)) == ErrorCode.Owned);
    }

    private async Task WhatWasDisposedOfGivesErrors()
    {
        var client = Connect();
        var owned = await client.MintAsync(Class);
        owned.Dispose();
        owned.Dispose();
        Check(!owned.IsOwned && await Refusal(() => owned.WriteAsync(Sword)) == ErrorCode.BadHandle);
        Check(await Refusal(() => Task.FromResult(owned.Snapshot())) == ErrorCode.BadHandle);
        await client.DisposeAsync();
        client.Dispose();
        Check(await Refusal(() => client.MintAsync(Class)) == ErrorCode.BadHandle);
    }

    private async Task EachLetterIsHeardOfAndOneForNobodyReturns()
    {
        await using var client = Connect();
        using Owned ann = await client.MintAsync(Class, []), bob = await client.MintAsync(Class, []);
        for (int turn = 0; turn < 2; turn++)
        {
            await ann.Saving([]).Send(Class, bob.Id, Sword).WriteAsync();
            var letter = await NextLetter(bob);
            Check(letter.FromId == ann.Id && letter.Returned == null && letter.Body.SequenceEqual(Sword));
            await bob.Saving(Sword).Consume(letter).WriteAsync();
        }
        await ann.Saving([]).Send(Class, "nobody", Sword).WriteAsync();
        Check(await NextLetter(ann) is { Returned: ErrorCode.NotFound, FromId: "nobody" });
        Check(await Refusal(ann.DeleteAsync) == ErrorCode.NotEmpty);
        using var again = await client.ActivateAsync(Class, ann.Id, Claim.Wait);
        await again.Mail;
        await again.DeleteWithLettersAsync();
    }

    private static async Task<Letter> NextLetter(Owned owned)
    {
        while (true)
        {
            await owned.Mail;
            if (await owned.InboxAsync() is [var letter])
            {
                return letter;
            }
        }
    }

    private async Task ASaveKeepsWhatItWasGiven()
    {
        await using var client = Connect();
        using Owned ann = await client.MintAsync(Class), bob = await client.MintAsync(Class);
        byte[] buffer = [1];
        var first = ann.Saving(buffer);
        buffer[0] = 2;
        await client.WriteAllAsync(first, bob.Saving(buffer));
        Check((await ann.ReadAsync()).State is [1] && (await bob.ReadAsync()).State is [2]);
    }

    private async Task BadSavesGiveErrors()
    {
        await using Client one = Connect(), other = Connect();
        using Owned ann = await one.MintAsync(Class), bob = await one.MintAsync(Class);
        await Thrown<ArgumentException>(() => one.WriteAllAsync(ann.Saving(Sword)));
        await Thrown<ArgumentNullException>(() => ann.WriteAsync(null!));
        await Thrown<ArgumentNullException>(() => ann.WriteAndReleaseAsync(null!));
        Check(await Refusal(() => one.WriteAllAsync(ann.Saving(Sword), ann.Saving(Sword))) == ErrorCode.Invalid);
        Check(await Refusal(() => one.WriteAllAsync(ann.Saving(new byte[3 << 20]), bob.Saving(new byte[3 << 20]))) == ErrorCode.TooLarge);
        Check(await Refusal(() => ann.Saving(Sword).Send(Class, bob.Id, new byte[17 << 10]).WriteAsync()) == ErrorCode.TooLarge);
        await Thrown<ArgumentException>(() => other.WriteAllAsync(ann.Saving(Sword), bob.Saving(Sword)));
        Check(ann.IsOwned && (await other.LookAsync(Class, ann.Id)).Version == 0);
    }

    private async Task BadArgumentsGiveErrors()
    {
        Check(await Refusal(() => new Client(new Options("no port")).Connected) == ErrorCode.Invalid);
        await Thrown<ArgumentException>(() => new Client(new Options(hosts + "\0")).Connected);
        await using var client = Connect();
        await Thrown<InvalidOperationException>(() => Task.FromResult(client.Poll()));
        await Thrown<ArgumentException>(() => client.ActivateAsync(Class, "half a pair \ud83d"));
        await Thrown<ArgumentNullException>(() => client.ActivateAsync(Class, null!));
        Check(await Refusal(() => client.ActivateAsync(Class, "")) == ErrorCode.Invalid);
        Check(await Refusal(() => client.MintAsync(Class, new byte[(4 << 20) + 1])) == ErrorCode.TooLarge);
        using var empty = await client.MintAsync(Class, []);
        Check(empty.Snapshot() is { Version: 1, State: [] });
    }
}
