#nullable enable
using System;
using System.Collections.Generic;

namespace Tenure
{
    /// <summary>
    /// The objects of <see cref="Client.ActivateTogetherAsync"/>. Each is owned, wanted and lost by itself from here on.
    /// Disposing of the set disposes of them.
    /// </summary>
    public sealed class OwnedSet : IDisposable
    {
        private readonly Owned[] all;

        private OwnedSet(Owned[] all) => this.all = all;

        /// <summary>In the order asked.</summary>
        public IReadOnlyList<Owned> All => all;

        public void Dispose() => Array.ForEach(all, each => each.Dispose());

        internal static unsafe OwnedSet Of(Dispatcher dispatcher, in Native.Event done)
        {
            var all = new Owned[(int)done.ObjectCount];
            for (int i = 0; i < all.Length; i++)
            {
                all[i] = dispatcher.Own(done.Objects[i]);
            }
            return new OwnedSet(all);
        }
    }
}
