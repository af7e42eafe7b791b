#nullable enable
using System;
using System.Diagnostics;
using System.Threading;
using System.Threading.Tasks;

namespace Tenure
{
    /// <summary>Looks, changes and updates, and begins again at each conflict until its time is up.</summary>
    internal static class UpdateLoop
    {
        private const int FirstBackoffMs = 2, MaxBackoffMs = 64;

        // A polled client stays in the context of its game, so that the change runs inside Poll.
        internal static async Task<Updated> Run(
            Client client, string className, string id, Func<byte[], byte[]> change, TimeSpan timeout, bool polled,
            CancellationToken cancel)
        {
            var clock = Stopwatch.StartNew();
            Random? jitter = null;
            for (int backoffMs = FirstBackoffMs; ; backoffMs = Math.Min(2 * backoffMs, MaxBackoffMs))
            {
                var seen = await client.LookAsync(className, id).ConfigureAwait(polled);
                byte[] next = change(seen.State);
                cancel.ThrowIfCancellationRequested();
                try
                {
                    return await client.UpdateAsync(className, id, seen.Tag, next).ConfigureAwait(polled);
                }
                catch (TenureException refused) when (refused.Code == ErrorCode.Conflict && clock.Elapsed < timeout)
                {
                    jitter ??= new Random();
                }
                await Task.Delay(jitter.Next(backoffMs), cancel).ConfigureAwait(polled);
            }
        }
    }
}
