using System.Diagnostics;
using System.Globalization;

namespace Tenure.Tools;

/// <summary>Times cycles of activate, write and release, as native/tools/bench.cpp does.</summary>
internal static class Bench
{
    private static readonly TimeSpan WarmUp = TimeSpan.FromSeconds(2), Timed = TimeSpan.FromSeconds(4);

    internal static async Task Run(bool polled, string hosts, string atOnce, string bytes)
    {
        using var client = new Client(new Options(hosts) { Polled = polled });
        var loop = polled ? new LoopContext() : null;
        var state = new byte[int.Parse(bytes, CultureInfo.InvariantCulture)];
        var clock = Stopwatch.StartNew();
        var players = Task.WhenAll(
            Enumerable.Range(0, int.Parse(atOnce, CultureInfo.InvariantCulture)).Select(player => Play(client, $"{bytes}-{player}", state, clock)));
        var cpuBefore = Task.Delay(WarmUp).ContinueWith(_ => Cpu(), TaskScheduler.Default);
        while (polled && !players.IsCompleted)
        {
            client.Poll(TimeSpan.FromSeconds(1));
        }
        loop?.Dispose();
        var micros = (await players).SelectMany(cycles => cycles).Order().ToList();
        double cpu = (Cpu() - await cpuBefore).TotalMicroseconds;
        int calls = 3 * micros.Count;
        Console.WriteLine(
            $"{calls / Timed.TotalSeconds:F0} calls/s, median {micros[micros.Count / 2] / 3:F1} us a call, {cpu / calls:F1} us of CPU a call");
    }

    private static TimeSpan Cpu() => Process.GetCurrentProcess().TotalProcessorTime;

    private static async Task<List<double>> Play(Client client, string id, byte[] state, Stopwatch clock)
    {
        var micros = new List<double>();
        for (var began = clock.Elapsed; began < WarmUp + Timed; began = clock.Elapsed)
        {
            using var owned = await client.ActivateAsync("inventory", id, Claim.Wait.OrCreate());
            await owned.WriteAsync(state);
            await owned.ReleaseAsync();
            if (began > WarmUp)
            {
                micros.Add((clock.Elapsed - began).TotalMicroseconds);
            }
        }
        return micros;
    }
}
