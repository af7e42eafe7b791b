// A game server on which one player finds a coin each second, for ten seconds.
// Start a second one meanwhile, and it takes the player over with every coin that was saved.
using System.Text;
using Tenure;

if (args.Length is not (2 or 3))
{
    Console.Error.WriteLine("Usage: GameServer HOST:PORT,HOST:PORT,... PLAYER [TLS_FILE]");
    return 1;
}
try
{
    await using var client = new Client(new Options(args[0]) { TlsFile = args.ElementAtOrDefault(2) });
    using var inventory = await client.ActivateAsync("inventory", args[1], Claim.Take.OrCreate());
    await Play(inventory);
    return 0;
}
catch (TenureException failure)
{
    Console.Error.WriteLine($"Disconnected: {failure.Message}");
    return 1;
}

// The state is a number of coins, in decimal.
static async Task Play(Owned inventory)
{
    byte[] state = inventory.Snapshot().State;
    int coins = state.Length == 0 ? 0 : int.Parse(state);
    Console.WriteLine($"Joined with {coins} coins");
    for (int second = 0; second < 10; second++)
    {
        await Task.WhenAny(Task.Delay(1000), inventory.Wanted, inventory.Lost);
        if (inventory.Wanted.IsCompleted || !inventory.IsOwned)
        {
            Console.WriteLine(inventory.IsOwned ? "Left for another server" : "The inventory is no longer this server's");
            return;
        }
        // The player is shown a coin only once it is saved.
        await Save(inventory, Encoding.ASCII.GetBytes($"{coins + 1}"));
        Console.WriteLine($"Saved {++coins} coins");
    }
    Console.WriteLine("Left");
}

static async Task Save(Owned inventory, byte[] state)
{
    while (true)
    {
        try
        {
            await inventory.WriteAsync(state);
            return;
        }
        catch (TenureException failure) when (failure.Code == ErrorCode.Unknown)
        {
            // Writing the same bytes repeats an unknown write, so the coin is saved once.
        }
    }
}
