using System.Collections.Concurrent;
using System.Globalization;

namespace Tenure.Tools;

/// <summary>Lends the client to the audit, by the lines of audit/GameServer.java, and decides nothing.</summary>
internal sealed class AuditServer(Client client)
{
    private readonly ConcurrentDictionary<string, Owned> grants = new();

    internal static async Task Serve(string label, string hosts, string? certificate)
    {
        await using var client = new Client(new Options(hosts) { Label = label, TlsFile = certificate });
        await client.Connected;
        var server = new AuditServer(client);
        while (Console.ReadLine() is { } line)
        {
            _ = Task.Run(() => server.Answer(line.Split('\t')));
        }
    }

    private static Claim ClaimOf(string mode, string waitMs, string create) =>
        Words.Claim(mode, create == "True").WaitingUpTo(TimeSpan.FromMilliseconds(long.Parse(waitMs, CultureInfo.InvariantCulture)));

    private static string Show(Owned owned, Snapshot saved) =>
        $"{owned.ClassName}/{owned.Id}\t{owned.Epoch}\t{saved.Version}\t{Convert.ToBase64String(saved.State)}";

    private static async Task<string> After(Task call, Owned owned)
    {
        await call;
        return Show(owned, owned.Snapshot());
    }

    private static async Task<string> Use(Owned owned, string[] words) => words switch
    {
        [_, "glance", _] => $"{(owned.IsOwned ? "true" : "false")}\t{(owned.Lost.IsCompletedSuccessfully ? Words.Name(await owned.Lost) : "")}",
        [_, "write", _, var state] => await After(owned.WriteAsync(Convert.FromBase64String(state)), owned),
        [_, "write-and-release", _, var state] => await After(owned.WriteAndReleaseAsync(Convert.FromBase64String(state)), owned),
        [_, "read", _] => Show(owned, await owned.ReadAsync()),
        [_, "release", _] => await After(owned.ReleaseAsync(), owned),
        [_, "delete", _] => await After(owned.DeleteAsync(), owned),
        _ => throw new ArgumentException("no such verb: " + words[1]),
    };

    private async Task Answer(string[] words)
    {
        string answer;
        try
        {
            answer = "OK\t" + await Obey(words);
        }
        catch (TenureException refusal)
        {
            answer = $"{Words.Name(refusal.Code)}\t{refusal.Message}";
        }
        catch (Exception bug)
        {
            answer = $"EXCEPTION\t{bug}";
        }
        Console.WriteLine($"{words[0]}\t{answer.Replace('\n', ' ')}");
    }

    private async Task<string> Obey(string[] words) => words switch
    {
        [_, "connected"] => "",
        [var number, "mint", var type] => Keep(number, await client.MintAsync(type)),
        [var number, "mint", var type, var state] => Keep(number, await client.MintAsync(type, Convert.FromBase64String(state))),
        [_, "prefetch", var type, var id] => $"{await client.PrefetchAsync(type, id)}",
        [var number, "activate", var type, var id, var mode, var waitMs, var create] =>
            Keep(number, await client.ActivateAsync(type, id, ClaimOf(mode, waitMs, create))),
        [_, "together", var mode, var waitMs, var create, .. var members] => await Together(ClaimOf(mode, waitMs, create), members),
        [_, "close"] => await Close(),
        _ => await Use(grants[words[2]], words),
    };

    private async Task<string> Together(Claim claim, string[] members)
    {
        var parts = members.Select(member => member.Split('/', 3)).ToList();
        var set = await client.ActivateTogetherAsync(parts.Select(part => (part[1], part[2])), claim);
        return string.Join('\t', parts.Zip(set.All, (part, owned) => Keep(part[0], owned)));
    }

    private async Task<string> Close()
    {
        await client.DisposeAsync();
        return "";
    }

    private string Keep(string number, Owned owned) => Show(grants[number] = owned, owned.Snapshot());
}
