using System;
using System.Collections.Concurrent;
using System.Collections.Generic;
using System.Linq;
using System.Threading.Tasks;

namespace Tenure
{
    /// <summary>The outcome of each activation of a party, by id. Disposing of it disposes of its objects.</summary>
    public sealed class Party : IDisposable
    {
        private readonly ConcurrentDictionary<string, Owned> owned = new();
        private readonly ConcurrentDictionary<string, TenureException> refused = new();

        private Party()
        {
        }

        public IReadOnlyDictionary<string, Owned> Owned => owned;

        public IReadOnlyDictionary<string, TenureException> Refused => refused;

        public void Dispose()
        {
            foreach (var each in owned.Values)
            {
                each.Dispose();
            }
        }

        // A polled client stays in the context of its game, so that this task too ends inside Poll.
        internal static async Task<Party> Muster(IEnumerable<string> ids, Func<string, Task<Owned>> activate, bool polled)
        {
            var party = new Party();
            try
            {
                await Task.WhenAll(ids.Distinct().ToList().Select(id => party.Join(id, activate, polled))).ConfigureAwait(polled);
                return party;
            }
            catch
            {
                party.Dispose();
                throw;
            }
        }

        private async Task Join(string id, Func<string, Task<Owned>> activate, bool polled)
        {
            try
            {
                var granted = await activate(id).ConfigureAwait(polled);
                owned[id] = granted;
            }
            catch (TenureException refusal)
            {
                refused[id] = refusal;
            }
        }
    }
}
