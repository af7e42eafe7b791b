using System.Globalization;
using System.Text;

namespace Tenure.Tools;

/// <summary>Puts the C# layer under the conformance suite, by the line protocol of docs/wire.md.</summary>
internal sealed class Adapter(Client client)
{
    private readonly Dictionary<string, Owned> held = [];
    private int blamed;

    internal static async Task Serve(string timeout, string[] hosts)
    {
        await using var client = new Client(new Options(string.Join(',', hosts))
        {
            Timeout = TimeSpan.FromSeconds(int.Parse(timeout, CultureInfo.InvariantCulture)),
            Group = Environment.GetEnvironmentVariable("ADAPTER_GROUP"),
            TlsFile = Environment.GetEnvironmentVariable("ADAPTER_TLS"),
        });
        try
        {
            await client.Connected;
        }
        catch (TenureException failed)
        {
            await Console.Error.WriteLineAsync($"{Words.Name(failed.Code)}: {failed.Message}");
            Environment.Exit(1);
        }
        var adapter = new Adapter(client);
        Console.InputEncoding = Console.OutputEncoding = new UTF8Encoding(false);
        while (Console.ReadLine() is { } line)
        {
            try
            {
                Console.WriteLine($"ok {await adapter.Answer(line.Split(' '))}".TrimEnd());
            }
            catch (TenureException failed)
            {
                adapter.blamed = failed.Part;
                Console.WriteLine("error " + Words.Name(failed.Code));
            }
        }
    }

    private static byte[] Bytes(string state) => Encoding.UTF8.GetBytes(state);

    private static string Shown(Snapshot saved) => $"{saved.Version} {Encoding.UTF8.GetString(saved.State)}";

    private static string Shown(Updated made) => $"{made.Version} {made.Tag}";

    private static long Number(string text) => long.Parse(text, CultureInfo.InvariantCulture);

    private static DateTimeOffset? DueTime(string ms) => ms == "0" ? null : DateTimeOffset.FromUnixTimeMilliseconds(Number(ms));

    private static long DueMs(Snapshot saved) => saved.DueAt?.ToUnixTimeMilliseconds() ?? 0;

    private static async Task<object> Nothing(Task call)
    {
        await call;
        return "";
    }

    private async Task<object> Answer(string[] words) => words switch
    {
        ["activate", var type, var id, var mode, .. var create] =>
            Shown(Keep(await client.ActivateAsync(type, id, Words.Claim(mode, create.Length > 0))).Snapshot()),
        ["activate-together", var mode, .. var names] => string.Join(' ',
            (await client.ActivateTogetherAsync(names.Chunk(2).Select(name => (name[0], name[1])), Words.Claim(mode, false)))
                .All.Select(granted => Keep(granted).Snapshot().Version)),
        ["blamed", _] => blamed,
        ["mint", var type] => Keep(await client.MintAsync(type)).Id,
        ["mint", var type, var state] => Keep(await client.MintAsync(type, Bytes(state))).Id,
        ["mint", var type, var state, var due] => Keep(await client.MintAsync(type, Bytes(state), DueTime(due))).Id,
        ["write-due", var id, var state, var due] => (await held[id].Saving(Bytes(state)).DueAt(DueTime(due)).WriteAsync()).Version,
        ["due", var id] => DueMs(held[id].Snapshot()),
        ["look-due", var type, var id] => DueMs(await client.LookAsync(type, id)),
        ["claim-due", var type, var ms] =>
            await client.ClaimDueAsync(type, TimeSpan.FromMilliseconds(Number(ms))) is { } granted ? Keep(granted).Id : "",
        ["prefetch", var type, var id] => await client.PrefetchAsync(type, id, Claim.Fail.OrCreate()) ? "true" : "false",
        ["write", var id, var state] => (await held[id].WriteAsync(Bytes(state))).Version,
        ["write-and-release", var id, var state] => (await held[id].WriteAndReleaseAsync(Bytes(state))).Version,
        ["read", var id] => Encoding.UTF8.GetString((await held[id].ReadAsync()).State),
        ["release", var id] => await Nothing(held[id].ReleaseAsync()),
        ["delete", var id] => await Nothing(held[id].DeleteAsync()),
        ["status", var id] => !held[id].IsOwned ? "gone" : held[id].Wanted.IsCompletedSuccessfully ? "wanted" : "owned",
        ["send", var id, var state, var type, var to, var body] =>
            (await held[id].Saving(Bytes(state)).Send(type, to, Bytes(body)).WriteAsync()).Version,
        ["mail", var id] => held[id].Mail.IsCompletedSuccessfully ? "true" : "false",
        ["inbox", var id] => string.Join(' ', (await held[id].InboxAsync()).Select(letter => Encoding.UTF8.GetString(letter.Body))),
        ["consume", var id, var state] =>
            (await (await held[id].InboxAsync()).Aggregate(held[id].Saving(Bytes(state)), (save, letter) => save.Consume(letter)).WriteAsync()).Version,
        ["write-all", var id, var state, var other, var its] =>
            await Nothing(client.WriteAllAsync(held[id].Saving(Bytes(state)), held[other].Saving(Bytes(its)))),
        ["write-all", var id, var state, var other, var its, var due] =>
            await Nothing(client.WriteAllAsync(held[id].Saving(Bytes(state)), held[other].Saving(Bytes(its)).DueAt(DueTime(due)))),
        ["post", var type, var id, var key, var ms, var body] =>
            await client.PostAsync(type, id, key, DateTimeOffset.FromUnixTimeMilliseconds(Number(ms)), Bytes(body))
                ? "new" : "repeat",
        ["look", var type, var id] => Shown(await client.LookAsync(type, id)),
        ["tag", var type, var id] => (await client.LookAsync(type, id)).Tag,
        ["update", var type, var id, var tag, var state] => Shown(await client.UpdateAsync(type, id, tag, Bytes(state))),
        ["update", var type, var id, var tag, var state, var due] => Shown(await client.UpdateAsync(type, id, tag, Bytes(state), DueTime(due))),
        ["add", var type, var id, var amount] =>
            Shown(await client.UpdateAsync(type, id, sum => Bytes($"{Number(Encoding.UTF8.GetString(sum)) + Number(amount)}"))),
        _ => throw new ArgumentException("no such command: " + string.Join(' ', words)),
    };

    private Owned Keep(Owned granted)
    {
        held.GetValueOrDefault(granted.Id)?.Dispose();
        return held[granted.Id] = granted;
    }
}
